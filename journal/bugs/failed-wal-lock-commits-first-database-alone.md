# A failed lock in a SQLite commit over two WAL databases committed the first

**Found by** an independent test of the clients.

**Symptom.** The second database had an empty WAL, and its instance was down or its volume renamed. `COMMIT` failed, but the first database had the transaction.

**Cause.** A phase one that restarts the WAL takes another read lock. Only failed reads and writes aborted the prepared parts, so this looked like an error outside the VFS.

**Fix.** Failures of `xShmLock`, `xShmMap` and `xFileSize` abort them too.

**Test.** `test_failed_lock_of_the_second_database_rolls_the_first_back`.
