/*
 * The store of store-format.md in shared memory: a miss that races writes, truncations, sealing,
 * cleaning, the reuse of segments, the write-back of the map and the lazy load of a leaf.
 * store_device.pml shows that a commit is atomic and durable, so here it is one step.
 *
 * There is one page, in one leaf. Each LSN is a write, with a slot of its own, or a truncation that
 * an extension follows. A deletion that a creation with the same index follows is the same to the
 * map. Other pages overwrite a segment as soon as it is free. The miss has no checksum to rely on.
 * The checkpointer can be killed between any two stores, and the server at any time. Moves and
 * kills are unbounded: generations never repeat, so one bit tells whether the miss has the current
 * one.
 */

#ifndef MAX_LSN
#define MAX_LSN 3
#endif
#ifndef SEGMENT_COUNT
#define SEGMENT_COUNT 2 /* Or 3. */
#endif
#define NONE 7
#define UNLOADED 7
#define GARBAGE 7

mtype = { FREE, SLOT, DATA, OUTPUT };
mtype = { IDLE, SET_LOCATION, SET_TAIL, SET_GENERATION, SET_FREE, LOAD_VERSION, SET_LOADED };
mtype = { LOAD_ENTRY, LOAD_TAIL, LOAD_SOURCE, LOAD_GENERATION, READ };
mtype = { CHECK_GENERATION, CHECK_ENTRY };

typedef Entry { byte version; byte segment = NONE }

/* The disk. Version 1 is in segment 0. */
byte contents[SEGMENT_COUNT] = GARBAGE;
byte slot_segment[MAX_LSN + 1] = NONE; /* By LSN; NONE for a truncation. */
byte last_lsn = 1;
byte stored_sealed_lsn = 1;
Entry leaf;
Entry journal; /* Its newest record, which supersedes the others. */
bool has_journal;

/* Shared memory. */
byte entry = UNLOADED; /* The version in the page table. */
byte location = NONE;
bool is_loaded;
byte sealed_lsn = 1; /* The last LSN below the tail. */
mtype segment_state[SEGMENT_COUNT] = FREE;
bool is_truncating;
bool is_commit_recorded;
byte freed_segment = NONE; /* Of the recorded commit. */

/* The checkpointer. It runs one step at a time, and its tasks wait for I/O between steps. */
mtype phase = IDLE;
byte victim = NONE;
Entry copy;
bool is_reading_leaf, is_read_outdated;
Entry read_leaf;
bool is_writing_leaf, has_later_record;
Entry written_leaf;

/* The miss. */
mtype read_phase = LOAD_ENTRY;
byte read_version, source, first_source = NONE, read_contents;
bool is_in_log, is_generation_changed;

/* Not in the implementation. */
byte current_version = 1;
byte allowed_versions; /* A bit set of those that were current during the miss. */
hidden byte loop_index;

#define MAP_VERSION (has_journal -> journal.version : leaf.version)
#define MAP_SEGMENT (has_journal -> journal.segment : leaf.segment)

inline set_entry(to, new_version, new_segment) {
  to.version = new_version;
  to.segment = new_segment
}

inline append_journal(new_version, new_segment) {
  set_entry(journal, new_version, new_segment);
  has_journal = true;
  has_later_record = is_writing_leaf
}

inline raise_generation() {
  is_generation_changed = (is_generation_changed ||
                           freed_segment != NONE && freed_segment == first_source)
}

inline record_commit() {
  is_commit_recorded = true;
#ifdef WITHOUT_LOCATION_BEFORE_TAIL
  sealed_lsn = stored_sealed_lsn;
#endif
#ifdef WITHOUT_LOCATION_BEFORE_GENERATION
  raise_generation();
#endif
  phase = SET_LOCATION
}

inline restart_miss() {
  read_version = 0; source = 0; first_source = NONE; read_contents = 0;
  is_generation_changed = false; is_in_log = false; allowed_versions = 0;
  read_phase = LOAD_ENTRY
}

inline allow_version(new_version) {
  allowed_versions = (read_phase == LOAD_ENTRY -> 0 : allowed_versions | 1 << new_version)
}

inline free_segment(number) { segment_state[number] = FREE; contents[number] = GARBAGE }

inline end_cleaning() {
  if
  :: copy.segment != NONE && segment_state[copy.segment] == OUTPUT ->
     free_segment(copy.segment)
  :: else
  fi;
  victim = NONE;
  set_entry(copy, 0, NONE)
}

inline end_leaf_read() {
  is_reading_leaf = false; is_read_outdated = false; set_entry(read_leaf, 0, NONE)
}

inline end_leaf_write() {
  is_writing_leaf = false; has_later_record = false; set_entry(written_leaf, 0, NONE)
}

inline kill_checkpointer() {
  end_cleaning();
  end_leaf_read();
  end_leaf_write()
}

inline select_segment(expected_state) {
  if
  :: segment_state[0] == expected_state -> segment = 0
  :: segment_state[1] == expected_state -> segment = 1
#if SEGMENT_COUNT == 3
  :: segment_state[2] == expected_state -> segment = 2
#endif
  fi
}

