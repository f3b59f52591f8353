/*
 * The resize protocol of src/registry and src/resize. docs/testing.md says how to run it.
 *
 * The pool is SMALL or LARGE, and one frame stands for the range between the two sizes. Each
 * d_step contains at most one access to shared state whose order matters. Program counters are
 * variables, so that a fault can strike between any two steps.
 *
 * Epochs never repeat, so "has the current epoch" is one bit, which publish_barrier() clears.
 *
 * Safety is checked by the assertions and liveness by `resizes_end`, under weak fairness. A
 * timeout is an optional fault here, so liveness cannot depend on one.
 *
 * -DBLOCKING selects the blocking barrier mode. Each -DWITHOUT_... flag removes one mechanism.
 */

/* A slot has many owners in turn. Owners of different slots interact only through the frame. */
#ifndef SLOT_COUNT
#define SLOT_COUNT 1
#endif
#ifndef RESIZE_COUNT
#define RESIZE_COUNT 2
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 3
#endif

#define SMALL 0
#define LARGE 1

mtype:Phase = { IDLE, PREPARE, START_BARRIER, SWITCH_BARRIER, COMMIT, RELEASE, ROLLBACK };
mtype:BarrierKind = { NO_BARRIER, START, SWITCH };
mtype:SlotState = { SLOT_FREE, RESERVED, ACTIVE, FENCED, ENDED };
mtype:FrameState = { FRAME_FREE, HELD, RESIDENT, RETIRED };
mtype:Position = { JOIN, SAFE_POINT, LOAD_ADMISSION, LOAD_BARRIER, MAP, ARRIVE, PAUSE, IN_STEP,
                   CLAIM, ACCESS };

typedef Slot {
  mtype:SlotState state = SLOT_FREE;
  bit is_attached;
  bit is_in_step;  /* ProcessSlot::step_count is odd. */
  bit has_arrived; /* ProcessSlot::arrived_epoch is current. */

  /* Private to the owner. */
  bit is_running;
  bit has_loaded_barrier; /* The barrier that it loaded last is current. */
  bit loaded_size;
  bit holds_frame;
  bit is_deferred; /* The step began before the slot was admitted, and keeps the old mapping. */
  bit is_overtaken; /* A grow has continued without waiting for this step. */
  mtype:Position position = JOIN;
  byte mapped_generation
};

Slot slots[SLOT_COUNT];

mtype:BarrierKind barrier_kind = NO_BARRIER;
mtype:FrameState frame_state = RETIRED;
bit barrier_size, committed_size, allocation_limit, is_populated;
byte committed_generation, manifest_generation;
byte admitted_slot_count = SLOT_COUNT;

/* ResizeOperation, which outlives a coordinator. */
mtype:Phase phase = IDLE;
bit target_size;
byte old_generation;

/* Private to the coordinator. A successor starts the current phase again. */
byte action_index, scan_index;

byte started_resize_count, fault_count;
hidden byte loop_index;

#define IS_DUE(expected_phase, index) (phase == expected_phase && action_index == index)

/* The publications after which slots are admitted one by one. A separate step has stored the 0. */
#ifdef BLOCKING
#define IS_SWITCH_STAGGERED false
#else
#define IS_SWITCH_STAGGERED (IS_DUE(SWITCH_BARRIER, 0) && barrier_kind != SWITCH)
#endif
/* A rollback is staggered only after the switch; admitting at once is a special case of this. */
#define IS_STAGGERED \
  (IS_SWITCH_STAGGERED || IS_DUE(COMMIT, 4) && target_size == SMALL || IS_DUE(ROLLBACK, 0))
#define MAY_PUBLISH (!IS_STAGGERED || admitted_slot_count == 0)

inline publish_barrier(kind, size) {
  admitted_slot_count = (IS_STAGGERED -> 0 : SLOT_COUNT);
  barrier_kind = kind;
  barrier_size = size;
  for (loop_index : 0 .. SLOT_COUNT - 1) {
    slots[loop_index].has_arrived = false;
    slots[loop_index].has_loaded_barrier = false
  }
  skip
}

