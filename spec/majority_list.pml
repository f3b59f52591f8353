// Changes of the list in majority.pml: by the primary, by the survivor of a pair, and after a
// comparison of all logs. Each writes the key first, and then appends the list.

#define KNOWS_LIST_IS_COMMITTED(member) HAS(ancestors[published_logs[member]], LIST_RECORD(member))

// The primary has read the key's revision before it tests this.
#define CAN_WRITE_KEY(primary) \
  (roles[primary] == PRIMARY && IS_IDLE(primary) && \
   (HAS_OWN_COMMIT(primary) || HAS_BUG(CHANGE_BEFORE_OWN_COMMIT)) && \
   (KNOWS_LIST_IS_COMMITTED(primary) || HAS_BUG(CHANGE_BEFORE_PREVIOUS_COMMIT)) && \
   (HAS_LEASE(primary) || HAS_BUG(KEY_WRITE_WITHOUT_LEASE)))
#define CAN_REFRESH_KEY(primary) \
  ((key_record != LIST_RECORD(primary) || is_key_stale) && pending_keys[primary] == 0 && \
   CAN_WRITE_KEY(primary))
#define CAN_ADD(primary, member) \
  (CAN_WRITE_KEY(primary) && (VOTERS(primary) & ids[member]) == 0 && COUNT(VOTERS(primary)) < 4 && \
   ((holders[published_logs[primary]] & ids[member]) != 0 || HAS_BUG(CHANGE_BEFORE_OWN_COMMIT)))
#define CAN_REMOVE(primary, id) \
  (CAN_WRITE_KEY(primary) && (VOTERS(primary) & (id)) != 0 && COUNT(VOTERS(primary)) > MIN_COPIES)
#define GET_LISTED_ID(primary, host) \
  (HAS(VOTERS(primary), host + 4) -> RETIRED(BIT(host)) : BIT(host))

inline propose_change(member, list) {
  create_list_record(member, list);
  proposals[member] = record_count;
  pending_keys[member] = (HAS_BUG(CHANGE_BYPASSES_KEY) -> 0 : record_count)
}

// Every pending compare-and-swap fails.
inline write_key(record) {
  printf("the key names record %d\n", record);
  former_keys = former_keys | INJECTS(RESTORED_ETCD) << key_record;
  FOR_EACH_MEMBER(peer) {
    if
    :: pending_keys[peer] != 0 ->
       pending_keys[peer] = 0;
       proposals[peer] = 0;
       roles[peer] = (roles[peer] == CLAIMANT -> STANDBY : roles[peer])
    :: else
    fi
  };
  key_record = record;
  is_key_stale = false
}

inline apply_compare_and_swap(member) {
  cursor = pending_keys[member];
  pending_keys[member] = 0;
  write_key(cursor)
}

#define HAS_KEY_REPLY(member) (proposals[member] != 0 && pending_keys[member] == 0)

inline append_proposal(member) {
  roles[member] = PRIMARY;
  append_record(member, proposals[member]);
  proposals[member] = 0
}

// The key is this member's own claim, whether or not it has appended that list since.
#define OWNS_KEY(member) \
  (authors[key_record] == ids[member] && !HAS_BUG(TAKEOVER_IS_NOT_REPEATABLE) && \
   (key_record == LIST_RECORD(member) || list_records[parents[key_record]] == LIST_RECORD(member)))
#define KEY_NAMES_COMMITTED_LIST(member) \
  (key_record == LIST_RECORD(member) && \
   (KNOWS_LIST_IS_COMMITTED(member) || HAS_BUG(TAKEOVER_OF_UNCOMMITTED_LIST)))
#define CAN_TAKE_OVER(member) \
  (!is_key_stale && (IS_COMPLETE(member) || HAS_BUG(TAKEOVER_IGNORES_WITNESS)) && \
   (IS_VOTER(member) && COUNT(VOTERS(member)) == 2 && \
    (KEY_NAMES_COMMITTED_LIST(member) || OWNS_KEY(member)) || \
    HAS_BUG(TAKEOVER_BY_LIST_OUTSIDE_LOG) && COUNT(lists[key_record]) == 2 && \
    (lists[key_record] & ids[member]) != 0))

