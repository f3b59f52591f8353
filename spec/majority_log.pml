// Appending, replication, truncation, copies and commits in majority.pml.

inline become_standby(member) {
  for (record_index : 1 .. record_count) {
    if
    :: roles[member] == PRIMARY && TERM_OF(record_index) == terms[member] ->
       holders[record_index] = 0
    :: else
    fi
  };
  roles[member] = STANDBY;
  votes[member] = 0;
  leases[member] = 0;
  proposals[member] = 0;
  unsynced_members = unsynced_members & ~BIT(member);
  if
  :: !USES(PUBLICATION | COPIES) -> published_logs[member] = list_records[published_logs[member]]
  :: else
  fi
}

// The new record is `record_count`. It is in no log yet.
inline create_record(member) {
  record_count++;
  parents[record_count] = logs[member];
  ancestors[record_count] = ancestors[logs[member]] | BIT(record_count);
  ranks[record_count] = 16 * terms[member] + (ranks[logs[member]] & 15) + 1;
  list_records[record_count] = LIST_RECORD(member)
}

inline create_list_record(member, list) {
  lists[record_count + 1] = list;
  twice_listed_hosts = twice_listed_hosts | (list) & (list) >> 4;
  create_record(member);
  list_records[record_count] = record_count;
  printf("%d proposes list %d as record %d\n", member, lists[record_count], record_count)
}

// Any primary with a lease may answer a read from what it has published.
inline check_reads() {
  FOR_EACH_MEMBER(peer) {
    if
    :: IS_SERVING(peer) ->
       REQUIRE(no_write_is_lost,
               CONTAINS(logs[peer], committed_log) || terms[peer] < TERM_OF(committed_log));
       REQUIRE(no_read_is_stale, CONTAINS(published_logs[peer], committed_log));
#if GOAL != 0
       REPORT_GOAL(AFTER_TRUNCATION, has_goal_event);
       REPORT_GOAL(ELECTED_BY_OLD_DISK, has_goal_event && (holders[logs[peer]] & ~ids[peer]) != 0);
       REPORT_GOAL(WITH_NEW_ID_AS_VOTER,
                   has_lost_data && VOTERS(peer) == ALL_MEMBERS && LIST_RECORD(peer) > 1 &&
                   published_logs[peer] == logs[peer]);
       REPORT_GOAL(AFTER_TAKEOVER, authors[LIST_RECORD(peer)] != 0);
       REPORT_GOAL(AFTER_COMPARISON, has_goal_event && authors[LIST_RECORD(peer)] != 0);
       REPORT_GOAL(AFTER_COMPARISON_WITH_STALE_KEY,
                   has_goal_event && authors[LIST_RECORD(peer)] != 0);
       REPORT_GOAL(WITH_SECOND_VOTER_AFTER_FORCE, forced_record != 0 && COUNT(VOTERS(peer)) > 1);
       REPORT_GOAL(ELECTED_WITH_STALE_KEY, is_key_stale && has_goal_event);
       REPORT_GOAL(BESIDE_COPY, copying_members != 0 && terms[peer] > 1)
#endif
    :: else
    fi
  };
  skip  // A d_step cannot end with a loop.
}

#define COUNTED_HOLDERS(primary, record) (holders[record] & VOTERS(primary))
#define HAS_MIN_COPIES(primary, record) \
  (COUNT(COUNTED_HOLDERS(primary, record)) >= REQUIRED_COPIES(primary))
#define IS_COUNTED(primary, record) \
  (TERM_OF(record) == terms[primary] || HAS_BUG(EARLIER_TERM_COMMITS_BY_COUNT) && record > 1)

// Counts the disk of `holder` for every record of the primary's term up to the end of `log`.
inline confirm_log(primary, holder, log) {
  cursor = log;
  do
  :: IS_COUNTED(primary, cursor) ->
     holders[cursor] = holders[cursor] | ids[holder] |
                       (TERM_OF(cursor) < terms[primary] -> ids[primary] : 0);
     if
     :: (holders[cursor] & ids[primary]) != 0 && IS_MAJORITY(holders[cursor], VOTERS(primary)) &&
        (HAS_MIN_COPIES(primary, cursor) || !HAS_BUG(COMMIT_NEEDS_MIN_COPIES)) ->
        REQUIRE(no_write_is_lost,
                CONTAINS(cursor, committed_log) || CONTAINS(committed_log, cursor));
        printf("record %d is committed\n", cursor);
        counted_records = counted_records | HAS_SNAPSHOTS << cursor;
        committed_log = MAX(committed_log, cursor);
        published_logs[primary] = MAX(published_logs[primary], cursor);
        check_acknowledgement(primary)
     :: else
     fi;
     cursor = parents[cursor]
  :: else -> break
  od;
  check_reads()
}

// Clients get their answers up to the committed record `cursor` only if it has enough copies.
inline check_acknowledgement(primary) {
  if
  :: MIN_COPIES == 3 && fault_count == 0 &&
     (HAS_MIN_COPIES(primary, cursor) ||
      HAS_BUG(LIST_COMMIT_ACKNOWLEDGES_WRITES) && list_records[cursor] == cursor) ->
     copy_count = 0;
     FOR_EACH_MEMBER(peer) {
       copy_count = copy_count + (HAS(ancestors[logs[peer]], cursor) || HAS(copying_members, peer))
     };
     REQUIRE(write_has_min_copies, copy_count >= REQUIRED_COPIES(primary))
  :: else
  fi
}

