# A SQLite checkpoint left deferred commits volatile

**Found by** an independent test of the SQLite extension.

**Symptom.** A checkpoint beside an old reader, or a `FULL` commit that changed no byte, returned at once, and a crash then lost
earlier deferred commits.

**Cause.** The VFS waited only in `xSync` and in writes to the database, and SQLite calls neither if it has nothing to store.

**Fix.** Requesting the checkpoint lock waits for all deferred commits. A commit without a frame waits in
`SQLITE_FCNTL_COMMIT_PHASETWO`, unless the connection has set `synchronous` below `FULL`, which the VFS learns from
`SQLITE_FCNTL_PRAGMA`. While an old reader keeps the WAL above `wal_autocheckpoint`, SQLite attempts a checkpoint after each commit, so
each then waits for the disk.

**Tests.** `test_barrier_that_stores_no_page_waits_for_earlier_commits`.
