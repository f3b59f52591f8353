# A kill committed one of two SQLite databases

**Found by** an independent test of the known limits.

**Symptom.** A writer with `synchronous=OFF` was killed in a commit over two databases, and only one of them had the transaction.
The same happened in the journal modes `WAL`, `MEMORY` and `OFF`, and with the main database in memory.

**Cause.** SQLite writes no super-journal in these cases.

**Fix for `synchronous=OFF`.** The VFS stores every commit the same way with `OFF` and `NORMAL`, so in `SQLITE_FCNTL_PRAGMA` it changes the value to
`NORMAL`, which the pragma then reports. Such commits now cost a super-journal's syncs, and are refused if they also write an ordinary
file. Ignoring the pragma was rejected, since `FULL` would remain and no commit would be deferred. A SQLite that was compiled with
`SQLITE_DEFAULT_SYNCHRONOUS=0` sends no pragma, and gets the following fix.

**Fix without a super-journal.** SQLite runs phase one of a commit, which writes, for all databases before any phase two. If the connection writes several databases of one
instance, each now keeps its last pages in phase one, and the first phase two stores them in one atomic write.

| Problem | Solution |
|---|---|
| The pages exceed one write | A database stores the rest first. The joint write then only empties its journal, or has the header of its commit frame |
| SQLite publishes a WAL commit in phase one | In the barrier between the two copies of the index header, the VFS restores the shared header and maps a private one. It publishes that after the write |
| A kill between the write and the publication | The index is marked before, and the next holder of its write lock has it rebuilt. The extension of 0.4.0 ignores the mark |
| SQLite releases the WAL's write lock before phase two | The VFS keeps it until then |
| Two other databases have a super-journal, so SQLite ignores failures in phase two | Its deletion makes the joint write, which empties it. An empty one counts as deleted |

Invalidating the shared header during the write was rejected, because readers would wait, and fail beside a continuous writer. Refusing such commits would break working programs.

**Cost.** Such a commit is never deferred. If its write fails, a connection with `locking_mode=EXCLUSIVE` must be reopened. If an error precedes the write, a database that entered
WAL mode with that setting still commits alone, as does any in WAL mode if the error was not in a write of this VFS: SQLite cannot undo their phase one.

**Not fixed.** No write reaches two instances, and SQLite's WAL has no record that could refer a recovery to another file. With an ordinary file as the main database, a commit
in WAL mode cannot see whether there is a super-journal, beside which a failed joint write would be acknowledged. It joins only if the connection's write locks exclude one.

**Tests.** `test_commit_over_two_databases_is_atomic_without_syncs` and `tests/e2e/test_sqlite_joint_commit.py`, which has an expected failure for each of these two cases.
