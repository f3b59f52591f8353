# A log failure failed every SQLite read once a failed writer had ended

**Found by** an independent test of the [fix for fences](abandoned-write-after-fence.md).

**Symptom.** Log writes failed, and a process whose write had an unknown outcome exited. Reads of every database then gave `SQLITE_IOERR_LOCK`.

**Cause.** Each SHARED lock calls `pagepool_wait_for_orphaned_writes`, which fails while the next start can still apply that write.

**Fix.** A lock for reading accepts that error and records the start epoch. Its transaction fails if it reads or writes after another start, and any change needs a successful fence.
The first connection in WAL mode builds the shared index, which could outlive a start that applies the write. So the index records that start epoch too. A writer's
successful fence in the same start clears it, and the first lock in another start has the index rebuilt.

**Test.** `test_reads_continue_after_a_failed_writer_has_ended`.
