# On overlayfs, a SQLite connection wrote without its lock

**Found by** a test of the manual's stated limits.

**Symptom.** An application closed all descriptors during a transaction in WAL mode. A second connection committed, the first did too, and one of the commits was lost.

**Cause.** A mapping keeps the open file description, and so its locks. On overlayfs it refers to the underlying file instead. The descriptor was verified only for new locks.

**Fix.** On overlayfs, each read, write and lock first verifies the descriptor, which costs one system call. A connection no longer clears a slot of the lock table that another has taken.
SQLite's rollback erases the index entries beyond the last commit without calling the VFS, so the following release of a lost write lock fails the commit of the current writer.
A commit between that erasure and the release, or a close by another thread between a check and its write, is not detected.

Keeping the description alive was rejected: io_uring is usually forbidden in containers, and a socket under a pending AIO poll needs an AIO context per process.

**Tests.** `test_transaction_is_never_overwritten_after_its_descriptor_is_closed` and `test_late_rollback_fails_the_commit_that_it_has_damaged`.
