# A SQLite transaction committed data from lost commits

**Found by** an independent test of the SQLite extension.

**Symptom.** A transaction copied rows of deferred commits to an attached database. The instance crashed and lost those commits, and
the transaction still committed.

**Cause.** A commit checked only the snapshot of the database that it wrote.

**Fix.** Each database with `commit=deferred` publishes its snapshot under its connection, which `SQLITE_FCNTL_PDB` identifies, and
every commit checks them all. A deferred commit in the same instance reads them through its own handle, so it does not wait and the
library orders it. Any other commit waits until they are durable.

**Not fixed.** The `COMMIT` of a transaction that has only read pagepool databases succeeds, also if it has written an ordinary file. SQLite's only call to the VFS
is then the release of the read lock.

| Attempt | Result |
|---|---|
| Return an error from that call | Built. The VFS saw the loss, but SQLite discards the result |
| Call `sqlite3_interrupt` there | Built. `COMMIT` ends without another check for it |
| A commit hook, or a virtual table's `xSync` | SQLite calls the first only after a write, and it would replace the application's. The second needs a write to that table |
| Wait until the snapshot is durable | That is `commit=durable`, the default. The manual promises that deferred readers do not wait |

A check could not protect the reader anyway: the same commits can be lost directly after its `COMMIT`.

**Tests.** `test_commit_fails_if_it_has_read_a_lost_commit_of_another_database`, and the expected failure `test_read_only_commit_fails_if_it_has_read_a_lost_commit`.
