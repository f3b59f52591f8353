# A full disk commits one of two exclusive WAL databases

**Found by** an independent test of the fixes for SQLite. Release 0.4.0 behaves the same.

**Symptom.** A connection sets `locking_mode=EXCLUSIVE` before WAL mode, and writes two databases. The second WAL cannot grow. `COMMIT` gives `SQLITE_FULL`, but the first
database has the transaction.

**Cause.** Such a connection keeps its WAL index in SQLite's private memory, and has recorded the first commit there before the second fails. The VFS cannot reach that
index, so it stored the commit that SQLite believed in.

**Fix.** The frames are discarded, and that database fails until the connection is closed. SQLite makes no VFS call for cached pages in this mode, so the VFS also empties the cache: it calls
`sqlite3_db_release_memory`, and compiles `PRAGMA cache_size = 0`, which frees the first page and those of open cursors at their release. Before SQLite 3.39, after a rollback of a schema change, or if an authorizer
denies the pragma, the failed connection can still read those few pages.

**Test.** `test_failed_commit_changes_no_database_with_a_private_index`.
