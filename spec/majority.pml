// A group that commits and elects on a majority; see journal/decisions/majority-commit.md.
//
// A transition is one message with its effect, and can be delayed for ever, which covers pauses and
// partitions. A reply takes effect at once: a later commit or a shorter lease only removes
// behaviours. A compare-and-swap in etcd can apply after its sender has given up or crashed.

#include "majority_common.pml"
#include "majority_parameters.pml"
#include "majority_state.pml"
#include "majority_log.pml"
#include "majority_election.pml"
#include "majority_list.pml"
#include "majority_faults.pml"
#include "majority_progress.pml"

// The steps of `member` that involve `other`.
proctype Link(byte member; byte other) {
end:
  do
  :: d_step { CAN_REPLICATE(member, other) -> replicate_record(member, other) }
  :: d_step {  // A heartbeat overtakes the records. A non-voter's confirmation would not count yet.
       CAN_REPLICATE(member, other) && (VOTERS(member) & ids[other] & ~leases[member]) != 0 ->
       printf("%d confirms the lease of %d\n", other, member);
       follow_primary(member, other);
       check_reads()
     }
  :: d_step {
       HAS_RECORD_BUDGET && GRANTS_VOTE(other, member) &&
       (roles[member] == CANDIDATE && terms[other] < terms[member]) ->
       grant_vote(other, member)
     }
  :: d_step {
       HAS_ELECTION_BUDGET && CAN_STAND(member) && GRANTS_VOTE(other, member) ->
       election_count++;
       highest_term = MAX(terms[member], terms[other]);
       stand_for_election(member, highest_term + 1);
       if
       :: roles[member] == CANDIDATE -> grant_vote(other, member)
       :: else
       fi
     }
#if USES(COPIES)
  :: d_step { NEEDS_COPY(member, other) -> begin_copy(member, other) }
#endif
#if CHANGE_COUNT > 0
  :: d_step {
       HAS_CHANGE_BUDGET && CAN_ADD(member, other) ->
       change_count++;
       propose_change(member, VOTERS(member) | ids[other])
     }
  :: d_step {
       HAS_CHANGE_BUDGET && CAN_REMOVE(member, GET_LISTED_ID(member, other)) ->
       change_count++;
       present_ids = VOTERS(member) & ~GET_LISTED_ID(member, other);
       propose_change(member, present_ids)
     }
#endif
#if USES(TAKEOVERS)
  :: d_step {
       HAS_ELECTION_BUDGET && CAN_TAKE_OVER(member) ->
       election_count++;
       propose_takeover(member, ids[member] | ids[other])
     }
#endif
  od
}

proctype Member(byte member) {
  byte old_log;
end:
  do
  :: d_step {
       HAS_RECORD_BUDGET && write_count < WRITE_COUNT && IS_SERVING(member) && IS_IDLE(member) ->
       write_count++;
       create_record(member);
       append_record(member, record_count)
     }
#if USES(UNSYNCED_TAIL)
  :: d_step { HAS(unsynced_members, member) -> sync_record(member) }
#endif
#if MIN_COPIES == 1 || USES(FORCE)
  :: d_step {
       HAS_ELECTION_BUDGET && CAN_STAND(member) && VOTERS(member) == ids[member] ->
       election_count++;
       stand_for_election(member, terms[member] + 1)
     }
#endif
#if USES(TAKEOVERS) && MIN_COPIES == 1
  :: d_step {
       HAS_ELECTION_BUDGET && CAN_TAKE_OVER(member) ->
       election_count++;
       propose_takeover(member, ids[member])
     }
#endif
#if WRITES_KEY
  :: d_step { CAN_REFRESH_KEY(member) -> pending_keys[member] = LIST_RECORD(member) }
  :: d_step { pending_keys[member] != 0 -> apply_compare_and_swap(member) }
  :: d_step { HAS_KEY_REPLY(member) -> append_proposal(member) }
  :: d_step { !HAS(admitted_members, member) -> try_admission(member, ALL_MEMBERS) }
#endif
#if USES(COMPARISONS)
  :: d_step { HAS_ELECTION_BUDGET -> try_comparison(member, ADDRESSES(VOTERS(member))) }
#if INJECTS(CLONED_HOST | REPLACED_HOST)
  :: d_step {
       HAS_ELECTION_BUDGET && (ADDRESSES(VOTERS(member)) & replaced_hosts) != 0 ->
       try_comparison(member, ADDRESSES(VOTERS(member)) & ~replaced_hosts | BIT(SPARE_HOST))
     }
#endif
#endif
#if USES(FORCE)
  :: d_step { CAN_FORCE(member) -> committed_log = logs[member]; force_promotion(member) }
  :: d_step { CAN_FORCE(member) -> try_force_beside_running_members(member) }
#endif
#if FAULTS != 0
  :: atomic { fault_count < FAULT_COUNT -> inject_fault(member, old_log) }
#endif
  od
}

#if USES(PROGRESS)
proctype ProgressCheck(byte members; byte situation) {
end:
  do
  :: d_step { record_count != 0 -> check_progress(members, situation) }
  od
}
#endif

init {
  byte member, other;
  atomic {
    d_step { found_group() };
    for (member : 0 .. MEMBER_COUNT - 1) {
      run Member(member);
      for (other : 1 .. MEMBER_COUNT - 1) { run Link(member, (member + other) % MEMBER_COUNT) }
    };
#if USES(PROGRESS)
    run ProgressCheck(ALL_MEMBERS, POWER_LOSS);
    for (member : 0 .. MEMBER_COUNT - 1) {
      run ProgressCheck(ALL_MEMBERS & ~BIT(member), POWER_LOSS);
      run ProgressCheck(ALL_MEMBERS & ~BIT(member), ETCD_OUTAGE)
    }
#endif
  }
}
