// The order of one standby's writes and syncs, which majority.pml treats as single steps.
//
// A power loss can come between any two steps, and keeps or drops each unsynced write. The commit
// record says how far this disk's log is durable; STORED_COMMIT how far the group has committed.

#include "majority_common.pml"

#define CONFIRMS_AFTER_ONE_FLUSH 1
#define WITNESS_IS_SYNCED_LATE 2
#define WITNESS_PRECEDES_FIRST_FLUSH 3
#define ERASES_BEFORE_LOWERING 4
#define FAILED_BATCH_KEEPS_WITNESS 5
#define TRUNCATION_REUSES_SEGMENT 6
#define RECOVERY_PUBLISHES_DURABLE_LOG 7
#define VOTES_BEFORE_WITNESS_SYNC 8
#define RECOVERY_LEAVES_WITNESS_BEHIND 9

#define WITH_LOG_BEHIND_WITNESS 1
#define WITH_BATCH_OF_LAST_TERM 2

#define LOG_CAPACITY 2
#define MAX_TERM 3

// The indexes of the stored values. A batch is the term that wrote it, and 0 if there is none.
#define COMMIT_RECORD 2
#define STORED_COMMIT 3
#define DIRECTORY_TERM 4
#define WITNESS_LENGTH 5
#define WITNESS_TERM 6
#define VALUE_COUNT 7
byte written[VALUE_COUNT];
byte durable[VALUE_COUNT];

mtype = { IDLE, WRITTEN, FLUSHED, RECORDED, SYNCED, LOWERED, LOWERING_SYNCED, NEW_TERM, STOPPED };
mtype phase = IDLE;
byte length;            // Of the log in memory, without the batch that is being written.
byte stuck_batch, stuck_index;  // A write that timed out, and can still reach the device.

// History.
byte confirmed_batches[LOG_CAPACITY];
byte confirmed_length, committed_length, voted_term = 1;
bool has_damage;

hidden byte confirmation_is_remembered, intact_disk_is_complete, vote_is_remembered;
hidden byte published_record_is_committed, stored_index;

inline sync_values(first, last) {
  for (stored_index : first .. last) { durable[stored_index] = written[stored_index] };
  skip
}

inline sync_directory() { sync_values(0, DIRECTORY_TERM) }
inline sync_witness() { sync_values(WITNESS_LENGTH, WITNESS_TERM) }

inline confirm_batch() {
  confirmed_batches[length] = written[length];
  confirmed_length = length + 1
}

// A truncation, or the erasure of a batch that has failed, keeps `length` batches.
inline begin_erasure(lowers_witness) {
  confirmed_length = MIN(confirmed_length, length);
  IF(!HAS_BUG(ERASES_BEFORE_LOWERING), written[COMMIT_RECORD] = length);
  IF(lowers_witness, written[WITNESS_LENGTH] = length);
  phase = LOWERED
}

inline recover_log() {
  for (stored_index : 0 .. VALUE_COUNT - 1) { written[stored_index] = durable[stored_index] };
  length = (durable[0] == 0 -> 0 : (durable[1] < durable[0] -> 1 : 2));
  stuck_batch = 0;
  stuck_index = 0;
  REQUIRE(vote_is_remembered, durable[WITNESS_TERM] >= voted_term);
  REQUIRE(confirmation_is_remembered, durable[WITNESS_LENGTH] >= confirmed_length);
  REQUIRE(intact_disk_is_complete,
          has_damage || length >= durable[WITNESS_LENGTH] && length >= durable[COMMIT_RECORD]);
  for (stored_index : 0 .. LOG_CAPACITY - 1) {
    REQUIRE(confirmation_is_remembered,
            stored_index >= MIN(length, confirmed_length) ||
            durable[stored_index] == confirmed_batches[stored_index])
  };
  stored_index = (HAS_BUG(RECOVERY_PUBLISHES_DURABLE_LOG) -> COMMIT_RECORD : STORED_COMMIT);
  REQUIRE(published_record_is_committed, MIN(length, durable[stored_index]) <= committed_length);
  REPORT_GOAL(WITH_LOG_BEHIND_WITNESS, length < confirmed_length);
  REPORT_GOAL(WITH_BATCH_OF_LAST_TERM, confirmed_length == 2 && durable[1] == MAX_TERM);
  // majority.pml continues with a member that is behind its witness.
  phase = (has_damage -> STOPPED : LOWERING_SYNCED);
  written[DIRECTORY_TERM] = MAX(written[DIRECTORY_TERM], written[WITNESS_TERM]);
  written[WITNESS_TERM] = written[DIRECTORY_TERM];
  // Its first reply reports the whole log, which confirms a batch whose cycle was interrupted.
  IF(!HAS_BUG(RECOVERY_LEAVES_WITNESS_BEHIND), written[WITNESS_LENGTH] = length);
  sync_directory();
  sync_witness();
  confirmed_length = length;
  for (stored_index : 0 .. LOG_CAPACITY - 1) {
    confirmed_batches[stored_index] = durable[stored_index]
  };
  skip
}