inline enter_phase(next_phase) {
  phase = next_phase;
  action_index = 0;
  scan_index = 0
}

#define slot slots[slot_index]
#define IS_AT(expected) (slot.is_running && slot.position == expected)

/* Participant. Without a fence, its stores become visible only after its load of the barrier. */
proctype run_participant(byte slot_index) {
end:
  do
  :: d_step { IS_AT(JOIN) ->
       slot.is_in_step = true;
#ifndef WITHOUT_JOIN_FENCE
       slot.state = ACTIVE;
#endif
       slot.position = LOAD_BARRIER }
  :: d_step { IS_AT(SAFE_POINT) ->
       slot.is_overtaken = false;
#ifndef WITHOUT_STEP_FENCE
       slot.is_in_step = true;
#endif
       slot.position = LOAD_ADMISSION }
  :: d_step { IS_AT(LOAD_ADMISSION) ->
       slot.is_deferred = (slot_index >= admitted_slot_count);
       assert(!slot.is_deferred || phase != IDLE); /* P2: not once the resize has completed. */
       slot.is_in_step = slot.is_in_step || slot.is_deferred;
       slot.position = (slot.is_deferred -> IN_STEP : LOAD_BARRIER) }
  :: d_step { IS_AT(LOAD_BARRIER) ->
       slot.position = (slot.has_loaded_barrier -> PAUSE : MAP);
       slot.has_loaded_barrier = true;
       slot.loaded_size = barrier_size }
  :: d_step { IS_AT(MAP) ->
       slot.mapped_generation = committed_generation + (slot.loaded_size != committed_size);
       slot.position = ARRIVE }
  :: d_step { IS_AT(ARRIVE) ->
       slot.state = ACTIVE;
       slot.has_arrived = slot.has_arrived || slot.has_loaded_barrier;
       slot.position = PAUSE }
#ifdef BLOCKING
  /* The wait is a safe point. The next option ends it, possibly because its 500 ms have passed. */
  :: d_step { IS_AT(PAUSE) && barrier_kind != NO_BARRIER ->
       slot.is_in_step = false;
       slot.position = SAFE_POINT }
#endif
  :: d_step { IS_AT(PAUSE) ->
       slot.is_in_step = true;
       slot.position = IN_STEP }
  /* A request: a hit, or a miss that may allocate the frame, or one that needs neither. */
  :: atomic { IS_AT(IN_STEP) ->
       /* P2, P3. The coordinator may have arrived for an attached process that it has not admitted. */
       assert(slot.mapped_generation >= committed_generation || slot.is_overtaken ||
              slot.is_deferred && slot.is_attached);
       slot.is_deferred = false;
       if
       :: frame_state == RESIDENT -> slot.position = ACCESS
       :: allocation_limit == LARGE -> slot.position = CLAIM
       :: slot.is_in_step = false; slot.position = SAFE_POINT
       fi }
  :: d_step { IS_AT(CLAIM) ->
       slot.holds_frame = (frame_state == FRAME_FREE || frame_state == RESIDENT);
       frame_state = (slot.holds_frame -> HELD : frame_state);
       slot.position = (slot.holds_frame -> ACCESS : SAFE_POINT);
       slot.is_in_step = slot.holds_frame }
  /* PoolMapping::get_frame_data() extends the mapping if needed, so only the memory must exist. */
  :: d_step { IS_AT(ACCESS) ->
       assert(is_populated && committed_size == LARGE); /* P3 */
       frame_state = (slot.holds_frame -> RESIDENT : frame_state);
       slot.holds_frame = false;
       slot.is_in_step = false;
       slot.position = SAFE_POINT }
  od
}

#define IS_SCANNING (IS_DUE(START_BARRIER, 1) || IS_DUE(SWITCH_BARRIER, 1))
#define IS_PROXYING (IS_DUE(START_BARRIER, 2) || IS_DUE(SWITCH_BARRIER, 2))
#define scanned slots[scan_index]

