/*
 * The store of store-format.md on a faulty device: the order of writes, syncs and read-backs, and
 * the reuse of segments. store_map.pml has the races in shared memory.
 *
 * There is one page. A segment holds one item: a page record, a journal record or a leaf. A slot
 * holds one batch, and the root names only the newest journal record, which supersedes the others.
 * A checksum is the expected item. A mirrored pair of root blocks is one atomic block.
 *
 * Each of these costs one of FAULT_COUNT faults: a dropped write; a stuck write, which lands at any
 * later time, and whose writer times out or is killed; a failed flush of another file, which
 * discards any unsynced blocks; a wrong read; a kill of a writer; a kill of the server; a power
 * loss.
 */

#ifndef FAULT_COUNT
#define FAULT_COUNT 2
#endif
#ifndef COMMIT_COUNT
#define COMMIT_COUNT 4
#endif
#define SEGMENT_COUNT 7
#define MAX_VERSION 3
#define NONE 7

/* Items. An entry is a version and a segment. */
#define GARBAGE 0
#define RECORD(version) (32 + (version))
#define JOURNAL(entry) (64 + (entry))
#define LEAF(entry) (96 + (entry))
#define ENTRY(version, segment) ((version) * 8 + (segment))
#define GET_VERSION(item) ((item) % 32 / 8)
#define GET_SEGMENT(item) ((item) % 8)
#define BIT(segment) (1 << (segment))

typedef Root {
  byte sequence;
  byte sealed_version; /* The tail. */
  byte slot_segment;
  byte leaf_segment;
  byte leaf_item;
  byte journal_segment;
  byte journal_item;
  byte data_segments /* A bit set of the sealed and the cleaner's segments. */
}

/* Indexes of `roots`. The first two each have two pairs. */
#define CACHED 0
#define DURABLE 2
#define STUCK 4   /* In flight. */
#define CURRENT 5 /* In shared memory. */
#define NEXT 6    /* Private, and in shared memory while is_commit_recorded. */
#define EMPTY 7
Root roots[8];

/* The device. Reads return `cached`. A stuck write holds the file lock of its segment or pair. */
byte cached[SEGMENT_COUNT];
byte durable[SEGMENT_COUNT];
#define LOG_WRITER 0
#define CHECKPOINTER 1
byte stuck_segment[2] = NONE;
byte stuck_item[2];
byte stuck_pair = NONE;

/* Shared memory. */
byte published_version = 1; /* Also the acknowledged one. */
byte location;
bool is_commit_recorded;

mtype = { IDLE, WRITE, SYNC, READ_BACK, WRITE_ROOT, SYNC_ROOT, READ_ROOT, SET_LOCATION, SET_ROOT };
mtype log_phase = IDLE;
byte log_read_count; /* The matching read-backs that the batch still needs. */
mtype phase = IDLE;
byte target;      /* The segment or pair that the checkpointer writes. */
byte target_item;

byte fault_count;
hidden byte loop_index, newest, item, free_segment;

#define CAN_FAIL (fault_count < FAULT_COUNT)
#ifdef EXCLUDE_DROPPED_WRITES
#define CAN_DROP_WRITE false
#else
#define CAN_DROP_WRITE CAN_FAIL
#endif
#define IS_LOCKED(segment) (stuck_segment[0] == (segment) || stuck_segment[1] == (segment))
#define IS_NAMED(root, segment)                                                  \
  (roots[root].slot_segment == (segment) || roots[root].leaf_segment == (segment) || \
   roots[root].journal_segment == (segment) || (roots[root].data_segments & BIT(segment)))
#define HAS_UNSEALED_BATCH (published_version > roots[CURRENT].sealed_version)
#define CAN_COMMIT (phase == IDLE && roots[CURRENT].sequence < COMMIT_COUNT)
#define IS_ROOT_STORED (roots[CACHED + target].sequence == roots[NEXT].sequence)

