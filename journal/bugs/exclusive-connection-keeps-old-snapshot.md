# An exclusive SQLite connection missed a loss

**Found by** a review of the SQLite extension.

**Symptom.** A connection entered `locking_mode=EXCLUSIVE` in a transaction that was older than a lost deferred commit. Its next
transaction read the lost frames' positions without an I/O error.

**Cause.** A snapshot is taken with a read lock, and SQLite takes none in that mode, so the old snapshot stayed.

**Fix.** The EXCLUSIVE lock extends the snapshot to all writes so far.

**Tests.** `test_exclusive_lock_extends_an_old_snapshot`.
