// Deferred commit in a group: a version, which is an LSN, never names two contents.
//
// From majority.pml it takes that a new primary has every committed record, and that earlier terms
// commit nothing that it lacks. A deposed primary keeps giving deferred answers.

#include "majority_common.pml"

#define TERM_STARTS_WITHOUT_GAP 1
#define GAP_FOLLOWS_LOCAL_LOG 2
#define DEFERS_BEFORE_OWN_COMMIT 3

#define AFTER_LOST_DEFERRED_WRITE 1

#define MAX_TERM 4
#define MAX_LSN 16
#define GAP 2  // 16 MiB.

byte newest_term = 1;
byte committed_lsn;
byte first_lsns[MAX_TERM + 1], last_lsns[MAX_TERM + 1];
byte known_commits[MAX_TERM + 1];  // What each term's primary knows to be committed.
byte answering_terms[MAX_LSN + 1];

hidden byte version_has_one_content;

#define HAS_OWN_COMMIT(term) (known_commits[term] >= first_lsns[term])

inline answer_write(term) {
  last_lsns[term]++;
  REQUIRE(version_has_one_content, answering_terms[last_lsns[term]] == 0);
  answering_terms[last_lsns[term]] = term;
  REPORT_GOAL(AFTER_LOST_DEFERRED_WRITE, term > 1 && last_lsns[1] > known_commits[1])
}

proctype Primary(byte term) {
  byte log_end;
end:
  do
  :: d_step {
       term <= newest_term && last_lsns[term] < MAX_LSN &&
       (HAS_OWN_COMMIT(term) &&
            (last_lsns[term] < known_commits[term] + GAP || HAS_BUG(GAP_FOLLOWS_LOCAL_LOG)) ||
        HAS_BUG(DEFERS_BEFORE_OWN_COMMIT) && !HAS_OWN_COMMIT(term) &&
            last_lsns[term] < first_lsns[term] + GAP) ->
       answer_write(term)
     }
  :: d_step {
       term == newest_term && known_commits[term] < last_lsns[term] ->
       known_commits[term] = MAX(known_commits[term] + 1, first_lsns[term]);
       committed_lsn = known_commits[term]
     }
  :: atomic {  // The winner's log ends at the committed LSN, or in an uncommitted tail.
       term == newest_term + 1 && committed_lsn + GAP < MAX_LSN ->
       select (log_end : committed_lsn .. last_lsns[newest_term]);
       newest_term = term;
       first_lsns[term] = log_end + (HAS_BUG(TERM_STARTS_WITHOUT_GAP) -> 0 : GAP) + 1;
       last_lsns[term] = first_lsns[term];
       log_end = 0
     }
  od
}

init {
  byte term;
  atomic { for (term : 1 .. MAX_TERM) { run Primary(term) } }
}
