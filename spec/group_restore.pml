// Who may claim a term when etcd and disks can return to a snapshot, with three members and
// --min-copies 2. group.pml has the leases and the logs; here a write reaches all in-sync members
// at once. No transition is ever forced, which covers pauses and partitions.

#ifndef MAX_CONFIGURATION
#define MAX_CONFIGURATION 3
#endif
#define MEMBER_COUNT 3
#define ALL_MEMBERS 7

#define BIT(member) (1 << (member))
#define HAS(members, member) (((members) & BIT(member)) != 0)
#define COUNT(members) (HAS(members, 0) + HAS(members, 1) + HAS(members, 2))
#define SELECT(condition, argument) \
  (condition(0, argument) | condition(1, argument) << 1 | condition(2, argument) << 2)

// Configurations by their index. A restored key makes them a tree.
byte in_sync_members[MAX_CONFIGURATION + 1];
byte primaries[MAX_CONFIGURATION + 1];
byte ancestors[MAX_CONFIGURATION + 1];  // A set of indexes.
byte configuration_count = 1;
byte key;

// Disks. A version of 0 is an empty one.
byte configurations[MEMBER_COUNT];
byte versions[MEMBER_COUNT] = 1;
byte confirmed = 3;  // From here on, a byte that is no array is a set of members.
byte outdated;       // The host witness has shown an older copy.
byte witnessed = 3;

byte serving = 1;  // It has claimed the term of its configuration in this start.
byte trusted = 3;
byte admitted = 3;     // A change of the key has recorded this start.
byte emptied;          // Or older, since its last write.
byte store_restarted;  // Since a primary last confirmed it.

byte newest_version = 1;
bool has_restored_key;
byte disk_fault_count;
byte claim_count;

#define IN_SYNC(member) in_sync_members[configurations[member]]
#define AGREES(other, member) (configurations[other] == configurations[member])
#define KNOWS_MORE(other, member) HAS(ancestors[configurations[other]], configurations[member])
#define IS_LONGER(other, member) (versions[other] > versions[member])
#define IS_EMPTY(other, member) (versions[other] == 0)

#ifdef WITHOUT_DISK_STATE
#define UNFIT(member) 0
#else
#define UNFIT(member) (IN_SYNC(member) & ~confirmed)
#endif
#define WITNESSES(member) (SELECT(AGREES, member) & ~SELECT(IS_EMPTY, member) & ~UNFIT(member))

#define IS_KEY_NEWEST(member) \
  (!HAS(store_restarted, member) || COUNT(WITNESSES(member) & ~emptied) >= 2)

#ifdef WITHOUT_WITNESS_CHECK
#define ARE_DISKS_CURRENT(member) true
#else
#define ARE_DISKS_CURRENT(member) \
  ((IN_SYNC(member) & trusted) != 0 || (IN_SYNC(member) & ~witnessed) == 0)
#endif
#define NEEDS_ALL(member) \
  (HAS(store_restarted, member) && \
   ((IN_SYNC(member) & ~WITNESSES(member)) != 0 || !ARE_DISKS_CURRENT(member)))
#define REQUIRED(member) (NEEDS_ALL(member) -> ALL_MEMBERS : IN_SYNC(member))

#ifdef WITHOUT_EMPTY_DISK_CHECK
#define UNINFORMED(member) 0
#else
#define UNINFORMED(member) ((SELECT(IS_EMPTY, member) | outdated) & ~IN_SYNC(member))
#endif
#define HAS_COMPARED(member) \
  ((REQUIRED(member) & (SELECT(KNOWS_MORE, member) | UNINFORMED(member))) == 0 && \
   (IN_SYNC(member) & SELECT(IS_LONGER, member)) == 0 && \
   (!HAS(outdated, member) || (IN_SYNC(member) & WITNESSES(member)) != 0))

#ifdef WITHOUT_ADMISSION_CHECK
#define MAY_ADMIT(member) true
#else
#define MAY_ADMIT(member) \
  ((REQUIRED(member) & ~IN_SYNC(member) & ~(WITNESSES(member) & ~emptied)) == 0)
#endif

#define MAY_CHANGE_KEY(member) \
  (configurations[member] == key && configuration_count <= MAX_CONFIGURATION)

// Trust survives a missed change if the key lists the start, which a removal ends.
inline adopt_configuration(member, index) {
  if
  :: !HAS(in_sync_members[index], member) || !HAS(ancestors[index], configurations[member]) ->
     trusted = trusted & ~BIT(member)
  :: else
  fi;
  configurations[member] = index;
  confirmed = confirmed & ~BIT(member) | trusted & BIT(member);
  if
  :: primaries[index] != member -> serving = serving & ~BIT(member)
  :: else
  fi
}

inline change_key(member, members) {
  in_sync_members[configuration_count] = members;
  primaries[configuration_count] = member;
  ancestors[configuration_count] = ancestors[key] | BIT(key);
  key = configuration_count;
  configuration_count++;
  adopt_configuration(member, key)
}

