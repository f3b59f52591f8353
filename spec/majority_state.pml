// The variables of majority.pml.

#define ALL_MEMBERS (BIT(MEMBER_COUNT) - 1)
#define SPARE_HOST (MEMBER_COUNT - 1)
#define FOR_EACH_MEMBER(index) for (index : 0 .. MEMBER_COUNT - 1)

// A list is a set of voter ids. Bit N is the current id of host N, and bit N + 4 its previous one.
#define RETIRED(set) ((set) << 4)
#define ADDRESSES(list) (((list) | (list) >> 4) & 15)
#define COUNT(set) bit_counts[set]
#define IS_MAJORITY(set, list) (2 * COUNT((set) & (list)) > COUNT(list))
hidden byte bit_counts[256];

// All records form a tree, and a log is the index of its last record. 0 is the empty log.
#define MAX_RECORD (1 + ELECTION_COUNT + WRITE_COUNT + CHANGE_COUNT + 1)  // The last is a force.
#define RECORD_CAPACITY (MAX_RECORD + 3)  // A progress check adds two records.
#define CONTAINS(log, record) ((record) == 0 || HAS(ancestors[log], record))
#define TERM_OF(record) (ranks[record] >> 4)
byte record_count;
byte parents[RECORD_CAPACITY];
short ancestors[RECORD_CAPACITY];    // Includes the record itself.
byte ranks[RECORD_CAPACITY];         // 16 * term + length: what an election compares.
byte list_records[RECORD_CAPACITY];  // The last record up to this one that sets the list.
byte lists[RECORD_CAPACITY];         // Only of such records.
byte authors[RECORD_CAPACITY];       // The id that proposed this list without being a primary.
byte holders[RECORD_CAPACITY];       // The ids that have confirmed it to the primary that wrote it.

// Disks and witnesses. A member votes only when its term rises, so the term implies the vote.
byte ids[MEMBER_COUNT];
byte terms[MEMBER_COUNT];
byte logs[MEMBER_COUNT];
byte published_logs[MEMBER_COUNT];
byte witnesses[MEMBER_COUNT];  // The witness's record while it ranks above the log; otherwise 0.
byte copying_members;

// Memory. A CLAIMANT waits for the compare-and-swap of a takeover or comparison.
#define STANDBY 0
#define CANDIDATE 1
#define CLAIMANT 2
#define PRIMARY 3
byte roles[MEMBER_COUNT];
byte votes[MEMBER_COUNT];
byte leases[MEMBER_COUNT];     // The ids whose confirmations have not expired.
byte proposals[MEMBER_COUNT];  // The list record to append once etcd has accepted it.
byte unsynced_members;         // Their last record is not on their disks yet.
byte admitted_members;         // Since their start, they have learned that no force bars them.

// etcd. A write discards all pending ones, which were based on the previous revision.
byte key_record;
bool is_key_stale;  // The key is missing, or names another cluster id than etcd's replies.
byte pending_keys[MEMBER_COUNT];

// History, for the bounds and the assertions.
byte committed_log;
short discarded_records[MEMBER_COUNT];  // An old disk can bring them back.
short former_keys;
short counted_records;  // They were committed in their own terms.
byte forced_record;
byte replaced_hosts, retired_hosts, twice_listed_hosts;
byte election_count, write_count, change_count, fault_count;
bool has_lost_data;
bool has_goal_event;

// Only planted bugs set these.
byte lost_members;       // They keep their ids, and neither vote nor count.
byte reported_members;   // Lost members that have learned the others' terms.
byte termless_members;   // Their logs rank as empty.

hidden byte no_write_is_lost, no_read_is_stale, position_has_one_content;
hidden byte published_record_is_kept, write_has_min_copies, group_makes_progress;

// Temporaries, which no transition reads before it has written them.
hidden byte cursor, peer, record_index, copy_count, highest_term, is_allowed, present_ids;

#define LIST_RECORD(member) list_records[logs[member]]
#define VOTERS(member) lists[LIST_RECORD(member)]
#define IS_VOTER(member) ((VOTERS(member) & ids[member]) != 0 && !HAS(lost_members, member))
#define IS_COMPLETE(member) (witnesses[member] == 0 && !HAS(copying_members, member))
#define VOUCHED_LOG(member) (witnesses[member] != 0 -> witnesses[member] : logs[member])
#define RANK(member) (HAS(termless_members, member) -> 0 : ranks[VOUCHED_LOG(member)])
#define HAS_OWN_COMMIT(member) \
  (roles[member] == PRIMARY && TERM_OF(published_logs[member]) == terms[member])
#define HAS_LEASE(member) IS_MAJORITY(leases[member] | ids[member], VOTERS(member))
#define IS_SERVING(member) \
  ((HAS_OWN_COMMIT(member) || HAS_BUG(SERVES_BEFORE_OWN_COMMIT) && roles[member] == PRIMARY) && \
   HAS_LEASE(member))
#define IS_IDLE(member) (proposals[member] == 0 && !HAS(unsynced_members, member))
#define REQUIRED_COPIES(member) MIN(MIN_COPIES, COUNT(VOTERS(member)))

// The log or witness of `member` is from before the forced promotion that `record` descends from.
#define IS_BARRED(member, record) \
  (forced_record != 0 && HAS(ancestors[record], forced_record) && \
   TERM_OF(VOUCHED_LOG(member)) < TERM_OF(forced_record))

#define HAS_SNAPSHOTS (INJECTS(OLD_DISK | OLD_DISK_WITHOUT_WITNESS | CLONED_HOST) && !has_lost_data)
#define HAS_RECORD_BUDGET (record_count != 0 && record_count < MAX_RECORD)
#define HAS_ELECTION_BUDGET (HAS_RECORD_BUDGET && election_count < ELECTION_COUNT)
#define HAS_CHANGE_BUDGET (HAS_RECORD_BUDGET && change_count < CHANGE_COUNT)
#define NOTE_GOAL_EVENT(name) has_goal_event = has_goal_event || GOAL == name

// Host 0 serves term 1, whose first record sets the list.
inline found_group() {
  for (cursor : 1 .. 254) { bit_counts[cursor] = bit_counts[cursor >> 1] + (cursor & 1) };
  record_count = 1;
  ancestors[1] = BIT(1);
  ranks[1] = 16 + 1;
  list_records[1] = 1;
  lists[1] = BIT(VOTER_COUNT) - 1;
  holders[1] = lists[1];
  FOR_EACH_MEMBER(peer) {
    ids[peer] = BIT(peer);
    terms[peer] = (peer < VOTER_COUNT);
    logs[peer] = terms[peer];
    published_logs[peer] = terms[peer]
  };
  roles[0] = PRIMARY;
  leases[0] = lists[1] & ~ids[0];
  admitted_members = ALL_MEMBERS;
  key_record = 1;
  committed_log = 1
}