inline copy_root(to, from) {
  roots[to].sequence = roots[from].sequence;
  roots[to].sealed_version = roots[from].sealed_version;
  roots[to].slot_segment = roots[from].slot_segment;
  roots[to].leaf_segment = roots[from].leaf_segment;
  roots[to].leaf_item = roots[from].leaf_item;
  roots[to].journal_segment = roots[from].journal_segment;
  roots[to].journal_item = roots[from].journal_item;
  roots[to].data_segments = roots[from].data_segments
}

inline sync_device() {
  for (loop_index : 0 .. SEGMENT_COUNT - 1) { durable[loop_index] = cached[loop_index] }
  for (loop_index : 0 .. 1) { copy_root(DURABLE + loop_index, CACHED + loop_index) }
  skip
}

/* Each unsynced block is stored, discarded or, unless it is a root, torn. */
inline lose_unsynced_blocks() {
  block = 0;
  do
  :: block < SEGMENT_COUNT ->
     if
     :: cached[block] = durable[block]
     :: cached[block] != durable[block] -> durable[block] = cached[block]
     :: cached[block] != durable[block] -> durable[block] = GARBAGE; cached[block] = GARBAGE
     fi;
     block++
  :: else -> block = 0; break
  od;
  do
  :: block < 2 ->
     if
     :: d_step { copy_root(CACHED + block, DURABLE + block) }
     :: d_step {
          roots[CACHED + block].sequence != roots[DURABLE + block].sequence;
          copy_root(DURABLE + block, CACHED + block)
        }
     fi;
     block++
  :: else -> block = 0; break
  od;
  skip
}

/* Takes the lowest free segment, so that each is reused as early as possible. */
inline find_free_segment() {
  free_segment = NONE;
  for (loop_index : 0 .. SEGMENT_COUNT - 1) {
    if
    :: (free_segment == NONE && !IS_NAMED(NEXT, loop_index)
#ifndef WITHOUT_FREE_AFTER_COMMIT
       && !IS_NAMED(CURRENT, loop_index)
#endif
#ifndef WITHOUT_LOG_WRITER_LOCK
       && stuck_segment[LOG_WRITER] != loop_index
#endif
#ifndef WITHOUT_CHECKPOINTER_LOCK
       && stuck_segment[CHECKPOINTER] != loop_index
#endif
       ) -> free_segment = loop_index
    :: else
    fi
  }
  skip
}

inline abandon_commit() {
  copy_root(NEXT, EMPTY);
  target = 0;
  target_item = 0;
  phase = IDLE
}

inline begin_commit() {
  copy_root(NEXT, CURRENT);
  roots[NEXT].sequence++
}

inline begin_write(new_item) {
  target_item = new_item;
  find_free_segment();
  if
  :: free_segment == NONE -> abandon_commit()
  :: else -> target = free_segment; phase = WRITE
  fi
}

inline record_commit() {
  is_commit_recorded = true;
  target = 0;
  target_item = 0;
  phase = WRITE_ROOT
}

inline replace_checkpointer() {
  if
#ifndef WITHOUT_COMMIT_RECORD
  :: is_commit_recorded -> record_commit()
#endif
  :: else -> is_commit_recorded = false; abandon_commit()
  fi
}

