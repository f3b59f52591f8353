# On overlayfs, a SQLite connection wrote without its lock

**Found by** a test of the manual's stated limits.

**Symptom.** An application closed all descriptors during a transaction in WAL mode. A second connection committed, the first did too, and one of the commits was lost.

**Cause.** A mapping keeps the open file description, and so its locks. On overlayfs it refers to the underlying file instead. The descriptor was verified only for new locks.

**Fix.** On overlayfs, a connection that takes a lock for writing starts a thread, which moves to a descriptor table of its own with `close_range` and keeps only that descriptor. It sleeps until the lock is
released, so a database has at most one for its writer and one for its checkpoint. Without such a lock, the descriptor is verified before and after each read.

| Alternative | Why not |
|---|---|
| io_uring holds the description | It is usually forbidden in containers |
| A socket under a pending AIO poll holds it | A prototype kept the lock in 20 of 20 runs. Per connection, each counts against the user's limit on descriptors in flight. Per transaction, it needs two new descriptors, which the other thread can close or reuse too |
| One thread per connection | A pool of connections would exhaust a container's thread limit |

**Cost.** On overlayfs only: one thread per write transaction, and two system calls per read. On a busy 8-core VM, an empty write transaction in WAL mode took a median of 0.36 to 0.49 ms in three runs, against 0.013 ms.

**What remained.** If the thread could not start or `close_range` was refused, a close by another thread between a check and its write was not detected. The thread also
[kept a finished process alive](lock-thread-outlives-application.md).

**Second fix.** The [locks of the library](../decisions/library-locks.md) need no descriptor, and the thread is gone.

**Tests.** `tests/e2e/test_sqlite_descriptors.py`.
