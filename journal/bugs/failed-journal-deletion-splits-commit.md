# A failure after the joint write rolled one SQLite database back

**Found by** an independent test of the fixes for SQLite.

**Symptom.** The log failed briefly while a commit over two databases deleted the first one's emptied journal. `COMMIT` failed, and only the first database kept the transaction.
A failed unlock did the same.

**Cause.** Only failed changes told the other parts that SQLite would roll back. After these two failures, the second database forgot that its part was stored, and accepted the old pages.

**Fix.** A database whose part is stored refuses any write before its own phase two, whatever has failed.

**Test.** `test_failed_unlock_rolls_back_no_part_of_a_stored_commit`.