/* ResizeMachine */
proctype run_coordinator() {
end:
  do
  :: d_step { phase == IDLE && started_resize_count < RESIZE_COUNT ->
       started_resize_count++;
       old_generation = committed_generation;
       target_size = !committed_size;
       enter_phase(PREPARE) }

  :: d_step { IS_DUE(PREPARE, 0) ->
       is_populated = true;
       allocation_limit = SMALL;
       action_index++ }
  :: d_step { IS_DUE(PREPARE, 1) && frame_state != HELD ->
       frame_state = (target_size == LARGE -> FRAME_FREE : RETIRED);
       action_index++ }
  :: d_step { IS_DUE(PREPARE, 2) -> enter_phase(START_BARRIER) }

  :: d_step { !MAY_PUBLISH -> admitted_slot_count = 0 }
  /* WakeRound */
  :: d_step { (IS_SCANNING || IS_DUE(RELEASE, 0) || IS_DUE(ROLLBACK, 1)) &&
              admitted_slot_count < SLOT_COUNT ->
       admitted_slot_count++ }

  :: d_step { (IS_DUE(START_BARRIER, 0) || IS_DUE(SWITCH_BARRIER, 0)) && MAY_PUBLISH ->
       if
       :: phase == START_BARRIER && barrier_kind != START -> publish_barrier(START, committed_size)
       :: phase == SWITCH_BARRIER && barrier_kind != SWITCH -> publish_barrier(SWITCH, target_size)
       :: else
       fi;
#ifdef WITHOUT_SECOND_BARRIER
       scan_index = (phase == SWITCH_BARRIER -> SLOT_COUNT : 0);
#endif
       action_index++ }
  /* collect_pending_slots() */
  :: d_step { IS_SCANNING && scan_index < SLOT_COUNT &&
              (scanned.state != ACTIVE || scanned.has_arrived) ->
       scan_index++ }
  :: d_step { IS_SCANNING && scan_index < SLOT_COUNT && scanned.state == ACTIVE &&
              !scanned.has_arrived && scanned.is_attached && !scanned.is_in_step ->
       action_index++ }
  :: d_step { IS_SCANNING && scan_index < SLOT_COUNT && scanned.state == ACTIVE &&
              !scanned.has_arrived && scanned.is_attached && scanned.is_in_step &&
              target_size == LARGE ->
       scanned.is_overtaken = true;
       action_index++ }
  /* The slot may have a new owner by the time of this store. */
  :: d_step { IS_PROXYING ->
       scanned.has_arrived = true;
       scan_index++;
       action_index-- }
  :: d_step { IS_SCANNING && scan_index == SLOT_COUNT && admitted_slot_count == SLOT_COUNT ->
       enter_phase((phase == START_BARRIER -> SWITCH_BARRIER : COMMIT)) }

  :: d_step { (IS_DUE(COMMIT, 0) || IS_DUE(COMMIT, 4)) && MAY_PUBLISH ->
       publish_barrier(NO_BARRIER, target_size);
       action_index++ }
  :: d_step { IS_DUE(COMMIT, 1) -> manifest_generation = old_generation + 1; action_index++ }
  :: d_step { IS_DUE(COMMIT, 2) ->
       committed_generation = old_generation + 1;
       committed_size = target_size;
       assert(manifest_generation == committed_generation); /* P2 after a restart */
       action_index++ }
  :: d_step { IS_DUE(COMMIT, 3) -> allocation_limit = target_size; action_index++ }
  :: d_step { IS_DUE(COMMIT, 5) -> enter_phase(RELEASE) }
  :: d_step { (IS_DUE(RELEASE, 0)
#ifndef WITHOUT_REVOCATION_WAIT
              && admitted_slot_count == SLOT_COUNT
#endif
       ) -> is_populated = (target_size == LARGE); action_index++ }

  :: d_step { IS_DUE(ROLLBACK, 0) && MAY_PUBLISH ->
       publish_barrier(NO_BARRIER, !target_size);
       action_index++ }
  :: d_step { IS_DUE(ROLLBACK, 1) && admitted_slot_count == SLOT_COUNT ->
       is_populated = (target_size == SMALL);
       frame_state = (is_populated && frame_state == RETIRED -> RESIDENT : frame_state);
       action_index++ }
  :: d_step { IS_DUE(ROLLBACK, 2) -> allocation_limit = !target_size; action_index++ }

  :: d_step { IS_DUE(RELEASE, 1) || IS_DUE(ROLLBACK, 3) ->
       /* P5: applied completely or not at all. */
       assert(committed_generation == old_generation + (phase == RELEASE));
       assert(manifest_generation == committed_generation);
       assert(barrier_kind == NO_BARRIER && barrier_size == committed_size);
       assert(allocation_limit == committed_size && is_populated == committed_size);
       assert(committed_size == SMALL || frame_state != RETIRED);
       enter_phase(IDLE) }
  od
}

