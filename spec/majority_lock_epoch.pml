// Lock epochs in a group: a process on host 0 holds a local lock and a cache across failovers.
//
// From majority.pml it takes that a primary serves only after its term's first record has
// committed, and that each later primary has that record.

#include "majority_common.pml"

#define EPOCH_SURVIVES_FAILBACK 1
#define EPOCH_IS_CHECKED_AT_SUBMISSION 2
#define EPOCH_IS_STORED_AFTER_RECORD 3
#define EACH_TERM_IS_AN_EPOCH 4

#define WITH_LOCK_FROM_EARLIER_TERM 1

#define MAX_TERM 6

// The first record of each term names its primary and its lock epoch.
byte primaries[MAX_TERM + 1];
byte epochs[MAX_TERM + 1] = 1;
byte newest_term = 1, committed_term = 1;
byte stored_epoch = 1;  // A file of host 0, for one planted bug.

byte lock_epoch, lock_term;  // 0 without a lock.
bool has_submitted_write;
bool is_cache_stale, has_other_primary;  // Since the lock was taken.

hidden byte locked_cache_is_current, restart_keeps_epoch;

#define IS_SERVING(member) (committed_term == newest_term && primaries[newest_term] == member)
#define HAS_LOCK_EPOCH (lock_epoch == epochs[newest_term])

// `last_term` is the term of the last record in the winner's log.
inline start_term(member, last_term) {
  primaries[newest_term + 1] = member;
  if
  :: HAS_BUG(EPOCH_SURVIVES_FAILBACK) -> epochs[newest_term + 1] = 1
  :: else ->
     epochs[newest_term + 1] =
         (primaries[last_term] != member || HAS_BUG(EACH_TERM_IS_AN_EPOCH) -> newest_term + 1 :
          (HAS_BUG(EPOCH_IS_STORED_AFTER_RECORD) && member == 0 -> stored_epoch
                                                               : epochs[last_term]))
  fi;
  newest_term++;
  has_other_primary = has_other_primary || member != 0
}

init {
  byte member, last_term;
end:
  do
  :: atomic {
       newest_term < MAX_TERM ->
       select (member : 0 .. 1);
       select (last_term : committed_term .. newest_term);
       start_term(member, last_term);
       member = 0;
       last_term = 0
     }
  :: committed_term = newest_term
  :: d_step { IS_SERVING(0) -> stored_epoch = epochs[newest_term] }
  :: d_step { IS_SERVING(1) -> is_cache_stale = true }
  :: d_step {
       IS_SERVING(0) && !has_submitted_write ->
       lock_epoch = epochs[newest_term];
       lock_term = newest_term;
       is_cache_stale = false;
       has_other_primary = false
     }
  :: d_step { IS_SERVING(0) && HAS_LOCK_EPOCH -> has_submitted_write = true }
  :: d_step {  // The wal_writer takes the write, or refuses it.
       IS_SERVING(0) && has_submitted_write ->
       has_submitted_write = false;
       if
       :: HAS_LOCK_EPOCH || HAS_BUG(EPOCH_IS_CHECKED_AT_SUBMISSION) ->
          REQUIRE(locked_cache_is_current, !is_cache_stale);
          REPORT_GOAL(WITH_LOCK_FROM_EARLIER_TERM, lock_term < newest_term)
       :: else ->
          REQUIRE(restart_keeps_epoch, has_other_primary)
       fi
     }
  od
}
