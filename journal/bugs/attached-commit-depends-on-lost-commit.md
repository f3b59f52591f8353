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

**Read-only transactions.** The `COMMIT` of a transaction without a write lock cannot fail. In `vdbeCommit`, every step that can fail needs a write transaction; SQLite's only call to the VFS
is the release of the read lock. Afterwards `sqlite3VdbeHalt` tests only the connection's out-of-memory flag. So no VFS can make it return `SQLITE_IOERR`.

| Attempt | Result |
|---|---|
| Return an error from that call | Built. The VFS saw the loss, but SQLite discards the result |
| Call `sqlite3_interrupt` there | Built. `COMMIT` ends without another check for it |
| Compile a query of a failing virtual table there | Built. Only `SQLITE_NOMEM` reaches the application, which would not roll back and repeat as the manual asks |
| Run `SELECT f()` there, where `f` calls `sqlite3_result_error_nomem` | Built, for explicit transactions only. `COMMIT` and `RELEASE` failed with `SQLITE_NOMEM`, and `ROLLBACK` succeeded. The client of `test_chain_of_commits_survives_random_faults`, which follows the manual, then died of Python's `MemoryError` |
| Let a read in an explicit transaction wait until its snapshot is durable | Chosen, for a read-only statement without a write lock. A `SELECT` in autocommit mode still returns rows that can be lost |
| A commit hook, or a virtual table's `xSync` | SQLite calls the first only after a write, and it would replace the application's. The second needs a write to that table |
| Wait until the snapshot is durable | For every read, that is `commit=durable`, the default |

The read lock finds the running statements with `sqlite3_next_stmt`, and waits only for the commits in SQLite's cache. A newer commit clears that cache, and the read of page 1 waits for it.
A wait for newer commits in the lock call would make SQLite repeat the call beside a continuous writer.

A commit that holds a write lock but changes nothing checks the other databases in phase two. SQLite has by then released the read locks of the earlier ones, so each of them
reports a loss to the write-locked databases before that release.

| Transactions per second; median and range of five alternating 1 s runs on a busy host | Before | After |
|---|---|---|
| Autocommit `UPDATE`, as in T21 | 33,000 (10,000–37,000) | 33,100 (21,100–40,700) |
| `BEGIN; UPDATE; COMMIT` | 23,200 (15,300–37,000) | 24,800 (13,600–33,000) |
| `BEGIN IMMEDIATE; SELECT; UPDATE; COMMIT` | 27,000 (18,000–38,400) | 21,400 (14,600–29,500) |
| `BEGIN; SELECT; UPDATE; COMMIT` | 29,000 (19,900–37,000) | 329 (217–369); `FULL` had about 300 |
| `BEGIN; SELECT; COMMIT` | 165,000 (134,000–222,000) | 155,000 (126,000–207,000) |
| The same beside a continuous writer | 100,000 (90,000–134,000) | 44,400 (26,300–53,800) |

**Not fixed.** With `locking_mode=EXCLUSIVE`, or with the snapshot of an open cursor or a shared cache, SQLite reads its cache without a lock call. Only durable autocommit writes or reads would
cover that. A statement that writes only a temporary table takes the same read lock as an `UPDATE`, which must not wait.

**Tests.** `test_commit_fails_if_it_has_read_a_lost_commit_of_another_database`, `test_ordinary_file_gets_no_row_of_a_commit_that_is_then_lost`, `test_read_only_transaction_never_returns_a_commit_that_is_then_lost`,
`test_commit_without_changes_fails_if_it_has_read_a_lost_commit`, and the expected failure `test_transaction_that_skips_the_wait_commits_no_lost_read`.
