// Admission after a start, votes and forced promotions in majority.pml.

#define IS_ADMITTED(member) HAS(admitted_members, member)

// A started member reads the key. If that is stale, it asks every address of its list instead.
inline try_admission(member, reachable_members) {
  if
  :: HAS_BUG(START_IGNORES_KEY) -> is_allowed = true
  :: else ->
     is_allowed = !IS_BARRED(member, key_record) &&
                  !(HAS_BUG(NEWER_LIST_BARS) && ranks[key_record] > RANK(member));
     FOR_EACH_MEMBER(peer) {
       if
       :: is_key_stale && !HAS_BUG(STALE_KEY_ADMITS) &&
          HAS(ADDRESSES(lists[list_records[VOUCHED_LOG(member)]]), peer) ->
          is_allowed = is_allowed && HAS(reachable_members, peer) &&
                       !IS_BARRED(member, VOUCHED_LOG(peer))
       :: else
       fi
     }
  fi;
  admitted_members = admitted_members | is_allowed << member
}

// The assumption about clocks, which majority_lease.pml checks: when a member's grace period ends,
// every confirmation that it has given has expired.
inline wait_grace_period(member) {
  FOR_EACH_MEMBER(peer) {
    if
    :: !HAS_BUG(NO_GRACE_PERIOD) ->
       leases[peer] = leases[peer] & ~(ids[member] | RETIRED(ids[member]))
    :: else
    fi
  }
}

inline raise_term(member, term) {
  become_standby(member);
  wait_grace_period(member);
  terms[member] = term
}

#define CAN_STAND(member) (IS_VOTER(member) && IS_COMPLETE(member) && IS_ADMITTED(member))

// The candidate's list decides who is asked. The voter's own list does not matter.
#define GRANTS_VOTE(voter, candidate) \
  ((VOTERS(candidate) & ids[voter] & ~ids[candidate]) != 0 && IS_ADMITTED(voter) && \
   !HAS(lost_members, voter) && (RANK(voter) <= RANK(candidate) || HAS_BUG(VOTE_IGNORES_LOG)) && \
   !(HAS_BUG(COPIED_MEMBER_ABSTAINS) && HAS(copying_members, voter)))

inline count_vote(candidate, voter) {
  printf("%d votes for %d in term %d\n", voter, candidate, terms[candidate]);
  votes[candidate] = votes[candidate] | ids[voter];
  if
  :: IS_MAJORITY(votes[candidate], VOTERS(candidate)) ->
     roles[candidate] = PRIMARY;
     votes[candidate] = 0;
     has_goal_event = has_goal_event || GOAL == ELECTED_BY_OLD_DISK && !IS_COMPLETE(voter) ||
                      GOAL == ELECTED_WITH_STALE_KEY && is_key_stale;
     create_record(candidate);
     append_record(candidate, record_count)
  :: else
  fi
}

inline stand_for_election(member, term) {
  raise_term(member, term);
  roles[member] = CANDIDATE;
  count_vote(member, member)
}

inline grant_vote(voter, candidate) {
  raise_term(voter, terms[candidate]);
  count_vote(candidate, voter)
}

// It stands for a term that is derived from the date, and so exceeds every earlier one.
#define FORCED_TERM 7
#define CAN_FORCE(member) \
  (HAS_RECORD_BUDGET && forced_record == 0 && logs[member] != 0 && !HAS(copying_members, member))

// Every other member has been stopped, or has answered and now knows the forced term.
inline force_promotion(member) {
  printf("%d is forced\n", member);
  FOR_EACH_MEMBER(peer) {
    become_standby(peer);
    published_logs[peer] = 0  // They discard what only they have.
  };
  counted_records = 0;
  admitted_members = BIT(member);
  terms[member] = (HAS_BUG(FORCE_SKIPS_NO_TERMS) -> terms[member] + 1 : FORCED_TERM);
  witnesses[member] = 0;
  create_list_record(member, ids[member]);
  forced_record = record_count;
  write_key(record_count);
  roles[member] = PRIMARY;
  append_record(member, record_count)
}

// All members answer, so the command reports no loss.
inline try_force_beside_running_members(member) {
  is_allowed = IS_COMPLETE(member) && !has_lost_data;
  FOR_EACH_MEMBER(peer) {
    is_allowed = is_allowed &&
                 (RANK(peer) <= RANK(member) || HAS_BUG(FORCE_IGNORES_RUNNING_MEMBERS))
  };
  if
  :: is_allowed -> force_promotion(member)
  :: else
  fi
}
