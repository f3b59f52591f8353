# On overlayfs, the thread that holds a SQLite lock keeps a finished process alive

**Found by** an independent test of the fixes for SQLite. Release 0.4.0 does not have it.

**Symptom.** An application's last thread called `pthread_exit` while a connection had a write lock. The process stayed, with that lock, until `SIGKILL`.

**Cause.** The thread that [holds the descriptor](closed-descriptor-loses-lock-on-overlayfs.md) is then the only one, and blocks all signals.

**Fix.** The [locks of the library](../decisions/library-locks.md) need no thread.

**Test.** `test_process_ends_with_its_last_thread_in_a_write_transaction`.
