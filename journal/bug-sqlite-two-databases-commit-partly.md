# With synchronous=OFF, a kill committed one of two SQLite databases

**Found by** an independent test of the known limits.

**Symptom.** A writer with `synchronous=OFF` was killed in a commit over two databases, and only one of them had the transaction.

**Cause.** SQLite writes no super-journal at that level.

**Fix.** The VFS stores every commit the same way with `OFF` and `NORMAL`, so in `SQLITE_FCNTL_PRAGMA` it changes the value to
`NORMAL`, which the pragma then reports. Such commits now cost a super-journal's syncs, and are refused if they also write an ordinary
file. Ignoring the pragma was rejected, since `FULL` would remain and no commit would be deferred. A SQLite that was compiled with
`SQLITE_DEFAULT_SYNCHRONOUS=0` sends no pragma, and is not covered.

**Tests.** `test_commit_over_two_databases_is_atomic_without_syncs`.
