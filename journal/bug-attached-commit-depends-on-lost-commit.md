# A SQLite transaction committed data from lost commits

**Found by** an independent test of the SQLite extension.

**Symptom.** A transaction copied rows of deferred commits to an attached database. The instance crashed and lost those commits, and
the transaction still committed.

**Cause.** A commit checked only the snapshot of the database that it wrote.

**Fix.** Each database with `commit=deferred` publishes its snapshot under its connection, which `SQLITE_FCNTL_PDB` identifies, and
every commit checks them all. A deferred commit in the same instance reads them through its own handle, so it does not wait and the
library orders it. Any other commit waits until they are durable.

SQLite calls nothing that can fail in this VFS when it commits a transaction that has only read pagepool databases, so such a `COMMIT`
succeeds, as a single `SELECT` does.

**Tests.** `test_commit_fails_if_it_has_read_a_lost_commit_of_another_database`.
