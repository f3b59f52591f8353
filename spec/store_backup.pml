/*
 * An incremental backup of the store of store-format.md, beside writes, truncations and the
 * cleaner.
 *
 * There is one page. The backup compares the map with its own, reads the segments in physical
 * order, and applies the log from its start. Each increment must equal the page at its end.
 */

#ifndef MAX_LSN
#define MAX_LSN 5
#endif
#define SEGMENT_COUNT 3
#define NONE SEGMENT_COUNT

/* The store. A record's contents are its version. */
byte last_lsn = 1;
byte version = 1;
byte location;

/* The backup, which has version 1. */
byte backup_lsn = 1;
byte backup_version = 1; /* In its map. */
byte backup_contents = 1;
bool is_running, is_missing, is_in_log;
byte next_segment;

inline select_segment() {
  if
  :: location != 0 -> location = 0
  :: location != 1 -> location = 1
  :: location != 2 -> location = 2
  fi
}

active proctype store() {
  do
  :: atomic {
       last_lsn < MAX_LSN;
       last_lsn++; version = last_lsn; select_segment(); is_in_log = is_running
     }
  /* A truncation, and an extension after it. */
  :: d_step { last_lsn < MAX_LSN; last_lsn++; version = 0; location = NONE; is_in_log = is_running }
  :: atomic { location != NONE; select_segment() }

  :: d_step {
       !is_running;
       is_running = true;
       if
#ifdef WITHOUT_DIFFERENCE
       :: version > backup_lsn ->
#else
       :: version != backup_version ->
#endif
          backup_version = version;
          is_missing = version != 0;
          backup_contents = (is_missing -> backup_contents : 0)
       :: else
       fi
     }
  :: d_step {
       is_running && next_segment < SEGMENT_COUNT;
       if
       :: is_missing && location == next_segment && version == backup_version ->
          backup_contents = version; is_missing = false
       :: else
       fi;
       next_segment++
     }
  :: d_step {
       is_running && next_segment == SEGMENT_COUNT;
#ifdef FORBID_MOVE_BEHIND_BACKUP
       assert(!(is_missing && !is_in_log));
#endif
       if
       :: is_in_log -> backup_version = version; backup_contents = version
#ifndef WITHOUT_COMPLETENESS_CHECK
       :: !is_in_log && is_missing -> backup_contents = version /* An ordinary miss. */
#endif
       :: else
       fi;
       assert(backup_contents == version);
       backup_lsn = last_lsn;
       is_running = false; is_missing = false; is_in_log = false; next_segment = 0
     }
  od
}
