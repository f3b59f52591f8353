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
mtype:Position = { JOIN, SAFE_POINT, LOAD_BARRIER, MAP, ARRIVE, PAUSE, IN_STEP, CLAIM, ACCESS };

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
  bit is_overtaken; /* A grow has continued without waiting for this step. */
  mtype:Position position = JOIN;
  byte mapped_generation
};

Slot slots[SLOT_COUNT];

mtype:BarrierKind barrier_kind = NO_BARRIER;
mtype:FrameState frame_state = RETIRED;
bit barrier_size, committed_size, usable_size, allocation_limit, is_populated;
byte committed_generation, manifest_generation;

/* ResizeOperation, which outlives a coordinator. */
mtype:Phase phase = IDLE;
bit target_size;
byte old_generation;

/* Private to the coordinator. A successor starts the current phase again. */
byte action_index, scan_index;

byte started_resize_count, fault_count;
hidden byte loop_index;

#define IS_DUE(expected_phase, index) (phase == expected_phase && action_index == index)

inline publish_barrier(kind, size) {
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
       slot.position = LOAD_BARRIER }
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
       assert(slot.mapped_generation >= committed_generation || slot.is_overtaken); /* P2, P3 */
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
       assert(is_populated && usable_size == LARGE); /* P3 */
       frame_state = (slot.holds_frame -> RESIDENT : frame_state);
       slot.holds_frame = false;
       slot.is_in_step = false;
       slot.position = SAFE_POINT }
  od
}

#define IS_SCANNING (IS_DUE(START_BARRIER, 1) || IS_DUE(SWITCH_BARRIER, 1) || IS_DUE(ROLLBACK, 4))
#define IS_PROXYING (IS_DUE(START_BARRIER, 2) || IS_DUE(SWITCH_BARRIER, 2) || IS_DUE(ROLLBACK, 5))
#define IS_GROW (target_size == LARGE)
#ifdef WITHOUT_ROLLBACK_WAIT
#define MAY_OVERTAKE true
#else
#define MAY_OVERTAKE (phase != ROLLBACK)
#endif
#define scanned slots[scan_index]

/* A released descriptor reads as zeros, which is a free frame. */
inline release_memory() {
  assert(frame_state != RESIDENT && frame_state != HELD); /* P1, P3 */
  is_populated = false;
  frame_state = FRAME_FREE
}

