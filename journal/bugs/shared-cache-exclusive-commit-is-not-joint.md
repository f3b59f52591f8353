# With a shared cache and exclusive locks, a kill committed one of two SQLite databases

**Found by** an independent test of the clients.

**Symptom.** Two connections of one process took turns at transactions over two databases with `cache=shared` and `locking_mode=EXCLUSIVE`. Over half of all kills split a commit.

**Cause.** A database joins a connection's transaction when it is locked, or in its own phase one. Without a lock call, the first database found no other one, and was stored alone.

**Fix.** Once a process has shared a cache, SQLite's list of the write-locked databases decides. A failure aborts the parts of the calling connection, whichever one took the lock. SQLite before 3.39 has no such list, and keeps the bug.

**Tests.** `test_commit_is_atomic_with_the_locks_of_another_connection` and `test_failed_commit_is_undone_with_the_locks_of_another_connection`.
