/*
 * The reserves of store-format.md: no sequence of writes and restarts stops the writers for good,
 * and a store that is too full for writes still starts and deletes.
 *
 * A segment holds CAPACITY records. Segments with the same number of live records are equivalent,
 * so the model counts them. The journal holds JOURNAL_LIMIT commits in space of its own, and a
 * write-back needs a new segment before it frees the old one. Each step makes progress, so writes
 * stop exactly when no step is enabled. With OVERFULL, live data grows without a reservation, as
 * when an imported file's space cannot be reused, and volumes can be deleted.
 */

#ifndef SEGMENT_COUNT
#define SEGMENT_COUNT 8
#endif
#define CAPACITY 4
#define JOURNAL_LIMIT 3
#define RESTART_COUNT 2
#ifdef WITHOUT_BATCH_FITTING_SLOT
#define MAX_BATCH_SIZE (CAPACITY + 1)
#else
#define MAX_BATCH_SIZE CAPACITY
#endif

/* Each class leaves this many free segments. */
#ifdef WITHOUT_MAP_RESERVE
#define CLEANER_FLOOR 0
#else
#define CLEANER_FLOOR 1
#endif
#ifdef WITHOUT_CLEANER_RESERVE
#define CONTROL_FLOOR CLEANER_FLOOR
#define WRITER_FLOOR CLEANER_FLOOR
#else
#define CONTROL_FLOOR (CLEANER_FLOOR + 1)
#ifdef WITHOUT_CONTROL_RESERVE
#define WRITER_FLOOR CONTROL_FLOOR
#else
#define WRITER_FLOOR (CONTROL_FLOOR + 1)
#endif
#endif

/* The volumes may fill all segments but the writers' floor and one slot. */
#ifdef WITHOUT_SPARE_MINIMUM
#define FULL_SEGMENT_COUNT (SEGMENT_COUNT - WRITER_FLOOR)
#else
#define FULL_SEGMENT_COUNT (SEGMENT_COUNT - WRITER_FLOOR - 1)
#endif

byte segment_count[CAPACITY + 1]; /* By the number of live records. */
byte free_count = SEGMENT_COUNT - FULL_SEGMENT_COUNT;
byte slot_record_count;           /* Of the unsealed slot. */
bool has_slot, has_deletion;
bool has_output;                  /* The cleaner holds a segment. */
byte journal_count;
byte request_size;                /* Of the write that waits. */
bool is_loaded = true, needs_term;
byte restart_count;
hidden byte live_count, moved_count;

#define CAN_JOURNAL (journal_count < JOURNAL_LIMIT)

/* Any live record dies. */
inline remove_record() {
  if
  :: segment_count[1] > 0 -> segment_count[1]--; segment_count[0]++
  :: segment_count[2] > 0 -> segment_count[2]--; segment_count[1]++
  :: segment_count[3] > 0 -> segment_count[3]--; segment_count[2]++
  :: segment_count[4] > 0 -> segment_count[4]--; segment_count[3]++
  fi
}

#define GARBAGE_COUNT (3 * segment_count[1] + 2 * segment_count[2] + segment_count[3])
#define HAS_RECORDS (segment_count[1] + segment_count[2] + segment_count[3] + segment_count[4] > 0)

active proctype store() {
  byte removed_count;

  segment_count[CAPACITY] = FULL_SEGMENT_COUNT;
  do
  :: atomic { request_size == 0; select(request_size : 1 .. MAX_BATCH_SIZE) }
  /* The unpinned frames hold the largest write once. A page without a second frame stays plain. */
  :: d_step {
       (request_size != 0 && request_size <= CAPACITY && !has_slot && !needs_term &&
#ifdef WITHOUT_PLAIN_FALLBACK
        2 * request_size <= MAX_BATCH_SIZE &&
#endif
#ifdef WITHOUT_RESERVE_WHILE_LOADING
        free_count > (is_loaded -> WRITER_FLOOR : 0)
#else
        free_count > WRITER_FLOOR
#endif
       );
       free_count--; has_slot = true; slot_record_count = request_size; request_size = 0
     }
  :: d_step {
       needs_term && !has_slot && free_count > CONTROL_FLOOR;
#ifdef FORBID_START_OF_FULL_STORE
       assert(!(free_count <= WRITER_FLOOR && GARBAGE_COUNT == 0 && segment_count[0] == 0));
#endif
       free_count--; has_slot = true; needs_term = false
     }
#ifdef OVERFULL
  :: d_step {
       !needs_term && !has_slot && free_count > CONTROL_FLOOR && HAS_RECORDS;
       free_count--; has_slot = true; has_deletion = true
     }
#endif

  /* Sealing needs no segment. */
  :: atomic {
       has_slot && CAN_JOURNAL;
       removed_count = slot_record_count + has_deletion;
#ifdef OVERFULL
       if
       :: removed_count = has_deletion
       :: skip
       fi;
#endif
       do
       :: removed_count > 0 && HAS_RECORDS -> remove_record(); removed_count--
       :: else -> removed_count = 0; break
       od;
       segment_count[slot_record_count]++;
       slot_record_count = 0; has_slot = false; has_deletion = false; journal_count++
     }
  :: d_step {
       is_loaded && CAN_JOURNAL && segment_count[0] > 0;
       free_count = free_count + segment_count[0]; segment_count[0] = 0; journal_count++
     }
  /* The cleaner fills one segment from the emptiest victims, and frees those that it empties. */
  :: d_step {
       is_loaded && !has_output && free_count > CLEANER_FLOOR && GARBAGE_COUNT >= CAPACITY;
       free_count--; has_output = true
     }
  :: d_step {
       has_output && CAN_JOURNAL;
       for (moved_count : 0 .. CAPACITY - 1) {
         live_count = (segment_count[1] -> 1 :
                       (segment_count[2] -> 2 : (segment_count[3] -> 3 : 0)));
         if
         :: live_count == 0 -> break
         :: else -> segment_count[live_count]--; segment_count[live_count - 1]++
         fi
       }
       segment_count[moved_count]++;
       free_count = free_count + segment_count[0]; segment_count[0] = 0;
       has_output = false; journal_count++
     }
  :: d_step { journal_count > 0 && free_count > 0; journal_count = 0 }

  :: d_step { !is_loaded; is_loaded = true }
  :: d_step {
       restart_count < RESTART_COUNT;
       restart_count++; is_loaded = false; needs_term = true;
       free_count = free_count + has_output; has_output = false
     }
  :: timeout -> assert(request_size == 0 && !needs_term)
  od
}