inline restart_member(member) {
  serving = serving & ~BIT(member);
  trusted = trusted & ~BIT(member);
  admitted = admitted & ~BIT(member)
}

// The snapshot is the initial state, in which the first two members are in sync.
inline restore_disk(member) {
  configurations[member] = 0;
  versions[member] = 1;
  store_restarted = store_restarted | has_restored_key << member;  // It has the snapshot's date.
  confirmed = confirmed & ~BIT(member) | 3 & BIT(member)
}

inline exchange_message(member, other) {
  if
  :: d_step { KNOWS_MORE(other, member) -> adopt_configuration(member, configurations[other]) }
  :: d_step {
       HAS(serving, member) && MAY_CHANGE_KEY(member) && !HAS(IN_SYNC(member), other) &&
       AGREES(other, member) ->
       versions[other] = versions[member];
       trusted = trusted & ~BIT(other);
       admitted = admitted | BIT(other);
       change_key(member, IN_SYNC(member) | BIT(other))
     }
  :: d_step {
       HAS(serving, member) && MAY_CHANGE_KEY(member) && HAS(IN_SYNC(member) & ~admitted, other) &&
       AGREES(other, member) && (!HAS(emptied, other) || MAY_ADMIT(member)) ->
       admitted = admitted | BIT(other);
       change_key(member, IN_SYNC(member))
     }
  :: d_step {
       HAS(serving, member) && MAY_CHANGE_KEY(member) && IN_SYNC(member) == ALL_MEMBERS &&
       IS_KEY_NEWEST(member) ->
       change_key(member, IN_SYNC(member) & ~BIT(other))
     }
  fi
}

proctype Member(byte member) {
end:  // The bounds can leave no transition.
  do
  :: exchange_message(member, (member + 1) % MEMBER_COUNT)
  :: exchange_message(member, (member + 2) % MEMBER_COUNT)
  :: d_step { HAS(ancestors[key], configurations[member]) -> adopt_configuration(member, key) }
  // The primary acknowledges a write, and confirms the in-sync members.
  :: d_step {
       HAS(serving, member) && (IN_SYNC(member) & ~(SELECT(AGREES, member) & admitted)) == 0 &&
       newest_version < 3 ->
       assert(versions[member] == newest_version);
#ifdef FORBID_RESTART
       assert(claim_count == 0 || trusted != 0 || store_restarted == 0);
#endif
       newest_version++;
       versions[0] = (HAS(IN_SYNC(member), 0) -> newest_version : versions[0]);
       versions[1] = (HAS(IN_SYNC(member), 1) -> newest_version : versions[1]);
       versions[2] = (HAS(IN_SYNC(member), 2) -> newest_version : versions[2]);
       trusted = trusted | IN_SYNC(member);
       confirmed = confirmed | IN_SYNC(member);
       witnessed = witnessed | IN_SYNC(member);
       outdated = outdated & ~IN_SYNC(member);
       store_restarted = store_restarted & ~IN_SYNC(member);
       emptied = emptied & ~IN_SYNC(member)
     }
  :: d_step {
       !HAS(serving, member) && MAY_CHANGE_KEY(member) && HAS(IN_SYNC(member), member) &&
       versions[member] != 0 && claim_count < 2 &&
       (HAS(trusted, member) && IS_KEY_NEWEST(member) || HAS_COMPARED(member)) ->
       claim_count++;
       serving = serving | BIT(member);
       admitted = admitted | BIT(member);
       change_key(member, IN_SYNC(member))
     }
  :: d_step { HAS(admitted, member) -> restart_member(member) }
  // The data directory returns to the snapshot, or is emptied.
  :: d_step {
       disk_fault_count == 0 && versions[member] > 1 ->
       disk_fault_count++;
       restart_member(member);
       restore_disk(member);
       outdated = outdated | BIT(member);
       emptied = emptied | BIT(member);
       confirmed = confirmed & ~BIT(member)
     }
  :: d_step {
       disk_fault_count == 0 ->
       disk_fault_count++;
       restart_member(member);
       restore_disk(member);
       versions[member] = 0;
       emptied = emptied | BIT(member);
       confirmed = confirmed & ~BIT(member);
       witnessed = witnessed & ~BIT(member)
     }
  od
}

proctype Operator() {
end:
  do
  // A restart of etcd looks the same as a restore of the current key.
  :: d_step { !has_restored_key -> has_restored_key = true; key = 0; store_restarted = ALL_MEMBERS }
  // The hosts that were in sync return to the snapshot with etcd and their witnesses on disk.
  :: d_step {
       !has_restored_key && HAS(trusted, 2) && versions[2] == newest_version ->
       has_restored_key = true;
       key = 0;
       store_restarted = ALL_MEMBERS;
       restart_member(0); restart_member(1); restart_member(2);
       restore_disk(0); restore_disk(1);
       witnessed = witnessed & ~3
     }
  od
}

init {
  atomic {
    in_sync_members[0] = 3;
    run Member(0); run Member(1); run Member(2); run Operator()
  }
}
