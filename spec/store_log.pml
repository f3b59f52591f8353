/*
 * The abandonment of a batch in the log of store-format.md, after an I/O error or a group's
 * truncation: the commit record, the witness, and the replacement of the slot's segment.
 *
 * All batches have the same LSN, as after a group's truncation, and a number of their own. Any
 * write of the commit record or the witness can fail, with or without effect. One write of a batch
 * can be stuck. The log writer can be killed, and the power lost, between any two steps.
 * store_device.pml has the syncs and read-backs, so a write that succeeds is durable here. A late
 * write of a record has a lower sequence number than the one that lowers it, and is left out.
 */

#ifndef BATCH_COUNT
#define BATCH_COUNT 3
#endif
#define NONE 2

mtype = { WRITE, RECORD, PUBLISH, LOWER_COMMIT, LOWER_WITNESS, REPLACE, SERVE };

/* The disk. A header has the tag of the slot's generation at the time of the write. */
byte batch[2];
byte tag[2];
byte slot_segment;
byte slot_generation = 1;
bool has_commit, has_witness; /* The record includes the batch. */
byte stuck_segment = NONE, stuck_batch, stuck_tag;

/* Shared memory. */
mtype phase = WRITE;
byte number = 1;

#ifdef WITHOUT_SLOT_TAG
#define STORED_BATCH batch[slot_segment]
#else
#define STORED_BATCH (tag[slot_segment] == slot_generation -> batch[slot_segment] : 0)
#endif

inline write_batch() { batch[slot_segment] = number; tag[slot_segment] = slot_generation }

inline write_record(record, has_failed) {
  if
  :: record = true
  :: record = true; has_failed = true
  :: has_failed = true
  fi
}

active proctype log_writer() {
  bool has_error;

end:
  do
  :: atomic {
       phase == WRITE && number <= BATCH_COUNT;
       if
       :: write_batch(); phase = RECORD
       :: stuck_segment == NONE ->
          stuck_segment = slot_segment; stuck_batch = number; stuck_tag = slot_generation
       :: phase = LOWER_COMMIT
       fi
     }
  /* Both records are written at the same time. */
  :: atomic {
       phase == RECORD;
       write_record(has_commit, has_error);
       write_record(has_witness, has_error);
       phase = (has_error -> LOWER_COMMIT : PUBLISH);
       has_error = false
     }
  :: d_step { phase == PUBLISH; phase = SERVE }
  :: d_step { phase == PUBLISH; phase = LOWER_COMMIT } /* A new primary lacks the batch. */

  :: d_step {
       phase == LOWER_COMMIT;
#ifndef WITHOUT_LOWERING_COMMIT_RECORD
       has_commit = false;
#endif
       phase = LOWER_WITNESS
     }
  :: d_step {
       phase == LOWER_WITNESS;
#ifndef WITHOUT_LOWERING_WITNESS
       has_witness = false;
#endif
       phase = REPLACE
     }
  /* A successor knows only that the batch is abandoned. */
  :: d_step {
       phase == LOWER_WITNESS || phase == REPLACE;
#ifdef WITHOUT_LOWERING_BY_SUCCESSOR
       phase = REPLACE
#else
       phase = LOWER_COMMIT
#endif
     }
  /* The checkpointer gives the slot another segment, which no write can reach. */
  :: d_step {
       phase == REPLACE && stuck_segment != 1 - slot_segment;
#ifdef WITHOUT_SEGMENT_REPLACEMENT
       batch[slot_segment] = 0;
#else
       slot_segment = 1 - slot_segment;
#endif
       slot_generation++;
       number++;
       phase = WRITE
     }

  :: d_step {
       stuck_segment != NONE;
#ifdef FORBID_LATE_ABANDONED_WRITE
       assert(!(phase == SERVE && stuck_batch != number));
#endif
       batch[stuck_segment] = stuck_batch;
       tag[stuck_segment] = stuck_tag;
       stuck_segment = NONE; stuck_batch = 0; stuck_tag = 0
     }

  /* What a start finds after a power loss at this point. */
  :: d_step {
       assert(phase != SERVE || STORED_BATCH == number);
       assert(STORED_BATCH != 0 || !(has_commit || has_witness));
       assert(STORED_BATCH == 0 || STORED_BATCH == number)
     }
  od
}