#define IS_STALLED (!slot.is_running && (slot.state == RESERVED || slot.state == ACTIVE))

/* The supervisor's duties for one slot. It kills an attached process only if a shrink needs that. */
proctype run_supervisor(byte slot_index) {
end:
  do
#ifndef WITHOUT_WATCHDOG
  :: d_step { IS_STALLED && (slot.is_in_step || !slot.is_attached && !slot.has_arrived) &&
              (!slot.is_attached || phase != IDLE && target_size == SMALL) ->
       slot.state = FENCED }
#endif
  /* A fenced process may sleep forever, unless it holds the frame: a drain would then time out. */
  :: d_step { slot.state == ENDED || slot.state == FENCED && slot.holds_frame ->
       frame_state = (slot.holds_frame -> FRAME_FREE : frame_state);
       slot.state = SLOT_FREE;
       slot.is_attached = false;
       slot.is_in_step = false;
       slot.has_loaded_barrier = false;
       slot.loaded_size = SMALL;
       slot.holds_frame = false;
       slot.is_deferred = false;
       slot.is_overtaken = false;
       slot.position = JOIN;
       slot.mapped_generation = 0 }
  od
}

#define IS_REVERSIBLE (phase == PREPARE || phase == START_BARRIER || phase == SWITCH_BARRIER)

/* Starts processes and injects faults at any time, and may stop doing so at any time. */
proctype run_environment() {
  byte slot_index;
  do
  :: atomic {
       select (slot_index : 0 .. SLOT_COUNT - 1);
       if
       :: slot.state == SLOT_FREE ->
          slot.state = RESERVED;
          slot.has_arrived = false;
          slot.is_running = true;
          if
          :: slot.is_attached = true
          :: skip
          fi
       :: slot.state == FENCED -> slot.state = ENDED
       :: fault_count < FAULT_COUNT ->
          fault_count++;
          if
          :: slot.is_running -> slot.is_running = false                     /* Stall forever. */
          :: slot.is_running -> slot.is_running = false; slot.state = ENDED /* Exit or crash. */
          :: IS_REVERSIBLE -> enter_phase(ROLLBACK)                         /* Timeout or cancel. */
          :: enter_phase(phase)                                             /* New coordinator. */
          fi
       :: slot_index = 0; fault_count = 0; break
       fi;
       slot_index = 0 }
  od
}

init {
  byte slot_index;
  atomic {
    if
    :: committed_size = SMALL
    :: committed_size = LARGE; frame_state = FRAME_FREE
    fi;
    barrier_size = committed_size;
    allocation_limit = committed_size;
    is_populated = committed_size;
    run run_coordinator();
    for (slot_index : 0 .. SLOT_COUNT - 1) {
      run run_participant(slot_index);
      run run_supervisor(slot_index)
    }
    run run_environment()
  }
}

ltl resizes_end { <> (started_resize_count == RESIZE_COUNT && phase == IDLE) }
