// Progress in majority.pml. From every reachable state the faults end, some members stay alive, and
// they run the protocol's own steps in a fixed order. If the design promises service to these
// members, a record of a new term must then get all its copies.

#define POWER_LOSS 0   // The live members restart, and etcd runs.
#define ETCD_OUTAGE 1  // They keep running, and etcd does not answer.

hidden byte live_members, healthy_members, has_etcd, is_promised, leader, actor, partner, round;
hidden byte has_leader, message_count, attempt;

#define IS_LIVE(member) HAS(live_members, member)
#define FOR_EACH_LIVE_MEMBER(index, statements) \
  FOR_EACH_MEMBER(index) { if :: IS_LIVE(index) -> statements :: else fi }

inline decide_promise() {
  healthy_members = 0;
  FOR_EACH_LIVE_MEMBER(actor,
    IF(witnesses[actor] == 0 || HAS(copying_members, actor) && !has_lost_data,
       healthy_members = healthy_members | BIT(actor)));

  // A healthy majority of the committed list, and of every later list that a live member has.
  is_promised = IS_MAJORITY(healthy_members, lists[list_records[committed_log]]) &&
                (!is_key_stale && has_etcd || live_members == ALL_MEMBERS && has_etcd ||
                 (live_members & ~admitted_members) == 0 && !has_etcd);
  FOR_EACH_LIVE_MEMBER(actor,
    IF(CONTAINS(logs[actor], committed_log) && IS_VOTER(actor),
       is_promised = is_promised && IS_MAJORITY(healthy_members, VOTERS(actor))));

  // The survivor of the first pair, unless a dead member has written the key.
  IF(USES(TAKEOVERS) && VOTER_COUNT == 2 && has_etcd && !is_key_stale &&
     list_records[committed_log] == 1 && (healthy_members & lists[1]) != 0 &&
     (key_record == 1 && !has_lost_data || (authors[key_record] & healthy_members) != 0),
     is_promised = true);

  // All members, with any number of witnesses missing, unless a change of the list was interrupted.
  IF(USES(COMPARISONS) && has_etcd && live_members == ALL_MEMBERS && change_count == 0 &&
     (key_record == list_records[committed_log] || authors[key_record] != 0) &&
     (!has_lost_data || key_record == 1) && !is_key_stale,
     is_promised = true);

  // Without etcd, no spare host can become a voter.
  is_promised = is_promised && COUNT(live_members) >= MIN_COPIES &&
                (has_etcd || MIN_COPIES < 3)
}

inline complete_proposal(member) {
  IF(proposals[member] != 0, apply_compare_and_swap(member); append_proposal(member))
}

inline elect_leader() {
  has_leader = false;
  // A pre-vote that a majority grants, and then the election.
  FOR_EACH_LIVE_MEMBER(actor,
    present_ids = ids[actor];
    round = terms[actor];
    FOR_EACH_LIVE_MEMBER(partner,
      round = MAX(round, terms[partner]);
      IF(GRANTS_VOTE(partner, actor), present_ids = present_ids | ids[partner]));
    IF(!has_leader && CAN_STAND(actor) && IS_MAJORITY(present_ids, VOTERS(actor)) &&
       (has_etcd || !HAS_BUG(ELECTION_NEEDS_ETCD)),
       stand_for_election(actor, round + 1);
       FOR_EACH_LIVE_MEMBER(partner,
         IF(roles[actor] == CANDIDATE && GRANTS_VOTE(partner, actor), grant_vote(partner, actor)));
       has_leader = true;
       leader = actor));
#if USES(TAKEOVERS | COMPARISONS)
  FOR_EACH_LIVE_MEMBER(actor,
    IF(!has_leader && has_etcd,
       if
       :: USES(TAKEOVERS) && CAN_TAKE_OVER(actor) ->
          present_ids = ids[actor];
          FOR_EACH_LIVE_MEMBER(partner,
            IF(COUNT(present_ids) < MIN_COPIES, present_ids = present_ids | ids[partner]);
            terms[actor] = MAX(terms[actor], terms[partner]));
          propose_takeover(actor, present_ids)
       :: else ->
          IF(USES(COMPARISONS) && (ADDRESSES(VOTERS(actor)) & ~live_members) == 0,
             try_comparison(actor, ADDRESSES(VOTERS(actor))))
       fi;
       complete_proposal(actor);
       has_leader = roles[actor] == PRIMARY;
       leader = actor))
#endif
}

// The passes commit the term's first record, send it to a spare host, and commit that as a voter.
inline replicate_until_acknowledged() {
  for (attempt : 1 .. 3) {
    IF(HAS(unsynced_members, leader), sync_record(leader));
    FOR_EACH_LIVE_MEMBER(partner,
      for (message_count : 0 .. record_count + 1) {
        IF(partner != leader && CAN_REPLICATE(leader, partner), replicate_record(leader, partner))
      });
#if MIN_COPIES == 3
    FOR_EACH_LIVE_MEMBER(partner,
      IF(!HAS_MIN_COPIES(leader, logs[leader]) && CAN_ADD(leader, partner),
         propose_change(leader, VOTERS(leader) | ids[partner]);
         complete_proposal(leader)))
#else
    break
#endif
  }
}

// All checks end in one state, which has no transitions.
inline clear_state() {
  for (cursor : 0 .. RECORD_CAPACITY - 1) {
    parents[cursor] = 0; ancestors[cursor] = 0; ranks[cursor] = 0; list_records[cursor] = 0;
    lists[cursor] = 0; authors[cursor] = 0; holders[cursor] = 0
  };
  FOR_EACH_MEMBER(peer) {
    terms[peer] = 0; logs[peer] = 0; published_logs[peer] = 0; witnesses[peer] = 0; roles[peer] = 0;
    votes[peer] = 0; leases[peer] = 0; proposals[peer] = 0; pending_keys[peer] = 0;
    discarded_records[peer] = 0
  };
  record_count = 0; copying_members = 0; unsynced_members = 0;
  admitted_members = ALL_MEMBERS; key_record = 0; is_key_stale = false; committed_log = 0;
  former_keys = 0; counted_records = 0; forced_record = 0; has_lost_data = false;
  replaced_hosts = 0; retired_hosts = 0; twice_listed_hosts = 0;
  election_count = 0; write_count = 0; change_count = 0; fault_count = FAULT_COUNT
}

inline check_progress(members, situation) {
  printf("the faults end; live members %d, situation %d\n", members, situation);
  live_members = members;
  has_etcd = (situation == POWER_LOSS);
  FOR_EACH_MEMBER(actor) {
    pending_keys[actor] = 0;
    if
    :: has_etcd || !IS_LIVE(actor) -> crash_member(actor)
    :: else -> become_standby(actor)
    fi
  };
  decide_promise();
  if
  :: is_promised ->
     IF(has_etcd,
        admitted_members = 0;
        FOR_EACH_LIVE_MEMBER(actor, try_admission(actor, live_members)));
     elect_leader();
     REQUIRE(group_makes_progress, has_leader);
     IF(has_leader, replicate_until_acknowledged());
     REQUIRE(group_makes_progress,
             IS_SERVING(leader) && published_logs[leader] == logs[leader] &&
             HAS_MIN_COPIES(leader, logs[leader]))
  :: else
  fi;
  clear_state()
}
