# A full disk commits one of two exclusive WAL databases

**Found by** an independent test of the fixes for SQLite. Release 0.4.0 behaves the same.

**Symptom.** A connection sets `locking_mode=EXCLUSIVE` before WAL mode, and writes two databases. The second WAL cannot grow. `COMMIT` gives `SQLITE_FULL`, but the first
database has the transaction.

**Cause.** Such a connection keeps its WAL index in SQLite's private memory, and has recorded the first commit there before the second fails. The VFS cannot reach that
index, so it stores the commit that SQLite believes in.

**Not fixed.** Discarding the frames and failing the connection was rejected without being built: SQLite makes no VFS call for cached pages in that mode, so the connection
would return rows that were never stored.

**Test.** `test_failed_commit_changes_no_database_with_a_private_index`, as an expected failure.