/* Reads the device as a start does, and checks what a miss then returns. */
inline recover_store() {
  newest = (roots[CACHED + 1].sequence > roots[CACHED].sequence -> CACHED + 1 : CACHED);
  copy_root(CURRENT, newest);
  if
  :: roots[CURRENT].journal_segment != NONE ->
     item = cached[roots[CURRENT].journal_segment];
     is_intact = item == roots[CURRENT].journal_item &&
                 cached[roots[CURRENT].leaf_segment] == roots[CURRENT].leaf_item
  :: else ->
     item = cached[roots[CURRENT].leaf_segment];
#ifdef WITHOUT_LEAF_CHECKSUM
     is_intact = item >= LEAF(0)
#else
     is_intact = item == roots[CURRENT].leaf_item
#endif
  fi;
  location = GET_SEGMENT(item);
  is_intact = is_intact && cached[location] == RECORD(GET_VERSION(item));
  if
  :: HAS_UNSEALED_BATCH ->
     is_intact = is_intact && roots[CURRENT].slot_segment != NONE &&
                 cached[roots[CURRENT].slot_segment] == RECORD(published_version)
  :: else -> is_stale = is_intact && GET_VERSION(item) != published_version
  fi;
  assert(!is_stale);
#ifndef ALLOW_DETECTED_DAMAGE
  assert(is_intact);
#endif
#ifdef FORBID_RECOVERY_AFTER_REUSE
  assert(!(location == 0 && published_version > 1 && !HAS_UNSEALED_BATCH));
#endif
  is_stopped = !is_intact;
  is_intact = false;
  log_phase = IDLE;
  log_read_count = 0;
#ifdef WITHOUT_COMMIT_AT_START
  is_commit_recorded = false;
  abandon_commit()
#else
  begin_commit();
  record_commit();
  is_starting = true
#endif
}

