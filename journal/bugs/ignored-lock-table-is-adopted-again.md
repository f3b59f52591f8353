# A lock table that one start had ignored was valid again in the next

**Found by** reading `adopt_lock_table` beside the changelog's way back to 0.5.0.

**Symptom.** A SQLite connection stayed idle while the server ran as 0.5.0, other processes committed, and the server was upgraded again. Its open transaction then committed over theirs, which lost
an update and corrupted the database. In WAL mode, new connections mapped its outdated index and failed with `SQLITE_IOERR`. A start in another namespace ignores the table too.

**Cause.** A start adopted any table with its key. A handle noticed a lost table only if it attached to the start that had ignored it.

**Fix.** The table has the epoch of the last start that used it, and a start adopts it only if `DIR/starts` has no later one. The epochs alone would not do, because a new log skips some.
The adoption precedes the recovery, so a start that is killed afterwards voids no lock.
A start sets the epoch of each table that it passes over to 0, because a rollback of the directory makes epochs recur. Without `DIR/starts` it adopts only the table of the preceding epoch.

**Tests.** `test_table_that_one_start_has_ignored_stays_void`, the two that follow it, and `test_locks_last_through_a_killed_start_and_a_new_log` in `tests/e2e/test_library_locks.py`.
