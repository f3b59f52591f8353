# A SQLite transaction committed data from lost commits

**Found by** an independent test of the SQLite extension.

**Symptom.** A transaction copied rows of deferred commits to an attached database. The instance crashed and lost those commits, and
the transaction still committed.

**Cause.** A commit checked only the snapshot of the database that it wrote.

**Fix.** Each database with `commit=deferred` publishes its snapshot under its connection, which `SQLITE_FCNTL_PDB` identifies, and
every commit checks them all. A deferred commit in the same instance reads them through its own handle, so it does not wait and the
library orders it. Any other commit waits until they are durable.

SQLite commits an ordinary file without a call to this VFS. So a connection that has a writable one reads only durable commits: it waits in each read, and at the read lock for
its own cached commits. With `locking_mode=EXCLUSIVE` it defers none. That costs such a connection most of the parameter's speed. A transaction that began before the `ATTACH` is not covered.

**Not fixed.** The `COMMIT` of a transaction that has written no file succeeds. In `vdbeCommit`, every step that can fail needs a write transaction; SQLite's only call to the VFS
is the release of the read lock. Afterwards `sqlite3VdbeHalt` tests only the connection's out-of-memory flag. So no VFS can make it return `SQLITE_IOERR`.

| Attempt | Result |
|---|---|
| Return an error from that call | Built. The VFS saw the loss, but SQLite discards the result |
| Call `sqlite3_interrupt` there | Built. `COMMIT` ends without another check for it |
| Compile a query of a failing virtual table there | Built. Only `SQLITE_NOMEM` reaches the application, which would not roll back and repeat as the manual asks |
| Run `SELECT f()` there, where `f` calls `sqlite3_result_error_nomem` | Built, for explicit transactions only. `COMMIT` and `RELEASE` failed with `SQLITE_NOMEM`, and `ROLLBACK` succeeded. The client of `test_chain_of_commits_survives_random_faults`, which follows the manual, then died of Python's `MemoryError` |
| Let a read in an explicit transaction wait until its snapshot is durable | Not built. Each `BEGIN; SELECT; UPDATE; COMMIT` would wait for the disk, and a `SELECT` in autocommit mode would still return the lost rows |
| A commit hook, or a virtual table's `xSync` | SQLite calls the first only after a write, and it would replace the application's. The second needs a write to that table |
| Wait until the snapshot is durable | That is `commit=durable`, the default. The manual promises that deferred readers do not wait |

A check could not protect the reader anyway: the same commits can be lost directly after its `COMMIT`.

**Tests.** `test_commit_fails_if_it_has_read_a_lost_commit_of_another_database`, `test_ordinary_file_gets_no_row_of_a_commit_that_is_then_lost`, and the expected failure `test_read_only_commit_fails_if_it_has_read_a_lost_commit`.
