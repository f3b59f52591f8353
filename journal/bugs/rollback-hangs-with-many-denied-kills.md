# A rollback never ended with over 64 denied kills

**Found by.** An independent test of the core.

**How it showed.** `POOL.CANCEL` got no reply, and the log gained 3,000 errors per second.

**Cause.** Denied kills were a ring of 64, so each new denial evicted another.

**Fix.** Each slot has its own record. This changes the shared-memory layout, and adds 64 KiB.

**Test.** `test_rollback_ends_without_70_processes_that_cannot_be_killed`.
