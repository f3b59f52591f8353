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
| An exclusive connection keeps its journal file after a change to `MEMORY` | Only a journal that has received the super-journal's path stays out of the joint write |
| Two other databases have a super-journal, so SQLite ignores failures in phase two | Its deletion makes the joint write, which empties it. An empty one counts as deleted |

Invalidating the shared header during the write was rejected, because readers would wait, and fail beside a continuous writer. Refusing such commits would break working programs.

**Fix over two instances.** No write reaches both, so the VFS runs a two-phase commit. Each database outside the first instance stores its last pages in a record, with the versions that
they replace. The joint write also sets one decision volume per record, and the pages are applied after it. Whoever next excludes the writer finds a remaining record, waits for the
other instance's writes, and applies or deletes it. The versions make that repeatable, and void the record if the extension of 0.4.0, which ignores it, has committed since.

**Fix beside an ordinary main database.** SQLite ignores phase two's failures if it has a super-journal, so a joint write needs the certainty that no other VFS has one. If the write locks
do not exclude it, the VFS looks for the file in the main database's directory. A pagepool journal with records also suffices, because it refuses such a commit.

**Cost.** Such a commit is never deferred. Over two instances it writes the pages twice, and takes four volume operations per record. Each transaction with a rollback journal, and each WAL
write lock, looks up one more volume name. If a commit fails, a connection with `locking_mode=EXCLUSIVE` must be reopened.

**Fix for an error outside this VFS,** such as `SQLITE_NOMEM` in a later database or a full disk under a `TEMP` table. SQLite cannot undo the phase one of a WAL, but its next snapshot reloads the cache if the index has another header. So a prepared
commit is discarded if its read lock ends before phase two. It still commits alone if the connection writes again while an open cursor keeps that snapshot, or with `locking_mode=EXCLUSIVE`. SQLite then builds on those frames, even in the checkpoint of its close. There was no time to try failing such a connection instead.

**Not fixed.** An ordinary super-journal really exists. Nothing can report a failure after phase one, so each database must be stored in its own phase one, or the last must store all. But
SQLite makes no call for an unchanged database, and shows no changes of one in WAL mode, so none knows that it is the last. The super-journal cannot be the decision either, because
SQLite deletes it after a rollback too. A store in phase two would report a failed write as a successful commit, and a refusal in the first
database would fail each `BEGIN IMMEDIATE` that changes only one.

**Tests.** `test_commit_over_two_databases_is_atomic_without_syncs` and `tests/e2e/test_sqlite_joint_commit.py`, which has expected failures for that case and for the open cursor.
