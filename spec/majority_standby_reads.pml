// What is read from a standby: the repair of the primary's page, and a backup.
//
// The log has only versions of one page. From the other models it takes that committed records are
// never lost, and that a primary with a lease knows all of them.

#include "majority_common.pml"

#define REPAIR_SOURCE_DOES_NOT_WAIT 1
#define REPAIR_IGNORES_LATER_WRITES 2
#define REPAIR_IGNORES_UNCOMMITTED_WRITES 3
#define BACKUP_USES_EARLIER_HEARTBEAT 4
#define BACKUP_ASKS_PRIMARY_WITHOUT_LEASE 5
#define BACKUP_DOES_NOT_WAIT 6

#define AFTER_REPAIR 1
#define AFTER_BACKUP 2

#define MAX_LSN 5

byte contents[MAX_LSN + 1];  // A client's write has its LSN as its content.
byte last_lsn, committed_lsn;
byte applied_lsn;                  // Of the standby.
byte heartbeat_lsn;                // The committed LSN in the last heartbeat that it has received.
byte deposed_lsn;                  // What a deposed primary knows to be committed.

mtype = { IDLE, REQUESTED, ANSWERED };
mtype repair_phase = IDLE, backup_phase = IDLE;
byte repair_lsn, repair_content;
byte backup_start_lsn, backup_proof_lsn;

hidden byte repair_keeps_content, backup_is_current;

inline end_repair() {
  repair_phase = IDLE;
  repair_lsn = 0;
  repair_content = 0
}

inline prove_backup(lsn) {
  backup_proof_lsn = lsn;
  backup_phase = ANSWERED
}

init {
end:
  do
  :: d_step { last_lsn < MAX_LSN -> last_lsn++; contents[last_lsn] = last_lsn }
  :: d_step { committed_lsn < last_lsn -> committed_lsn++ }
  :: d_step { applied_lsn < heartbeat_lsn -> applied_lsn++ }
  :: heartbeat_lsn = committed_lsn
  :: deposed_lsn = committed_lsn

  // The primary has lost the page and its version, so only the request's LSN dates the answer.
  :: d_step { repair_phase == IDLE -> repair_lsn = committed_lsn; repair_phase = REQUESTED }
  :: d_step {
       repair_phase == REQUESTED &&
       (applied_lsn >= repair_lsn || HAS_BUG(REPAIR_SOURCE_DOES_NOT_WAIT)) ->
       repair_content = contents[applied_lsn];
       repair_phase = ANSWERED
     }
  :: d_step {
       repair_phase == ANSWERED && last_lsn < MAX_LSN &&
       (last_lsn == repair_lsn || HAS_BUG(REPAIR_IGNORES_LATER_WRITES) ||
        HAS_BUG(REPAIR_IGNORES_UNCOMMITTED_WRITES) && committed_lsn == repair_lsn) ->
       REQUIRE(repair_keeps_content, repair_content == contents[last_lsn]);
       REPORT_GOAL(AFTER_REPAIR, repair_content != 0);
       last_lsn++;
       contents[last_lsn] = repair_content;
       end_repair()
     }
  :: d_step { repair_phase == ANSWERED -> end_repair() }

  :: d_step { backup_phase == IDLE -> backup_start_lsn = committed_lsn; backup_phase = REQUESTED }
  :: d_step { backup_phase == REQUESTED -> prove_backup(committed_lsn) }
  :: d_step {
       backup_phase == REQUESTED && HAS_BUG(BACKUP_USES_EARLIER_HEARTBEAT) ->
       prove_backup(heartbeat_lsn)
     }
  :: d_step {
       backup_phase == REQUESTED && HAS_BUG(BACKUP_ASKS_PRIMARY_WITHOUT_LEASE) ->
       prove_backup(deposed_lsn)
     }
  :: d_step {
       backup_phase == ANSWERED &&
       (applied_lsn >= backup_proof_lsn || HAS_BUG(BACKUP_DOES_NOT_WAIT)) ->
       REQUIRE(backup_is_current, applied_lsn >= backup_start_lsn);
       REPORT_GOAL(AFTER_BACKUP, backup_start_lsn != 0);
       backup_phase = IDLE;
       backup_start_lsn = 0;
       backup_proof_lsn = 0
     }
  od
}