/* ResizeMachine */
proctype run_coordinator() {
end:
  do
  :: d_step { phase == IDLE && started_resize_count < RESIZE_COUNT ->
       started_resize_count++;
       old_generation = committed_generation;
       target_size = !committed_size;
       enter_phase((IS_GROW -> START_BARRIER : PREPARE)) }

  /* Drain */
  :: d_step { IS_DUE(PREPARE, 0) && !IS_GROW || IS_DUE(ROLLBACK, 1) && IS_GROW ->
       allocation_limit = SMALL;
       action_index++ }
  :: d_step { (IS_DUE(PREPARE, 1) && !IS_GROW || IS_DUE(ROLLBACK, 2) && IS_GROW) &&
              frame_state != HELD ->
#ifdef WITHOUT_ROLLBACK_DRAIN
       frame_state = (IS_GROW -> frame_state : RETIRED);
#else
       frame_state = RETIRED;
#endif
       action_index++ }
  :: d_step { IS_DUE(PREPARE, 2) && !IS_GROW -> enter_phase(START_BARRIER) }

  /* PopulateActivity. A successor releases and populates again what is not usable yet. */
  :: d_step { IS_DUE(PREPARE, 0) && IS_GROW ->
       publish_barrier(NO_BARRIER, LARGE);
#ifdef WITHOUT_USABLE_SIZE_IN_TAKEOVER
       action_index = 1
#else
       action_index = (usable_size == LARGE -> 4 : 1)
#endif
     }
  :: d_step { IS_DUE(PREPARE, 1) && IS_GROW -> release_memory(); action_index++ }
  :: d_step { IS_DUE(PREPARE, 2) && IS_GROW ->
       is_populated = true;
#ifdef WITHOUT_USABLE_SIZE_BEFORE_LIMIT
       allocation_limit = LARGE;
#endif
       action_index++ }
  :: d_step { IS_DUE(PREPARE, 3) -> usable_size = LARGE; action_index++ }
  :: d_step { IS_DUE(PREPARE, 4) -> allocation_limit = LARGE; action_index++ }
  :: d_step { IS_DUE(PREPARE, 5) -> enter_phase(COMMIT) }

  :: d_step { IS_DUE(START_BARRIER, 0) || IS_DUE(SWITCH_BARRIER, 0) ->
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
              IS_GROW && MAY_OVERTAKE ->
       scanned.is_overtaken = true;
       action_index++ }
  /* The slot may have a new owner by the time of this store. */
  :: d_step { IS_PROXYING ->
       scanned.has_arrived = true;
       scan_index++;
       action_index-- }
  :: d_step { IS_SCANNING && scan_index == SLOT_COUNT ->
       if
       :: phase == START_BARRIER -> enter_phase(SWITCH_BARRIER)
       :: phase == SWITCH_BARRIER -> enter_phase((IS_GROW -> PREPARE : COMMIT))
       :: else -> action_index = 6
       fi }

  :: d_step { IS_DUE(COMMIT, 0) -> publish_barrier(NO_BARRIER, target_size); action_index++ }
  :: d_step { IS_DUE(COMMIT, 1) -> manifest_generation = old_generation + 1; action_index++ }
  :: d_step { IS_DUE(COMMIT, 2) -> usable_size = usable_size && IS_GROW; action_index++ }
  :: d_step { IS_DUE(COMMIT, 3) ->
       committed_generation = old_generation + 1;
       committed_size = target_size;
       assert(manifest_generation == committed_generation); /* P2 after a restart */
       action_index++ }
  :: d_step { IS_DUE(COMMIT, 4) -> enter_phase(RELEASE) }
  :: d_step { IS_DUE(RELEASE, 0) && IS_GROW -> action_index++ }
  :: d_step { IS_DUE(RELEASE, 0) && !IS_GROW || IS_DUE(ROLLBACK, 7) ->
       release_memory();
       action_index++ }

  /* A grow that has served continues with a drain and a barrier, which are actions 1 to 5. */
  :: d_step { IS_DUE(ROLLBACK, 0) ->
       publish_barrier(NO_BARRIER, !target_size);
       action_index = (usable_size == LARGE -> 1 : 6) }
  :: d_step { IS_DUE(ROLLBACK, 3) -> publish_barrier(NO_BARRIER, SMALL); action_index++ }
  :: d_step { IS_DUE(ROLLBACK, 6) -> usable_size = SMALL; action_index++ }
  :: d_step { IS_DUE(ROLLBACK, 1) && !IS_GROW ->
       frame_state = (frame_state == RETIRED -> RESIDENT : frame_state);
       action_index++ }
  :: d_step { IS_DUE(ROLLBACK, 2) && !IS_GROW -> allocation_limit = LARGE; action_index = 8 }

  :: d_step { IS_DUE(RELEASE, 1) || IS_DUE(ROLLBACK, 8) ->
       /* P5: applied completely or not at all. */
       assert(committed_generation == old_generation + (phase == RELEASE));
       assert(manifest_generation == committed_generation);
       assert(barrier_kind == NO_BARRIER && barrier_size == committed_size);
       assert(allocation_limit == committed_size && is_populated == committed_size);
       assert(usable_size == committed_size);
       assert(committed_size == SMALL || frame_state != RETIRED);
       enter_phase(IDLE) }
  od
}

#define IS_STALLED (!slot.is_running && (slot.state == RESERVED || slot.state == ACTIVE))

/* The supervisor's duties for one slot. It kills an attached process only after a drain. */
proctype run_supervisor(byte slot_index) {
end:
  do
#ifndef WITHOUT_WATCHDOG
  :: d_step { IS_STALLED && (slot.is_in_step || !slot.is_attached && !slot.has_arrived) &&
              (!slot.is_attached || phase != IDLE && !IS_GROW || phase == ROLLBACK) ->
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
    usable_size = committed_size;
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