active proctype store() {
  byte block;
  bool is_intact, is_stale, is_stopped, is_starting;

  /* Version 1 is in segment 0. The free segments hold earlier copies of its leaf. */
  d_step {
    for (loop_index : 0 .. SEGMENT_COUNT - 1) { cached[loop_index] = LEAF(ENTRY(1, 0)) }
    cached[0] = RECORD(1);
    roots[CURRENT].sealed_version = 1;
    roots[CURRENT].data_segments = BIT(0);
    roots[CURRENT].leaf_segment = 1;
    roots[CURRENT].leaf_item = cached[1];
    roots[CURRENT].slot_segment = 2;
    roots[CURRENT].journal_segment = NONE;
    copy_root(CACHED, CURRENT);
    sync_device()
  }

end:
  do
  /* A miss, at any time. */
  :: d_step {
       !is_starting && !is_stopped;
       item = cached[(HAS_UNSEALED_BATCH -> roots[CURRENT].slot_segment : location)];
       assert(item == RECORD(published_version))
     }

  /* The log writer. It repeats a batch byte for byte, and so does its successor. */
  :: atomic {
       log_phase == IDLE && !is_starting && !is_stopped && !HAS_UNSEALED_BATCH &&
       roots[CURRENT].slot_segment != NONE && published_version < MAX_VERSION;
#ifdef WITHOUT_SECOND_READ_BACK
       log_read_count = 1;
#else
       log_read_count = 1 + IS_LOCKED(roots[CURRENT].slot_segment);
#endif
       if
       :: cached[roots[CURRENT].slot_segment] = RECORD(published_version + 1); log_phase = SYNC
       :: CAN_DROP_WRITE -> fault_count++; log_phase = SYNC
       :: CAN_FAIL && stuck_segment[LOG_WRITER] == NONE ->
          fault_count++;
          stuck_segment[LOG_WRITER] = roots[CURRENT].slot_segment;
          stuck_item[LOG_WRITER] = RECORD(published_version + 1);
          log_read_count = 0
       fi
     }
  :: d_step { log_phase == SYNC; sync_device(); log_phase = READ_BACK }
  :: d_step {
       log_phase == READ_BACK;
       if
#ifndef WITHOUT_LOG_READ_BACK
       :: cached[roots[CURRENT].slot_segment] != RECORD(published_version + 1) ->
          log_read_count = 0; log_phase = IDLE
#endif
       :: else ->
          log_read_count--;
          if
          :: log_read_count == 0 -> published_version++; log_phase = IDLE
          :: else -> log_phase = SYNC
          fi
       fi
     }
  :: d_step { CAN_FAIL && log_phase != IDLE; fault_count++; log_read_count = 0; log_phase = IDLE }

  /* The checkpointer assigns a slot. */
  :: d_step {
       CAN_COMMIT && roots[CURRENT].slot_segment == NONE;
       begin_commit();
       find_free_segment();
       roots[NEXT].slot_segment = free_segment;
       record_commit()
     }
  /* It seals the slot. The summary's write can be stuck, and leaves the record as it is. */
  :: atomic {
       CAN_COMMIT && HAS_UNSEALED_BATCH;
       if
       :: skip
       :: CAN_FAIL && stuck_segment[CHECKPOINTER] == NONE ->
          fault_count++;
          stuck_segment[CHECKPOINTER] = roots[CURRENT].slot_segment;
          stuck_item[CHECKPOINTER] = RECORD(published_version)
       fi;
       d_step {
         begin_commit();
         roots[NEXT].sealed_version = published_version;
         roots[NEXT].data_segments = roots[NEXT].data_segments | BIT(roots[NEXT].slot_segment);
         roots[NEXT].slot_segment = NONE;
         begin_write(JOURNAL(ENTRY(published_version, roots[CURRENT].slot_segment)))
       }
     }
  /* It frees the segments without a live record. */
  :: d_step {
       CAN_COMMIT && roots[CURRENT].data_segments != BIT(location);
       begin_commit();
       roots[NEXT].data_segments = BIT(location);
       record_commit()
     }
  /* It moves the live record. */
  :: d_step {
       CAN_COMMIT;
       begin_commit();
       roots[NEXT].data_segments = roots[NEXT].data_segments & ~BIT(location);
       begin_write(cached[location])
     }
  /* The same after a wrong read, which the cleaner's verification makes a step without effect. */
#if defined(WITHOUT_RECORD_VERIFICATION) || defined(WITHOUT_KEEPING_UNREADABLE_RECORDS)
  :: d_step {
       CAN_COMMIT && CAN_FAIL;
       fault_count++;
       begin_commit();
       roots[NEXT].data_segments = roots[NEXT].data_segments & ~BIT(location);
#ifdef WITHOUT_RECORD_VERIFICATION
       begin_write(GARBAGE)
#else
       record_commit()
#endif
     }
#endif
  /* It writes the leaf back, and trims the journal. */
  :: d_step {
       CAN_COMMIT && roots[CURRENT].journal_segment != NONE;
       begin_commit();
       roots[NEXT].journal_segment = NONE;
#ifdef WITHOUT_LEAF_OUT_OF_PLACE
       target = roots[CURRENT].leaf_segment;
       target_item = LEAF(roots[CURRENT].journal_item % 32);
       phase = WRITE
#else
       begin_write(LEAF(roots[CURRENT].journal_item % 32))
#endif
     }

  /* Each item is written, synced and read back before anything names it. */
  :: atomic {
       phase == WRITE;
       if
       :: cached[target] = target_item; phase = SYNC
       :: CAN_DROP_WRITE -> fault_count++; phase = SYNC
       :: d_step {
            CAN_FAIL && stuck_segment[CHECKPOINTER] == NONE;
            fault_count++;
            stuck_segment[CHECKPOINTER] = target;
            stuck_item[CHECKPOINTER] = target_item;
            abandon_commit()
          }
       fi
     }
  :: d_step {
       phase == SYNC;
#ifndef WITHOUT_SYNC_BEFORE_READ_BACK
       sync_device();
#endif
       phase = READ_BACK
     }
  :: d_step {
       phase == READ_BACK;
       if
       :: (cached[target] != target_item
#ifdef WITHOUT_COPY_READ_BACK
          && target_item >= JOURNAL(0)
#elif defined(WITHOUT_JOURNAL_READ_BACK)
          && target_item / 32 != JOURNAL(0) / 32
#elif defined(WITHOUT_LEAF_READ_BACK)
          && target_item < LEAF(0)
#endif
          ) -> abandon_commit()
       :: else ->
          if
          :: target_item >= LEAF(0) ->
             roots[NEXT].leaf_segment = target; roots[NEXT].leaf_item = target_item; record_commit()
          :: target_item < JOURNAL(0) ->
             roots[NEXT].data_segments = roots[NEXT].data_segments | BIT(target);
             begin_write(JOURNAL(ENTRY(roots[NEXT].sealed_version, target)))
          :: else ->
             roots[NEXT].journal_segment = target;
             roots[NEXT].journal_item = target_item;
             record_commit()
          fi
       fi
     }

  /* The root is the commit point. Once recorded, it is written until it reads back. */
  :: atomic {
       phase == WRITE_ROOT;
#ifndef WITHOUT_ROOT_LOCK
       target = (stuck_pair == 0);
#endif
       if
       :: d_step { copy_root(CACHED + target, NEXT); phase = SYNC_ROOT }
       :: CAN_DROP_WRITE -> fault_count++; phase = SYNC_ROOT
       :: d_step {
            CAN_FAIL && stuck_pair == NONE;
            fault_count++;
            stuck_pair = target;
            copy_root(STUCK, NEXT);
            replace_checkpointer()
          }
       fi
     }
  :: d_step {
       phase == SYNC_ROOT;
#ifndef WITHOUT_ROOT_SYNC
       sync_device();
#endif
       phase = READ_ROOT
     }
  :: d_step {
       phase == READ_ROOT;
#ifdef WITHOUT_ROOT_READ_BACK
       phase = SET_LOCATION;
#else
       phase = (IS_ROOT_STORED -> SET_LOCATION : WRITE_ROOT);
#endif
       target = 0
     }
  :: d_step {
       phase == SET_LOCATION;
       if
       :: roots[NEXT].journal_segment != NONE -> location = GET_SEGMENT(roots[NEXT].journal_item)
       :: else
       fi;
       phase = SET_ROOT
     }
  :: d_step {
       phase == SET_ROOT;
       copy_root(CURRENT, NEXT);
       is_commit_recorded = false;
       is_starting = false;
       abandon_commit()
     }
  :: d_step { CAN_FAIL && phase != IDLE; fault_count++; replace_checkpointer() }

  /* The device. */
  :: atomic {
       if
       :: stuck_segment[LOG_WRITER] != NONE -> block = LOG_WRITER
       :: stuck_segment[CHECKPOINTER] != NONE -> block = CHECKPOINTER
       fi;
#ifdef FORBID_WRITE_INTO_FREE_SEGMENT
       assert(!(block == LOG_WRITER && !IS_NAMED(CURRENT, stuck_segment[block])));
#endif
       cached[stuck_segment[block]] = stuck_item[block];
       stuck_segment[block] = NONE;
       stuck_item[block] = 0;
       block = 0
     }
  :: d_step {
       stuck_pair != NONE;
#ifdef FORBID_OUTDATED_ROOT_WRITE
       assert(!(roots[STUCK].sequence < roots[CURRENT].sequence));
#endif
       copy_root(CACHED + stuck_pair, STUCK);
       copy_root(STUCK, EMPTY);
       stuck_pair = NONE
     }
  :: atomic {
       CAN_FAIL;
       fault_count++;
       if
       :: lose_unsynced_blocks() /* A failed flush. */
       :: lose_unsynced_blocks(); /* A power loss. */
          d_step {
            for (loop_index : 0 .. 1) {
              stuck_segment[loop_index] = NONE; stuck_item[loop_index] = 0
            }
            stuck_pair = NONE;
            copy_root(STUCK, EMPTY)
          }
          d_step { recover_store() }
       :: d_step { /* A kill of the server. The start waits for the locks. */
#ifndef WITHOUT_WAIT_AT_START
            stuck_segment[0] == NONE && stuck_segment[1] == NONE && stuck_pair == NONE;
#endif
            recover_store()
          }
       fi;
       if
       :: is_stopped -> break
       :: else
       fi
     }
  od
}