init {
  byte value_index;
  d_step {
    written[DIRECTORY_TERM] = 1;
    written[WITNESS_TERM] = 1;
    sync_values(0, VALUE_COUNT - 1)
  };
end:
  do
  // The cycle of a batch.
  :: d_step {
       phase == IDLE && length < LOG_CAPACITY ->
       written[length] = written[DIRECTORY_TERM];
       IF(HAS_BUG(WITNESS_PRECEDES_FIRST_FLUSH), written[WITNESS_LENGTH] = length + 1);
       phase = WRITTEN
     }
  :: d_step {
       phase == WRITTEN ->
       sync_directory();
       IF(HAS_BUG(CONFIRMS_AFTER_ONE_FLUSH), confirm_batch());
       phase = FLUSHED
     }
  :: d_step {  // The read-back has matched.
       phase == FLUSHED ->
       written[COMMIT_RECORD] = length + 1;
       written[STORED_COMMIT] = committed_length;
       written[WITNESS_LENGTH] = length + 1;
       phase = RECORDED
     }
  :: d_step {
       phase == RECORDED ->
       sync_directory();
       IF(!HAS_BUG(WITNESS_IS_SYNCED_LATE), sync_witness());
       phase = SYNCED
     }
  :: d_step { phase == SYNCED -> confirm_batch(); length++; phase = IDLE }
  :: d_step { committed_length < confirmed_length -> committed_length++ }

  // The commit record fails, or the batch's write times out.
  :: d_step { phase == RECORDED -> begin_erasure(!HAS_BUG(FAILED_BATCH_KEEPS_WITNESS)) }
  :: d_step {
       phase == WRITTEN ->
       IF(HAS_BUG(TRUNCATION_REUSES_SEGMENT), stuck_batch = written[length]; stuck_index = length);
       begin_erasure(true)
     }
  :: d_step {
       stuck_batch != 0 ->
       written[stuck_index] = stuck_batch;
       stuck_batch = 0;
       stuck_index = 0
     }

  // A later primary truncates the last batch.
  :: d_step {
       phase == IDLE && length > committed_length &&
       written[length - 1] < written[DIRECTORY_TERM] ->
       length--;
       begin_erasure(!HAS_BUG(ERASES_BEFORE_LOWERING))
     }
  :: d_step { phase == LOWERED -> sync_directory(); sync_witness(); phase = LOWERING_SYNCED }
  :: d_step {
       phase == LOWERING_SYNCED ->
       for (stored_index : length .. LOG_CAPACITY - 1) { written[stored_index] = 0 };
       sync_directory();
       phase = IDLE
     }

  // A vote, or the first message of a new primary.
  :: d_step {
       phase == IDLE && written[DIRECTORY_TERM] < MAX_TERM ->
       written[DIRECTORY_TERM]++;
       written[WITNESS_TERM] = written[DIRECTORY_TERM];
       phase = NEW_TERM
     }
  :: d_step {
       phase == NEW_TERM ->
       sync_directory();
       IF(!HAS_BUG(VOTES_BEFORE_WITNESS_SYNC), sync_witness());
       voted_term = written[DIRECTORY_TERM];
       phase = IDLE
     }

  // The device persists one write early.
  :: atomic {
       phase != STOPPED ->
       select (value_index : 0 .. VALUE_COUNT - 1);
       durable[value_index] = written[value_index];
       value_index = 0
     }
  :: d_step { phase != STOPPED -> recover_log() }
  :: d_step {  // The power loss also damages the last batch.
       phase != STOPPED && durable[0] != 0 ->
       has_damage = true;
       durable[durable[1] != 0] = 0;
       recover_log()
     }
  od
}
