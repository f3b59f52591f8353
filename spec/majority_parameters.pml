// The bounds, features, faults, planted bugs and goals of majority.pml.

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 3  // Hosts; at most 4.
#endif
#ifndef VOTER_COUNT
#define VOTER_COUNT 3  // In the first list. The other hosts have empty directories.
#endif
#ifndef MIN_COPIES
#define MIN_COPIES 2
#endif
#ifndef ELECTION_COUNT
#define ELECTION_COUNT 2  // Includes takeovers and comparisons, but not the first term.
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 1  // The first record of each term counts as a further write.
#endif
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 0  // Additions and removals of one voter.
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 1  // At most one of them loses a member's data.
#endif

// FEATURES is a sum of these.
#define UNSYNCED_TAIL 1  // A primary sends a record before it is on its own disk.
#define PUBLICATION 2    // Standbys track the exact committed record, not only the committed list.
#define COPIES 4
#define TAKEOVERS 8
#define COMPARISONS 16
#define FORCE 32
#define PROGRESS 64
#ifndef FEATURES
#define FEATURES 0
#endif
#define USES(features) (((FEATURES) & (features)) != 0)

// FAULTS is a sum of these.
#define RESTART 1
#define FAILED_ELECTION 2
#define DAMAGED_LAST_BATCH 4
#define OLD_DISK 8
#define MISSING_WITNESS 16
#define OLD_DISK_WITHOUT_WITNESS 32
#define EMPTY_DISK 64
#define REPLACED_HOST 128  // An empty directory takes the address of a host that keeps running.
#define CLONED_HOST 256    // So does a snapshot of that host's directory, without the witness.
#define RESTORED_ETCD 512  // With a new cluster token, or empty.
#ifndef FAULTS
#define FAULTS 0
#endif
#define INJECTS(faults) (((FAULTS) & (faults)) != 0)

#define WRITES_KEY \
  (CHANGE_COUNT > 0 || USES(TAKEOVERS | COMPARISONS | FORCE) || INJECTS(RESTORED_ETCD))

// Values of PLANTED_BUG.
#define VOTE_IGNORES_LOG 1
#define EARLIER_TERM_COMMITS_BY_COUNT 2
#define SERVES_BEFORE_OWN_COMMIT 3
#define NO_GRACE_PERIOD 4
#define PUBLISHES_DURABLE_RECORDS 5
#define CRASHED_PRIMARY_RESUMES_TERM 6
#define WITNESS_IS_IGNORED 7
#define WITNESS_LACKS_LAST_BATCH 8
#define WITNESS_LACKS_TERM 9
#define TRUNCATION_ALWAYS_LOWERS_WITNESS 10
#define COPY_RESETS_WITNESS 11
#define COPIED_MEMBER_ABSTAINS 12
#define LOST_MEMBER_KEEPS_ID 13
#define LOST_MEMBER_RETURNS_AFTER_CATCH_UP 14
#define LOST_MEMBER_RETURNS_AFTER_TERM_REPORTS 15
#define LOG_MOVE_ERASES_TERMS 16
#define OFFLINE_ADOPTION 17
#define CHANGE_BEFORE_OWN_COMMIT 18
#define CHANGE_BEFORE_PREVIOUS_COMMIT 19
#define CHANGE_BYPASSES_KEY 20
#define KEY_WRITE_WITHOUT_LEASE 21
#define COMMIT_NEEDS_MIN_COPIES 22
#define LIST_COMMIT_ACKNOWLEDGES_WRITES 23
#define NON_VOTER_RECEIVES_UNCOMMITTED_RECORDS 24
#define NEWER_LIST_BARS 25
#define ELECTION_NEEDS_ETCD 26
#define TAKEOVER_BY_LIST_OUTSIDE_LOG 27
#define TAKEOVER_OF_UNCOMMITTED_LIST 28
#define TAKEOVER_IGNORES_WITNESS 29
#define TAKEOVER_IS_NOT_REPEATABLE 30
#define COMPARISON_KEEPS_IDS 31
#define COMPARISON_IGNORES_KEY 32
#define PAIR_COMPARES_WITH_STALE_KEY 33
#define STALE_KEY_ADMITS 34
#define START_IGNORES_KEY 35
#define HEARTBEAT_LIFTS_BAR 36
#define FORCE_SKIPS_NO_TERMS 37
#define FORCE_IGNORES_RUNNING_MEMBERS 38
#define COMPARISON_OF_UNCOMMITTED_LIST 39
// These break assumptions of the protocol, not rules.
#define KEY_IS_LOST_AFTER_FORCING_NON_VOTER 40
#define RESTORE_KEEPS_CLUSTER_TOKEN 41

// Values of GOAL. Each is a serving primary in the named situation.
#define AFTER_TRUNCATION 1
#define ELECTED_BY_OLD_DISK 2
#define WITH_NEW_ID_AS_VOTER 3
#define AFTER_TAKEOVER 4
#define AFTER_COMPARISON 5
#define WITH_SECOND_VOTER_AFTER_FORCE 6
#define ELECTED_WITH_STALE_KEY 7
#define BESIDE_COPY 8
#define AFTER_COMPARISON_WITH_STALE_KEY 9