inline sync_record(primary) {
  unsynced_members = unsynced_members & ~BIT(primary);
  confirm_log(primary, primary, logs[primary])
}

inline append_record(primary, record) {
  printf("%d appends record %d in term %d, with list %d\n", primary, record, terms[primary],
         lists[list_records[record]]);
  for (record_index : 1 .. record_count) {
    FOR_EACH_MEMBER(peer) {
      REQUIRE(position_has_one_content,
              ranks[record_index] != ranks[record] || !HAS(ancestors[logs[peer]], record_index))
    }
  };
  logs[primary] = record;
#if USES(UNSYNCED_TAIL)
  unsynced_members = unsynced_members | BIT(primary)
#else
  sync_record(primary)
#endif
}

inline follow_primary(primary, standby) {
  become_standby(standby);
  terms[standby] = terms[primary];
  if
  :: !HAS(lost_members, standby) -> leases[primary] = leases[primary] | ids[standby]
  :: else
  fi
}

// A member outside the primary's list is sent only committed records.
#define SENT_LOG(primary, standby) \
  ((VOTERS(primary) & ids[standby]) != 0 || HAS_BUG(NON_VOTER_RECEIVES_UNCOMMITTED_RECORDS) \
       -> logs[primary] : published_logs[primary])
#define CAN_REPLICATE(primary, standby) \
  (roles[primary] == PRIMARY && terms[standby] <= terms[primary] && !IS_RESERVED(standby))
#define IS_RESERVED(host) \
  (INJECTS(CLONED_HOST | REPLACED_HOST) && host == SPARE_HOST && replaced_hosts == 0)

inline note_discarded_log(member) {
  IF(HAS_SNAPSHOTS,
     discarded_records[member] = discarded_records[member] | ancestors[logs[member]])
}

inline truncate_log(primary, standby) {
  note_discarded_log(standby);
  do
  :: !CONTAINS(logs[primary], logs[standby]) -> logs[standby] = parents[logs[standby]]
  :: else -> break
  od;
  REQUIRE(published_record_is_kept, CONTAINS(logs[standby], published_logs[standby]));
  NOTE_GOAL_EVENT(AFTER_TRUNCATION);
  if
  :: HAS_BUG(TRUNCATION_ALWAYS_LOWERS_WITNESS) -> witnesses[standby] = 0
  :: else
  fi
}

// One message: the end of a copy, a truncation, the next record, or a heartbeat.
inline replicate_record(primary, standby) {
  follow_primary(primary, standby);
  if
  :: HAS(copying_members, standby) ->
     copying_members = copying_members & ~BIT(standby);
     logs[standby] = published_logs[primary]
  :: else ->
     if
     :: !CONTAINS(logs[primary], logs[standby]) -> truncate_log(primary, standby)
     :: else ->
        cursor = SENT_LOG(primary, standby);
        do
        :: parents[cursor] > logs[standby] -> cursor = parents[cursor]
        :: else -> break
        od;
        logs[standby] = MAX(logs[standby], cursor)
     fi
  fi;
  if
  :: ranks[logs[standby]] >= ranks[witnesses[standby]] -> witnesses[standby] = 0
  :: else
  fi;
  if
  :: logs[standby] == logs[primary] ->
     termless_members = termless_members & ~BIT(standby);
     lost_members = lost_members & ~(reported_members & BIT(standby));
     reported_members = reported_members & ~BIT(standby)
  :: else
  fi;

  printf("%d follows %d, and its log ends at %d\n", standby, primary, logs[standby]);

  // The message carries the committed record from before this confirmation.
  cursor = (HAS_BUG(PUBLISHES_DURABLE_RECORDS) -> logs[standby]
                                                : MIN(published_logs[primary], logs[standby]));
  cursor = (USES(PUBLICATION | COPIES) -> cursor : list_records[cursor]);
  published_logs[standby] = MAX(published_logs[standby], cursor);
  if
  :: !HAS(lost_members, standby) -> confirm_log(primary, standby, logs[standby])
  :: else
  fi;
  if
  :: HAS_OWN_COMMIT(primary) &&
     (!IS_BARRED(standby, logs[primary]) || HAS_BUG(HEARTBEAT_LIFTS_BAR)) ->
     admitted_members = admitted_members | BIT(standby)
  :: else
  fi
}

// The primary may have sealed any committed record, so a member that lacks one may need a copy.
#define NEEDS_COPY(primary, standby) \
  (CAN_REPLICATE(primary, standby) && !HAS(copying_members, standby) && \
   !CONTAINS(logs[standby], published_logs[primary]))

inline begin_copy(primary, standby) {
  printf("%d begins to copy from %d\n", standby, primary);
  follow_primary(primary, standby);
  note_discarded_log(standby);
  copying_members = copying_members | BIT(standby);
  witnesses[standby] = (HAS_BUG(COPY_RESETS_WITNESS) -> 0 : VOUCHED_LOG(standby));
  logs[standby] = 0;
  published_logs[standby] = 0
}
