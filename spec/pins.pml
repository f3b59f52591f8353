/*
 * One frame that resizes remove and add for ever, and attached processes that pin it.
 *
 * A pinned frame must keep its bytes, its memory and its holder's mapping, and its memory must be
 * counted in release_pending_bytes until it is freed. The coordinator can be killed between any two
 * of its stores; its successor repeats the phase. Any resize can roll back, a grow also after it has
 * used the frame. resize.pml has the barriers in detail; here one only waits for steps to end.
 * A slot's owner can be killed at any time, and the slot then gets a new one.
 */

#ifndef SLOT_COUNT
#define SLOT_COUNT 2
#endif

mtype = { FREE, HELD, RESIDENT, RETIRED };
mtype = { LARGE, DRAIN, BARRIER, RELEASE, SMALL, POPULATE };

/* Shared memory. */
mtype phase = LARGE;
mtype frame_state = RESIDENT;
bool is_usable = true;     /* The frame is below the size that processes map. */
bool is_referenced = true; /* By a page table entry. */
bool may_be_pinned;
bool is_retained;          /* Its bit in RetainedMemory. */
bool pin[SLOT_COUNT];
bool is_in_step[SLOT_COUNT];

/* The kernel. */
bool is_allocated = true;
bool is_mapped[SLOT_COUNT];

/* Not in the implementation. */
bool is_entry_unchanged[SLOT_COUNT]; /* Stands for the version in the entry that was loaded. */
bool has_pin[SLOT_COUNT];            /* The pin call has succeeded. */
bool is_overwritten[SLOT_COUNT];     /* Since then. */
hidden byte other_index;

inline overwrite_frame() {
  for (other_index : 0 .. SLOT_COUNT - 1) { is_overwritten[other_index] = has_pin[other_index] }
  skip
}

inline unlink_frame() {
  d_step {
    for (other_index : 0 .. SLOT_COUNT - 1) { is_entry_unchanged[other_index] = false }
    is_referenced = false
  }
}

/* Loads one slot at a time. */
inline scan_pins() {
  is_pinned = false;
  for (index : 0 .. SLOT_COUNT - 1) { is_pinned = is_pinned || pin[index] }
  index = 0
}

inline release_unless_pinned() {
  if
  :: !is_pinned ->
     d_step { overwrite_frame(); is_allocated = false };
     if :: is_retained = false :: goto restart fi
  :: else
  fi
}

inline allow_exit() {
  if :: skip :: goto exit fi
}

active [SLOT_COUNT] proctype attached_process() {
start:
  do
  :: is_in_step[_pid] = true;
#ifdef WITHOUT_RETAINED_MAPPING
     is_mapped[_pid] = is_usable;
#else
     is_mapped[_pid] = is_usable || (is_mapped[_pid] && pin[_pid]);
#endif
     if
     :: atomic { !has_pin[_pid] && is_referenced -> is_entry_unchanged[_pid] = true };
        is_mapped[_pid] = true;
        pin[_pid] = true;
        allow_exit();
        atomic { assert(is_usable); may_be_pinned = true }; /* Else the descriptor is released. */
        if
        :: atomic { is_entry_unchanged[_pid] -> has_pin[_pid] = true }
        :: else -> pin[_pid] = false
        fi
     :: skip
     fi;
     atomic { is_entry_unchanged[_pid] = false; is_in_step[_pid] = false }
  :: atomic {
       has_pin[_pid] ->
       assert(is_allocated);
       assert(!is_overwritten[_pid]);
       assert(is_mapped[_pid])
     }
  :: atomic { has_pin[_pid] -> has_pin[_pid] = false; pin[_pid] = false }
  :: break
  od;
exit:
  atomic {
    has_pin[_pid] = false;
    is_mapped[_pid] = false;
    is_entry_unchanged[_pid] = false;
    is_in_step[_pid] = false
  };
  pin[_pid] = false; /* By the supervisor. */
  goto start
}

/* Evicts the frame and fills it with another page. */
active proctype writer() {
  byte index;
  bool is_pinned;
  do
  :: atomic { is_usable && (frame_state == FREE || frame_state == RESIDENT) -> frame_state = HELD };
     unlink_frame();
     if :: may_be_pinned -> scan_pins() :: else fi;
     if
     :: is_pinned -> atomic { is_pinned = false; frame_state = FREE }
     :: else ->
        may_be_pinned = false;
        d_step { assert(is_allocated); overwrite_frame() };
        is_referenced = true;
        frame_state = RESIDENT
     fi
  od
}

active proctype coordinator() {
  byte index;
  bool is_pinned;
restart:
  is_pinned = false;
  if
  :: phase == LARGE -> phase = DRAIN /* A shrink, or the rollback of a grow. */
  :: phase == DRAIN ->
     atomic { frame_state != HELD -> frame_state = HELD };
     unlink_frame();
     if
     :: frame_state = FREE /* The supervisor reclaims the frame of a killed coordinator. */
     :: frame_state = RETIRED; phase = BARRIER
     fi
  :: phase == BARRIER ->
#ifndef WITHOUT_STEP_WAIT
     for (index : 0 .. SLOT_COUNT - 1) { !is_in_step[index] }
     index = 0;
#endif
#ifndef WITHOUT_RETAINED_RECORD
     is_retained = true;
#endif
     atomic { is_usable = false; phase = RELEASE }
  :: phase == BARRIER -> /* The rollback of a shrink. */
     if :: frame_state = FREE :: is_referenced = true; frame_state = RESIDENT fi;
     phase = LARGE
  :: phase == RELEASE ->
#ifndef WITHOUT_RELEASE_SCAN
     scan_pins();
#endif
     release_unless_pinned();
     if :: phase = SMALL :: skip fi
  :: phase == SMALL && is_retained -> /* MemoryMonitor. */
     scan_pins();
     release_unless_pinned()
  :: phase == SMALL -> assert(is_retained || !is_allocated); phase = POPULATE
  :: phase == POPULATE ->
     is_allocated = true;
     may_be_pinned = false;
     frame_state = FREE;
     if :: skip :: goto restart fi;
#ifndef WITHOUT_PIN_RESTORATION
     scan_pins();
     may_be_pinned = is_pinned;
#endif
     atomic { is_usable = true; phase = LARGE }
  :: phase == POPULATE -> is_retained = true; phase = RELEASE /* A rollback before its use. */
  fi;
  goto restart
}
