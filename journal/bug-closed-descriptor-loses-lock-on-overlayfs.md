# On overlayfs, a SQLite connection wrote without its lock

**Found by** a test of the manual's stated limits.

**Symptom.** An application closed all descriptors during a transaction in WAL mode. A second connection committed, the first did too, and one of the commits was lost.

**Cause.** A mapping keeps the open file description, and so its locks. On overlayfs it refers to the underlying file instead. The descriptor was verified only for new locks.

**Fix.** On overlayfs, each read, write and lock first verifies the descriptor, which costs one system call. A connection no longer clears a slot of the lock table that another has taken.
SQLite's rollback erases the index entries beyond the last commit without calling the VFS, so the following release of a lost write lock fails the commit of the current writer.
A commit between that erasure and the release, or a close by another thread between a check and its write, is not detected.

**Not fixed.** Only a lock that survives the close would end both cases. io_uring, which could hold the description, is usually forbidden in containers. A prototype sent it to a socket under a pending AIO poll, and kept
the lock in 20 of 20 runs. It was not adopted: held per connection, each counts against the user's limit on descriptors in flight, beyond which no program of that user can pass one. Held per transaction, it needs two
new descriptors, which the other thread can close or reuse too. The library's manual excludes such a close during a call on every file system.

**Tests.** `test_transaction_is_never_overwritten_after_its_descriptor_is_closed` and `test_late_rollback_fails_the_commit_that_it_has_damaged`, and the expected failure
`test_commit_keeps_its_lock_while_another_thread_closes_the_descriptors`.
