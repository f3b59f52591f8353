// The primary-backup protocol of a group of three instances; see journal/decisions/group-protocol.md.
// src/replication/membership implements it.
//
// Each transition is one message with its effect, and can be delayed for ever, which covers pauses
// and partitions in either direction. A compare-and-swap in etcd can apply long after its sender
// has given up or crashed. A log entry is the term in which it was written.

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef LOG_CAPACITY
#define LOG_CAPACITY 1
#endif
#ifndef CRASH_COUNT
#define CRASH_COUNT 1
#endif
#define MIN_COPIES 2
#define MEMBER_COUNT 3

#define BIT(member) (1 << (member))
#define HAS(members, member) (((members) & BIT(member)) != 0)
#define COUNT(members) (HAS(members, 0) + HAS(members, 1) + HAS(members, 2))

// A log is one byte with two bits per entry, the oldest lowest. Terms never fall along a log.
#define LENGTH(log) (((log) > 0) + ((log) > 3) + ((log) > 15))
#define PREFIX(log, length) ((log) & ((1 << (2 * (length))) - 1))
#define STARTS_WITH(log, prefix) (PREFIX(log, LENGTH(prefix)) == (prefix))
#define LAST_TERM(log) ((log) > 15 -> (log) >> 4 : ((log) > 3 -> (log) >> 2 : (log)))
#define RANK(log) (4 * LAST_TERM(log) + LENGTH(log))

// A CANDIDATE is a standby that has stopped granting leases. A member that has started is UNTRUSTED.
mtype = { UNTRUSTED, STANDBY, CANDIDATE, PRIMARY };

// etcd. The configuration number is replaced by discarding all proposals at each change.
byte group_term = 1;
byte in_sync_members = 7;
byte proposed_members[MEMBER_COUNT];  // 0 without a proposal in flight.
byte claimants;                       // Their proposals also claim the next term.
byte winner;                          // Its claim has applied, and it has not seen the reply.
byte awaiting_claimants;              // Those that have not crashed since their claim.

// Disks. One of them can return to a snapshot, which is initially empty.
byte logs[MEMBER_COUNT];
byte terms[MEMBER_COUNT] = 1;
byte snapshot_member;
byte snapshot_log;
byte snapshot_term = 1;
bool has_rolled_back;
byte crash_count;

// Memory. All but `roles` are sets of members.
mtype roles[MEMBER_COUNT] = STANDBY;
byte awaited[MEMBER_COUNT];       // A primary needs their acknowledgements and leases.
byte synchronized[MEMBER_COUNT];  // It has brought them to its log in this term.
byte acknowledged[MEMBER_COUNT];  // They have reported its whole log as durable.
byte leases[MEMBER_COUNT];
byte compared[MEMBER_COUNT];  // Their logs rank no higher than that of this untrusted member.

byte committed_log;  // What clients have seen.

#define COVERS(members, member) ((awaited[member] & ~(members)) == 0)
#define FOLLOWS(other, member) \
  (roles[member] == PRIMARY && roles[other] == STANDBY && terms[other] == terms[member] && \
   HAS(synchronized[member], other))

#ifdef WITHOUT_LEASE
#define HAS_LEASES(member) true
#else
#define HAS_LEASES(member) COVERS(leases[member], member)
#endif

// The assumption about clocks: a grace period outlasts every lease that began before it.
#ifdef WITHOUT_GRACE_PERIOD
#define HAS_WAITED(member) true
#else
#define HAS_WAITED(member) !HAS(leases[0] | leases[1] | leases[2], member)
#endif

#ifdef WITHOUT_LOG_COMPARISON
#define HAS_COMPARED(member) true
#else
#define HAS_COMPARED(member) ((in_sync_members & ~(compared[member] | BIT(member))) == 0)
#endif

#ifdef WITHOUT_GRACE_PERIOD_AT_START
#define MAY_CLAIM_AT_START(member) HAS_COMPARED(member)
#else
#define MAY_CLAIM_AT_START(member) (HAS_COMPARED(member) && HAS_WAITED(member))
#endif

inline reset_memory(member, role) {
  roles[member] = role;
  awaited[member] = 0;
  synchronized[member] = 0;
  acknowledged[member] = 0;
  leases[member] = 0;
  compared[member] = 0;
  awaiting_claimants = awaiting_claimants & ~BIT(member)
}