inline propose_claim(member, list) {
  roles[member] = CLAIMANT;
  admitted_members = admitted_members | BIT(member);
  create_list_record(member, list);
  authors[record_count] = ids[member];
  proposals[member] = record_count;
  pending_keys[member] = record_count
}

inline propose_takeover(member, list) {
  raise_term(member, terms[member] + 1);
  propose_claim(member, list)
}

// A host has one bit for all its previous ids. So no list may name two of them, and only the first
// keeps its confirmations and votes.
#define CAN_RETIRE_IDS(members) (((members) & twice_listed_hosts) == 0)
#define RETIRE_ID(set, member, keeps_bit) \
  set = set & ~BIT(member) | (keeps_bit -> RETIRED(set & BIT(member)) : 0)

// The member takes a new id. Every mention of the old one stays, but nobody answers to it.
inline retire_id(member) {
  printf("%d takes a new id\n", member);
  for (record_index : 1 .. record_count) {
    RETIRE_ID(lists[record_index], member, true);
    RETIRE_ID(holders[record_index], member, !HAS(retired_hosts, member));
    RETIRE_ID(authors[record_index], member, false)
  };
  FOR_EACH_MEMBER(cursor) {
    RETIRE_ID(votes[cursor], member, !HAS(retired_hosts, member));
    RETIRE_ID(leases[cursor], member, !HAS(retired_hosts, member))
  };
  retired_hosts = retired_hosts | BIT(member)
}

hidden byte responder, compared_list, compared_members, comparison_term, is_list_committed;

// One directory answers for each address of the list, and their ids are no majority of it.
inline try_comparison(member, responders) {
  compared_members = responders;
  compared_list = VOTERS(member);
  comparison_term = 0;
  is_list_committed = HAS_BUG(COMPARISON_OF_UNCOMMITTED_LIST);
  is_allowed = HAS(compared_members, member) && IS_COMPLETE(member) &&
               CAN_RETIRE_IDS(compared_members) && !IS_MAJORITY(compared_members, compared_list);
  FOR_EACH_MEMBER(responder) {
    if
    :: HAS(compared_members, responder) ->
       comparison_term = MAX(comparison_term, terms[responder] + 1);
       is_allowed = is_allowed && RANK(responder) <= RANK(member);
       is_list_committed =
           is_list_committed || HAS(ancestors[published_logs[responder]], LIST_RECORD(member))
    :: else
    fi
  };
  // Of three or more voters, two have any later committed list, so they do not need the key.
  if
  :: is_key_stale ->
     is_allowed = is_allowed && is_list_committed &&
                  (COUNT(ADDRESSES(compared_list)) >= 3 || HAS_BUG(PAIR_COMPARES_WITH_STALE_KEY))
  :: else ->
     is_allowed = is_allowed &&
                  (OWNS_KEY(member) || is_list_committed &&
                       (key_record == LIST_RECORD(member) || HAS_BUG(COMPARISON_IGNORES_KEY)))
  fi;
  if
  :: is_allowed ->
     election_count++;
     NOTE_GOAL_EVENT(AFTER_COMPARISON);
     IF(is_key_stale, NOTE_GOAL_EVENT(AFTER_COMPARISON_WITH_STALE_KEY));
     FOR_EACH_MEMBER(responder) {
       if
       :: HAS(compared_members, responder) ->
          raise_term(responder, comparison_term);
          if
          :: HAS(compared_list, responder) && !HAS_BUG(COMPARISON_KEEPS_IDS) -> retire_id(responder)
          :: else
          fi
       :: else
       fi
     };
     propose_claim(member, compared_members)
  :: else
  fi
}
