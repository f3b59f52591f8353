// Leases, grace periods, pre-votes and handovers of three voters, with timers and late messages.
//
// It has no logs. A primary commits in its term with the first confirmation that it receives, and
// from then on a read from any earlier term is stale. Timers count down in real time: the lease on
// the slowest clock (800 ms * 1.25), and the grace period on the fastest (1 s).

#include "majority_common.pml"

#define NO_GRACE_PERIOD_AT_START 1
#define CLOCK_RATES_DIFFER_TOO_MUCH 2
#define LEASE_STARTS_AT_REPLY 3
#define PRIMARY_VOTES_WITH_LEASE 4
#define TRANSFER_KEEPS_LEASE 5
#define SERVES_AGAIN_AFTER_TRANSFER 6
#define TRANSFER_IGNORES_TERM 7
#define WAIVER_OUTLASTS_ITS_TERM 8
#define NO_PRE_VOTE 9

#define AFTER_FAILOVER 1
#define AFTER_HANDOVER_WITHIN_GRACE_PERIOD 2

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
// With -DHEALTHY_MAJORITY=1, members 0 and 1 renew the lease in time, and only member 2 has faults.
#ifndef HEALTHY_MAJORITY
#define HEALTHY_MAJORITY 0
#endif
#define LEASE_TICKS 2
#define GRACE_TICKS (LEASE_TICKS - HAS_BUG(CLOCK_RATES_DIFFER_TOO_MUCH))
#define MEMBER_COUNT 3

mtype = { STANDBY, CANDIDATE, PRIMARY };
mtype roles[MEMBER_COUNT] = STANDBY;
byte terms[MEMBER_COUNT] = 1;
byte grace_ticks[MEMBER_COUNT];
bool has_waiver[MEMBER_COUNT];

// Shared memory, which attached processes read even when the server has been killed.
byte lease_ticks[MEMBER_COUNT];
byte lease_terms[MEMBER_COUNT];

// A primary's latest heartbeat: what is left of a lease that began when it was sent.
byte heartbeat_ticks[MEMBER_COUNT];
bool has_reply[MEMBER_COUNT];

// The latest transfer message. It can arrive at any time, and repeatedly.
byte transfer_term, transfer_source, transfer_target;

byte committed_term = 1;
bool has_waived_grace_period;

hidden byte no_read_is_stale, healthy_primary_stays, peer, is_waived_election;

#define MAY_FAIL(member) (!HEALTHY_MAJORITY || member == 2)
#define IS_UNBOUND(member) \
  (grace_ticks[member] == 0 && (lease_ticks[member] == 0 || HAS_BUG(PRIMARY_VOTES_WITH_LEASE)))

inline become_standby(member) {
  REQUIRE(healthy_primary_stays, !HEALTHY_MAJORITY || member != 0);
  roles[member] = STANDBY;
  has_waiver[member] = false;
  heartbeat_ticks[member] = 0;
  has_reply[member] = false
}

inline withdraw_lease(member) {
  lease_ticks[member] = 0;
  lease_terms[member] = 0
}

inline stand_for_election(member, is_waived) {
  is_waived_election = is_waived;
  become_standby(member);
  roles[member] = CANDIDATE;
  has_waiver[member] = is_waived_election;
  terms[member]++
}

