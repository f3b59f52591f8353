// The faults of majority.pml.

inline crash_member(member) {
  logs[member] = (HAS(unsynced_members, member) -> parents[logs[member]] : logs[member]);
  become_standby(member)
}

// Admission at the earliest moment allows the most behaviours.
inline start_member(member) {
  printf("%d starts with log %d and witness %d\n", member, logs[member], VOUCHED_LOG(member));
  fault_count++;
  admitted_members = admitted_members & ~BIT(member);
  try_admission(member, ALL_MEMBERS)
}

inline restart_member(member) {
  if
  :: HAS_BUG(CRASHED_PRIMARY_RESUMES_TERM) && HAS(unsynced_members, member) ->
     logs[member] = parents[logs[member]];
     unsynced_members = unsynced_members & ~BIT(member)
  :: else -> crash_member(member)
  fi;
  if
  :: HAS_BUG(LOG_MOVE_ERASES_TERMS) -> termless_members = termless_members | BIT(member)
  :: HAS_BUG(OFFLINE_ADOPTION) && HAS_RECORD_BUDGET && logs[member] == committed_log ->
     create_record(member);
     logs[member] = record_count;
     committed_log = record_count
  :: else
  fi;
  start_member(member)
}

inline replace_log(member, log) {
  has_lost_data = true;
  FOR_EACH_MEMBER(peer) { discarded_records[peer] = 0 };
  logs[member] = log;
  // The disk knows of every commit that it could have learned in the term of its log.
  cursor = log;
  do
  :: cursor > 1 && !HAS(counted_records, cursor) -> cursor = parents[cursor]
  :: else -> break
  od;
  published_logs[member] = list_records[cursor];
  counted_records = 0;
  copying_members = copying_members & ~BIT(member)
}

// The witness still has the id, the term and the rank.
inline roll_back_disk(member, log) {
  witnesses[member] = VOUCHED_LOG(member);
  replace_log(member, log);
  if
  :: ranks[log] >= ranks[witnesses[member]] || HAS_BUG(WITNESS_IS_IGNORED) ||
     HAS_BUG(WITNESS_LACKS_LAST_BATCH) && log == parents[witnesses[member]] ->
     witnesses[member] = 0
  :: else
  fi;
  terms[member] = (HAS_BUG(WITNESS_LACKS_TERM) -> TERM_OF(VOUCHED_LOG(member)) : terms[member]);
  start_member(member)
}

#define KEEPS_ID \
  (HAS_BUG(LOST_MEMBER_KEEPS_ID) || HAS_BUG(LOST_MEMBER_RETURNS_AFTER_CATCH_UP) || \
   HAS_BUG(LOST_MEMBER_RETURNS_AFTER_TERM_REPORTS))

inline start_without_witness(member) {
  witnesses[member] = 0;
  if
  :: !KEEPS_ID -> retire_id(member)
  :: HAS_BUG(LOST_MEMBER_KEEPS_ID)
  :: else ->
     lost_members = lost_members | BIT(member);
     reported_members = reported_members | BIT(member);
     FOR_EACH_MEMBER(peer) {
       if
       :: HAS_BUG(LOST_MEMBER_RETURNS_AFTER_TERM_REPORTS) && ids[peer] != ids[member] ->
          terms[member] = MAX(terms[member], terms[peer])
       :: else
       fi
     }
  fi;
  start_member(member)
}

inline start_from_snapshot(member, log) {
  replace_log(member, log);
  terms[member] = TERM_OF(log);
  start_without_witness(member)
}

#define IS_OLD_LOG(member, log) HAS(ancestors[logs[member]] | discarded_records[member], log)
// The only voter, like an instance without a group, cannot notice an old disk without its witness.
#define IS_ONLY_VOTER(member) (ADDRESSES(lists[list_records[VOUCHED_LOG(member)]]) == BIT(member))
// Nobody can notice a forced promotion once both that member's disk and the key are lost.
#define HOLDS_ONLY_TRACE_OF_FORCE(member) \
  (INJECTS(RESTORED_ETCD) && forced_record != 0 && HAS(ADDRESSES(lists[forced_record]), member))
#define CAN_LOSE_ID(member) (!IS_RESERVED(member) && CAN_RETIRE_IDS(BIT(member)))

// Without the key, stopped members find a forced one only among their own voters.
inline test_key_may_be_lost() {
  is_allowed = true;
  for (record_index : 1 .. record_count) {
    is_allowed = is_allowed && (record_index >= forced_record || lists[record_index] == 0 ||
                                (lists[record_index] & lists[forced_record]) != 0)
  };
  is_allowed = is_allowed || HAS_BUG(KEY_IS_LOST_AFTER_FORCING_NON_VOTER)
}

inline restore_key(record) {
  printf("etcd is restored\n");
  fault_count++;
  write_key(record);
  is_key_stale = !HAS_BUG(RESTORE_KEEPS_CLUSTER_TOKEN)
}

inline inject_fault(member, log) {
  if
  :: d_step { INJECTS(RESTART) -> restart_member(member) }
#if INJECTS(FAILED_ELECTION)
  :: d_step { CAN_STAND(member) -> fault_count++; raise_term(member, terms[member] + 1) }
#endif
#if INJECTS(DAMAGED_LAST_BATCH)
  :: d_step {
       !has_lost_data && logs[member] > 1 && !HAS(unsynced_members, member) ->
       crash_member(member);
       log = parents[logs[member]];
       roll_back_disk(member, log)
     }
#endif
#if INJECTS(MISSING_WITNESS)
  :: d_step {
       CAN_LOSE_ID(member) && (witnesses[member] == 0 || !IS_ONLY_VOTER(member)) ->
       crash_member(member);
       start_without_witness(member)
     }
#endif
#if INJECTS(EMPTY_DISK)
  :: d_step {
       !has_lost_data && CAN_LOSE_ID(member) && !HOLDS_ONLY_TRACE_OF_FORCE(member) ->
       crash_member(member);
       start_from_snapshot(member, 0)
     }
#endif
#if INJECTS(OLD_DISK | OLD_DISK_WITHOUT_WITNESS | REPLACED_HOST | CLONED_HOST)
  :: !has_lost_data && CAN_LOSE_ID(member) ->
     select (log : 0 .. record_count);
     if
     :: d_step {
          INJECTS(OLD_DISK) && IS_OLD_LOG(member, log) && !HAS(unsynced_members, member) ->
          crash_member(member);
          roll_back_disk(member, log)
        }
     :: d_step {
          INJECTS(OLD_DISK_WITHOUT_WITNESS) && IS_OLD_LOG(member, log) && !IS_ONLY_VOTER(member) ->
          crash_member(member);
          start_from_snapshot(member, log)
        }
     :: d_step {
          INJECTS(REPLACED_HOST) && log == 0 ||
          INJECTS(CLONED_HOST) && IS_OLD_LOG(member, log) && !IS_ONLY_VOTER(member) ->
          replaced_hosts = BIT(member);
          ids[SPARE_HOST] = (KEEPS_ID -> ids[member] : ids[SPARE_HOST]);
          start_from_snapshot(SPARE_HOST, log)
        }
     :: else
     fi
#endif
#if INJECTS(RESTORED_ETCD)
  :: member == 0 ->
     select (log : 1 .. record_count);
     if
     :: d_step {
          log == 1 || HAS(former_keys, log) ->
          test_key_may_be_lost();
          IF(is_allowed, restore_key(log))
        }
     :: else
     fi
#endif
  :: true
  fi;
  log = 0
}
