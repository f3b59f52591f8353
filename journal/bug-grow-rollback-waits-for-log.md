# A grow's rollback waits for the log

**Found by.** An independent test of the core.

**How it showed.** `POOL.CANCEL` took as long as a stalled log write whose page was in the grow's memory.

**Cause.** The rollback's drain waits without a deadline for the frames of submitted writes.

**Fix.** Open; no change was tried yet. Continuing as for a denied kill would leave the usable size above the committed one until the next
resize, which the simulation's check of P5 forbids. A fix has to reply first and finish the drain afterwards.

**Test.** `test_rollback_of_a_grow_does_not_wait_for_the_log`, an expected failure.