proctype Link(byte member; byte other) {
end:
  do
  :: d_step {  // `other` confirms the heartbeat.
       roles[member] == PRIMARY && terms[other] <= terms[member] ->
       become_standby(other);
       terms[other] = terms[member];
       grace_ticks[other] = GRACE_TICKS;
       has_reply[member] = true
     }
  :: d_step {  // Its reply names a higher term.
       terms[other] > terms[member] && roles[member] != STANDBY ->
       become_standby(member);
       terms[member] = terms[other]
     }
  :: d_step {  // It grants a pre-vote.
       terms[member] < MAX_TERM && IS_UNBOUND(member) &&
       (IS_UNBOUND(other) || HAS_BUG(NO_PRE_VOTE)) ->
       stand_for_election(member, has_waiver[member] && HAS_BUG(WAIVER_OUTLASTS_ITS_TERM))
     }
  :: d_step {  // It grants a vote.
       roles[member] == CANDIDATE && terms[other] < terms[member] &&
       (IS_UNBOUND(other) || has_waiver[member]) ->
       has_waived_grace_period = GOAL != 0 && grace_ticks[other] != 0;
       become_standby(other);
       terms[other] = terms[member];
       become_standby(member);
       roles[member] = PRIMARY
     }
  :: d_step {  // The primary hands over to it.
       MAY_FAIL(member) && roles[member] == PRIMARY ->
       IF(!HAS_BUG(TRANSFER_KEEPS_LEASE), withdraw_lease(member));
       become_standby(member);
       transfer_term = terms[member];
       transfer_source = member;
       transfer_target = other
     }
  od
}

proctype Member(byte member) {
end:
  do
  :: d_step {
       roles[member] == PRIMARY ->
       heartbeat_ticks[member] = LEASE_TICKS;
       has_reply[member] = false
     }
  :: d_step {
       has_reply[member] ->
       has_reply[member] = false;
       committed_term = MAX(committed_term, terms[member]);
       lease_ticks[member] = MAX(lease_ticks[member], heartbeat_ticks[member]);
       IF(HAS_BUG(LEASE_STARTS_AT_REPLY), lease_ticks[member] = LEASE_TICKS);
       lease_terms[member] = (lease_ticks[member] != 0 -> terms[member] : 0);
       for (peer : 0 .. MEMBER_COUNT - 1) {
         REQUIRE(no_read_is_stale, lease_ticks[peer] == 0 || lease_terms[peer] == committed_term)
       };
       REPORT_GOAL(AFTER_FAILOVER, terms[member] > transfer_term + 1);
       REPORT_GOAL(AFTER_HANDOVER_WITHIN_GRACE_PERIOD, has_waived_grace_period)
     }
  :: d_step {
       transfer_term != 0 && transfer_target == member && terms[member] < MAX_TERM &&
       (transfer_term == terms[member] || HAS_BUG(TRANSFER_IGNORES_TERM)) ->
       stand_for_election(member, true)
     }
  :: d_step {  // After a timeout, or after a `pagepool restart` that forgets the handover.
       HAS_BUG(SERVES_AGAIN_AFTER_TRANSFER) && transfer_source == member &&
       transfer_term == terms[member] ->
       roles[member] = PRIMARY
     }
  :: d_step {  // The server is killed, and starts again.
       MAY_FAIL(member) ->
       become_standby(member);
       grace_ticks[member] = (HAS_BUG(NO_GRACE_PERIOD_AT_START) -> 0 : GRACE_TICKS)
     }
  od
}

#define COUNT_DOWN(ticks) ticks = ticks - (ticks > 0)

init {
  byte member;
  atomic {
    roles[0] = PRIMARY;
    lease_ticks[0] = LEASE_TICKS;
    lease_terms[0] = 1;
    grace_ticks[1] = GRACE_TICKS;
    for (member : 0 .. MEMBER_COUNT - 1) {
      run Member(member);
      run Link(member, (member + 1) % MEMBER_COUNT);
      run Link(member, (member + 2) % MEMBER_COUNT)
    }
  };
end:
  do
  :: d_step {
       !HEALTHY_MAJORITY || lease_ticks[0] > 1 && grace_ticks[1] > 1 ->
       for (peer : 0 .. MEMBER_COUNT - 1) {
         COUNT_DOWN(grace_ticks[peer]);
         COUNT_DOWN(heartbeat_ticks[peer]);
         COUNT_DOWN(lease_ticks[peer]);
         IF(lease_ticks[peer] == 0, lease_terms[peer] = 0)
       };
       skip
     }
  od
}
