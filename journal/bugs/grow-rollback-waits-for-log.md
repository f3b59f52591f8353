# A grow's rollback waited for the log

**Found by.** An independent test of the core.

**How it showed.** `POOL.CANCEL` took as long as a stalled log write whose page was in the grow's memory.

**Cause.** The rollback's drain waits without a deadline for the frames of submitted writes.

**Fix.** After 2 s the rollback continues without those frames, as for a denied kill, and keeps their memory. It releases the rest without pacing, which would add 6 s at a 7% CPU limit. Between resizes the coordinator
retires them once they are released, passes a barrier and lowers the usable size. That also frees what a denied kill has left. After so long a rollback, the simulation's check of P5 waits for this.

**Test.** `test_rollback_of_a_grow_does_not_wait_for_the_log`.
