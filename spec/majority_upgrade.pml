// The upgrade of a group from release 0.5.0, up to the first election. Member 0 is the old primary.
//
// A log is the number of writes that it has. Any member may be dead or refuse the preflight.

#include "majority_common.pml"

#define VOTERS_ARE_SAVED_CONFIGURATION 1
#define CONVERTS_AFTER_OWN_PREFLIGHT 2
#define PREFLIGHT_SURVIVES_KEY_CHANGE 3
#define OLD_RELEASE_ACCEPTS_NEW_KEY 4

#define BESIDE_DEAD_MEMBER 1

#define MEMBER_COUNT 3
#define MAX_WRITE_COUNT 2
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

// etcd.
byte in_sync_members = 7;
bool is_key_converted;
byte voters;  // Of the converted key.

byte logs[MEMBER_COUNT];
byte saved_members[MEMBER_COUNT] = 7;  // The in-sync members as each last learned them.
byte capable_members;                  // They are alive, and would pass the preflight.
byte converted_members;

// The upgrade has read the key, and these members have passed the preflight since.
byte read_members, passed_members;

byte write_count;
bool has_rolled_back, has_new_primary;

hidden byte no_write_is_lost, upgrade_can_finish, peer, list, vote_count;

#define IS_OLD(member) (!HAS(converted_members, member))
#define OLD_PRIMARY_CHANGES_KEY \
  (IS_OLD(0) && (!is_key_converted || HAS_BUG(OLD_RELEASE_ACCEPTS_NEW_KEY)))

inline set_in_sync_members(members) {
  in_sync_members = members;
  for (peer : 0 .. MEMBER_COUNT - 1) {
    IF(HAS(in_sync_members, peer), saved_members[peer] = in_sync_members)
  };
  IF(!HAS_BUG(PREFLIGHT_SURVIVES_KEY_CHANGE), read_members = 0; passed_members = 0)
}

proctype Member(byte member) {
end:
  do
  :: d_step {
       OLD_PRIMARY_CHANGES_KEY && member != 0 && HAS(in_sync_members, member) ->
       set_in_sync_members(in_sync_members & ~BIT(member))
     }
  :: d_step {
       OLD_PRIMARY_CHANGES_KEY && IS_OLD(member) && !HAS(in_sync_members, member) ->
       logs[member] = logs[0];
       set_in_sync_members(in_sync_members | BIT(member))
     }
  :: d_step {
       HAS(read_members & capable_members, member) -> passed_members = passed_members | BIT(member)
     }
  :: d_step {
       HAS(capable_members, member) &&
       (is_key_converted || HAS_BUG(CONVERTS_AFTER_OWN_PREFLIGHT) && HAS(passed_members, member)) ->
       converted_members = converted_members | BIT(member);
       REQUIRE(upgrade_can_finish,
               ((is_key_converted -> voters : in_sync_members) & ~capable_members) == 0)
     }
  // Release 0.5.0 syncs the witness only every 100 ms while another member is in sync.
  :: d_step {
       !has_rolled_back && !has_new_primary && logs[member] > 0 && COUNT(in_sync_members) > 1 &&
       (member != 0 || !IS_OLD(member)) ->
       has_rolled_back = true;
       logs[member]--
     }
  :: d_step {
       !IS_OLD(member) ->
       list = (HAS_BUG(VOTERS_ARE_SAVED_CONFIGURATION) -> saved_members[member] : voters);
       vote_count = 0;
       for (peer : 0 .. MEMBER_COUNT - 1) {
         IF(HAS(list & converted_members, peer) && logs[peer] <= logs[member], vote_count++)
       };
       if
       :: HAS(list, member) && 2 * vote_count > COUNT(list) ->
          has_new_primary = true;
          REQUIRE(no_write_is_lost, logs[member] == write_count);
          REPORT_GOAL(BESIDE_DEAD_MEMBER, COUNT(capable_members) == 2 && write_count > 0)
       :: else
       fi
     }
  od
}

init {
  atomic {
    select (capable_members : 0 .. 7);
    run Member(0); run Member(1); run Member(2)
  };
end:
  do
  :: d_step {  // The old primary needs every in-sync member, and a converted one refuses it.
       write_count < MAX_WRITE_COUNT && (in_sync_members & converted_members) == 0 ->
       REQUIRE(no_write_is_lost, !has_new_primary);
       write_count++;
       for (peer : 0 .. MEMBER_COUNT - 1) {
         IF(HAS(in_sync_members, peer), logs[peer] = write_count)
       };
       skip
     }
  :: d_step { !is_key_converted -> read_members = in_sync_members; passed_members = 0 }
  :: d_step {
       !is_key_converted && read_members != 0 && passed_members == read_members ->
       is_key_converted = true;
       voters = in_sync_members
     }
  od
}