inline exchange_message(member, other) {
  if
  // The other member rejoins, or a new primary brings it to its log.
  :: d_step {
#ifndef WITHOUT_CLAIM_RESOLUTION
       !HAS(awaiting_claimants, other) &&
#endif
       roles[member] == PRIMARY && terms[other] <= terms[member] && !FOLLOWS(other, member) ->
       reset_memory(other, STANDBY);
#ifdef WITHOUT_CLAIM_RESOLUTION
       awaiting_claimants = awaiting_claimants | ((claimants | winner) & BIT(other));
#endif
       terms[other] = terms[member];
       logs[other] = logs[member];
       synchronized[member] = synchronized[member] | BIT(other)
     }
  :: d_step {
       FOLLOWS(other, member) && logs[other] != logs[member] ->
       logs[other] = PREFIX(logs[member], LENGTH(logs[other]) + 1)
     }
  :: d_step {
       FOLLOWS(other, member) && logs[other] == logs[member] ->
       acknowledged[member] = acknowledged[member] | BIT(other)
     }
  :: d_step { FOLLOWS(other, member) -> leases[member] = leases[member] | BIT(other) }
  // The primary proposes an addition.
  :: d_step {
       roles[member] == PRIMARY && terms[member] == group_term && proposed_members[member] == 0 &&
       !HAS(in_sync_members, other) && HAS(acknowledged[member], other) ->
#ifndef WITHOUT_WAIT_BEFORE_ADDITION
       awaited[member] = awaited[member] | BIT(other);
#endif
       proposed_members[member] = in_sync_members | BIT(other)
     }
  // It proposes a removal.
  :: d_step {
       roles[member] == PRIMARY && terms[member] == group_term && proposed_members[member] == 0 &&
       HAS(in_sync_members, other) && COUNT(in_sync_members) > MIN_COPIES ->
#ifdef WITHOUT_REMOVAL_CONFIRMATION
       awaited[member] = awaited[member] & ~BIT(other);
#endif
       proposed_members[member] = in_sync_members & ~BIT(other)
     }
  :: d_step {
       roles[member] == UNTRUSTED && RANK(logs[other]) <= RANK(logs[member]) ->
       compared[member] = compared[member] | BIT(other)
     }
  fi
}

proctype Member(byte member) {
end:  // The bounds can leave no transition.
  do
  :: exchange_message(member, (member + 1) % MEMBER_COUNT)
  :: exchange_message(member, (member + 2) % MEMBER_COUNT)
  // A client writes.
  :: d_step {
       roles[member] == PRIMARY && LENGTH(logs[member]) < LOG_CAPACITY &&
       COVERS(synchronized[member], member) ->
       logs[member] = logs[member] | terms[member] << (2 * LENGTH(logs[member]));
       acknowledged[member] = 0
     }
  // The primary commits its log and answers a read or a write.
  :: d_step {
       roles[member] == PRIMARY && COVERS(acknowledged[member], member) && HAS_LEASES(member) ->
       assert(STARTS_WITH(logs[member], committed_log));
#ifdef FORBID_FAILOVER
       assert(terms[member] < MAX_TERM || LAST_TERM(committed_log) != 1 || !has_rolled_back);
#endif
       committed_log = logs[member]
     }
  // It reads a configuration that is newer than the one on which its last proposal was based.
  :: d_step {
       roles[member] == PRIMARY && proposed_members[member] == 0 ->
       if
       :: terms[member] == group_term -> awaited[member] = in_sync_members & ~BIT(member)
       :: else -> reset_memory(member, UNTRUSTED); terms[member] = group_term
       fi
     }
  // Its leases end, or it gives them up in a switchover. It may then collect new ones.
  :: d_step { leases[member] != 0 -> leases[member] = 0 }
  :: d_step { roles[member] == STANDBY -> roles[member] = CANDIDATE }
  // A claimant withdraws. Its claim can still apply, and that term has no primary.
  :: d_step {
       HAS(awaiting_claimants, member) -> awaiting_claimants = awaiting_claimants & ~BIT(member)
     }
  :: d_step {
       group_term < MAX_TERM && HAS(in_sync_members, member) && proposed_members[member] == 0 &&
       !HAS(awaiting_claimants, member) &&
       (roles[member] == CANDIDATE && HAS_WAITED(member) ||
        roles[member] == UNTRUSTED && MAY_CLAIM_AT_START(member)) ->
       proposed_members[member] = in_sync_members;
       claimants = claimants | BIT(member);
       winner = winner & ~BIT(member);
       awaiting_claimants = awaiting_claimants | BIT(member)
     }
  // etcd applies the proposal. All others, and all comparisons, were based on the old number.
  :: d_step {
       proposed_members[member] != 0 ->
       in_sync_members = proposed_members[member];
       winner = claimants & BIT(member);
       group_term = group_term + (winner != 0);
       claimants = 0;
       proposed_members[0] = 0; proposed_members[1] = 0; proposed_members[2] = 0;
       compared[0] = 0; compared[1] = 0; compared[2] = 0
     }
  // The claimant learns the outcome.
  :: d_step {
       HAS(awaiting_claimants, member) && !HAS(claimants, member) ->
       if
       :: HAS(winner, member) ->
          reset_memory(member, PRIMARY);
          terms[member] = group_term;
          awaited[member] = in_sync_members & ~BIT(member);
          winner = 0
       :: else -> awaiting_claimants = awaiting_claimants & ~BIT(member)
       fi
     }
  :: d_step {
       !has_rolled_back && crash_count < CRASH_COUNT ->
       snapshot_member = member; snapshot_log = logs[member]; snapshot_term = terms[member]
     }
  // A crash and a start.
  :: atomic {
       crash_count < CRASH_COUNT ->
       crash_count++;
       reset_memory(member, UNTRUSTED);
       if
       :: !has_rolled_back && snapshot_member == member ->
          has_rolled_back = true;
          logs[member] = snapshot_log;
          terms[member] = snapshot_term
       :: true
       fi;
       if
       :: has_rolled_back || crash_count == CRASH_COUNT ->
          snapshot_member = 0; snapshot_log = 0; snapshot_term = 1
       :: else
       fi;
#ifndef WITHOUT_TERM_FROM_ETCD
       terms[member] = group_term
#endif
     }
  od
}

init {
  atomic {
    roles[0] = PRIMARY;
    awaited[0] = 6;
    synchronized[0] = 6;
    run Member(0); run Member(1); run Member(2)
  }
}