active proctype store() {
  byte segment;

  d_step { contents[0] = 1; segment_state[0] = DATA; set_entry(leaf, 1, 0) }

end:
  do
  /* The stored map names an intact record, and no free segment. */
  :: d_step {
       MAP_SEGMENT != NONE;
       assert(segment_state[MAP_SEGMENT] != FREE && contents[MAP_SEGMENT] == MAP_VERSION)
     }

  /* The log writer publishes a write, without waiting for the leaf, or logs a truncation. */
  :: atomic {
       select_segment(FREE);
       if
       :: last_lsn < MAX_LSN && !is_truncating ->
          last_lsn++;
          slot_segment[last_lsn] = segment;
          segment_state[segment] = SLOT;
          contents[segment] = last_lsn;
          entry = last_lsn;
          current_version = last_lsn;
          allow_version(last_lsn)
       :: else
       fi;
       segment = 0
     }
  :: d_step {
       last_lsn < MAX_LSN && !is_truncating;
       last_lsn++; is_truncating = true; allow_version(0)
     }

  /* The checkpointer completes a truncation. It clears the version, and leaves the location. */
  :: d_step {
       phase == IDLE && is_truncating;
       entry = (entry == UNLOADED -> UNLOADED : 0);
#ifdef WITHOUT_LOCATION_UNTIL_SEALED
       location = NONE;
#endif
       current_version = 0;
       is_truncating = false
     }

  /* It seals the oldest slot. */
  :: d_step {
#ifdef WITHOUT_TRUNCATION_BEFORE_SEALING
       phase == IDLE && stored_sealed_lsn < last_lsn;
#else
       phase == IDLE && stored_sealed_lsn < last_lsn - is_truncating;
#endif
       stored_sealed_lsn++;
       if
       :: slot_segment[stored_sealed_lsn] != NONE ->
          append_journal(stored_sealed_lsn, slot_segment[stored_sealed_lsn]);
          segment_state[journal.segment] = DATA
       :: else ->
#ifndef WITHOUT_JOURNALED_TRUNCATION
          append_journal(0, NONE)
#else
          skip
#endif
       fi;
       record_commit()
     }

  /* It chooses a victim, and copies the record if the map names it. */
  :: atomic {
#ifdef WITHOUT_SEALED_VICTIM
       if
       :: select_segment(SLOT)
       :: select_segment(DATA)
       fi;
#else
       select_segment(DATA);
#endif
       if
       :: (phase == IDLE && victim == NONE
#ifndef WITHOUT_LOAD_BEFORE_CLEANING
          && is_loaded
#endif
          ) -> victim = segment
       :: else
       fi;
       segment = 0
     }
  :: atomic {
       select_segment(FREE);
       if
       :: phase == IDLE && victim != NONE && location == victim && copy.segment == NONE ->
          set_entry(copy, contents[victim], segment);
          contents[segment] = contents[victim];
          segment_state[segment] = OUTPUT
       :: else
       fi;
       segment = 0
     }
  /* It commits the move if the map still names the victim, and frees the victim. */
  :: d_step {
       phase == IDLE && victim != NONE && (location != victim || copy.segment != NONE);
#ifdef FORBID_TRUNCATION_DURING_MOVE
       assert(!(copy.segment != NONE && location == NONE));
#endif
       if
       :: (copy.segment != NONE
#ifndef WITHOUT_MOVE_VALIDATION
          && location == victim
#endif
          ) -> append_journal(copy.version, copy.segment); segment_state[copy.segment] = DATA
       :: else
       fi;
       freed_segment = victim;
       end_cleaning();
       record_commit()
     }

  /* It applies a commit to shared memory. */
  :: d_step {
       phase == SET_LOCATION;
#ifdef WITHOUT_SEALED_TRUNCATION_IN_MEMORY
       location = (is_loaded && MAP_SEGMENT != NONE -> MAP_SEGMENT : location);
#else
       location = (is_loaded && has_journal -> journal.segment : location);
#endif
       phase = SET_TAIL
     }
  :: d_step { phase == SET_TAIL; sealed_lsn = stored_sealed_lsn; phase = SET_GENERATION }
  :: d_step {
       phase == SET_GENERATION;
#ifndef WITHOUT_LOCATION_BEFORE_GENERATION
       raise_generation();
#endif
       phase = SET_FREE
     }
  :: d_step {
       phase == SET_FREE;
       if
       :: freed_segment != NONE -> free_segment(freed_segment)
       :: else
       fi;
       freed_segment = NONE;
       is_commit_recorded = false;
       phase = IDLE
     }

  /* It merges the stored leaf with the journal, and later commits it and trims the journal. */
  :: d_step {
       phase == IDLE && has_journal && !is_writing_leaf;
       is_writing_leaf = true;
       set_entry(written_leaf, journal.version, journal.segment)
     }
  :: d_step {
       phase == IDLE && is_writing_leaf;
       set_entry(leaf, written_leaf.version, written_leaf.segment);
       if
#ifndef WITHOUT_COVERED_SEQUENCE
       :: has_later_record
#endif
       :: else -> has_journal = false; set_entry(journal, 0, NONE)
       fi;
       is_read_outdated = is_reading_leaf;
       end_leaf_write()
     }

  /* It loads the leaf. */
  :: d_step {
       phase == IDLE && !is_loaded && !is_reading_leaf;
       is_reading_leaf = true;
       set_entry(read_leaf, leaf.version, leaf.segment)
     }
  :: d_step {
       phase == IDLE && is_reading_leaf;
       if
#ifndef WITHOUT_DIRECTORY_RECHECK
       :: is_read_outdated -> end_leaf_read()
#endif
       :: else ->
          if
#ifndef WITHOUT_JOURNAL_IN_LOAD
          :: has_journal -> set_entry(read_leaf, journal.version, journal.segment)
#endif
          :: else
          fi;
          location = read_leaf.segment;
          phase = LOAD_VERSION
       fi
     }
  :: d_step {
       phase == LOAD_VERSION;
#ifndef WITHOUT_TRUNCATIONS_IN_LOAD
       /* A truncation that is logged during this step is completed after it. */
       for (loop_index : sealed_lsn + 1 .. last_lsn - is_truncating) {
         read_leaf.version = (slot_segment[loop_index] == NONE -> 0 : read_leaf.version)
       }
#endif
#ifdef FORBID_LOAD_AFTER_SEALED_WRITE
       assert(!(entry == sealed_lsn && entry > 1));
#endif
#ifdef WITHOUT_COMPARE_AND_SWAP_IN_LOAD
       entry = read_leaf.version;
#else
       entry = (entry == UNLOADED -> read_leaf.version : entry);
#endif
       end_leaf_read();
       phase = SET_LOADED
     }
  :: d_step { phase == SET_LOADED; is_loaded = true; phase = IDLE }

  /* A kill of the checkpointer. */
  :: d_step {
       kill_checkpointer();
#ifdef WITHOUT_COMMIT_COMPLETION
       is_commit_recorded = false;
       freed_segment = NONE;
#endif
       phase = (is_commit_recorded -> SET_LOCATION : IDLE)
     }
  /* A kill of the server. The start replays the log, and loads no leaf. */
  :: d_step {
       kill_checkpointer();
       restart_miss();
       sealed_lsn = stored_sealed_lsn;
       entry = (last_lsn > sealed_lsn && slot_segment[last_lsn] != NONE -> last_lsn : UNLOADED);
       current_version = (is_truncating -> 0 : current_version);
       is_truncating = false;
       location = NONE;
       is_loaded = false;
       phase = SET_FREE
     }

  /* The miss finds the source, loads its generation, finds the source again, and reads. */
  :: d_step {
#ifdef WITHOUT_UNLOADED_ENTRY
       read_phase == LOAD_ENTRY;
#else
       read_phase == LOAD_ENTRY && entry != UNLOADED;
#endif
       read_version = (entry == UNLOADED -> 0 : entry);
       allowed_versions = 1 << current_version | is_truncating;
       read_phase = (read_version == 0 -> CHECK_ENTRY : LOAD_TAIL)
     }
  :: d_step {
#ifdef WITHOUT_LOAD_BEFORE_MISS
       read_phase == LOAD_TAIL;
#else
       read_phase == LOAD_TAIL && (read_version > sealed_lsn || is_loaded);
#endif
       is_in_log = read_version > sealed_lsn;
       read_phase = LOAD_SOURCE
     }
  :: d_step {
       read_phase == LOAD_SOURCE;
       source = (is_in_log -> slot_segment[read_version] : location);
       is_in_log = false;
       if
       :: source == NONE -> read_contents = GARBAGE; read_phase = CHECK_ENTRY
       :: source != NONE && first_source == NONE -> read_phase = LOAD_GENERATION
       :: source != NONE && first_source == source -> read_phase = READ
       :: else -> restart_miss()
       fi
     }
  :: d_step {
       read_phase == LOAD_GENERATION;
       first_source = source;
#ifdef WITHOUT_SECOND_LOOKUP
       read_phase = READ
#else
       read_phase = LOAD_TAIL
#endif
     }
  :: d_step { read_phase == READ; read_contents = contents[source]; read_phase = CHECK_GENERATION }
  :: d_step {
       read_phase == CHECK_GENERATION;
#ifdef FORBID_MOVE_BACK_DURING_MISS
       assert(!(read_contents == GARBAGE && location == source && entry == read_version));
#endif
       if
       :: (false
#ifndef WITHOUT_GENERATION_CHECK
          || is_generation_changed
#endif
#if defined(WITHOUT_SECOND_LOOKUP) || defined(WITHOUT_GENERATION_CHECK)
          /* The first design, which instead checked the source after the read. */
          || source != (read_version > sealed_lsn -> slot_segment[read_version] : location)
#endif
          ) -> restart_miss()
       :: else -> read_phase = CHECK_ENTRY
       fi
     }
  :: d_step {
       read_phase == CHECK_ENTRY;
       if
#ifndef WITHOUT_VERSION_CHECK
       :: read_version != 0 && entry != read_version
#endif
       :: else ->
          assert(read_contents == read_version);
          assert(allowed_versions & 1 << read_version)
       fi;
       restart_miss()
     }
  od
}
