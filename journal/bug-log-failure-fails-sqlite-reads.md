# A log failure failed every SQLite read once a failed writer had ended

**Found by** an independent test of the [fix for fences](bug-abandoned-write-after-fence.md).

**Symptom.** Log writes failed, and a process whose write had an unknown outcome exited. Reads of every database then gave `SQLITE_IOERR_LOCK`.

**Cause.** Each SHARED lock calls `pagepool_wait_for_orphaned_writes`, which fails while the next start can still apply that write.

**Fix.** A SHARED lock accepts that error and records the start epoch. Its transaction fails if it reads or writes after another start, and any higher lock needs a successful fence.

**Not fixed.** The first connection to a database in WAL mode still fails until writes resume. It builds the shared index, which would outlive a start that applies the write,
and could then place commits after an outdated WAL header.

**Test.** `test_reads_continue_after_a_failed_writer_has_ended`, whose WAL case is an expected failure.
