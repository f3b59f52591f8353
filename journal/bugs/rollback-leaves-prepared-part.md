# A SQLite rollback left a prepared part of a joint commit

**Found by** an independent test of the fixes for SQLite. Release 0.4.0 does not have this fault.

**Symptom.** With `locking_mode=EXCLUSIVE` and `journal_mode=MEMORY`, a large transaction over two databases was rolled back. After a later failure in another database, a
commit reported an error although it was stored, or the first database became unusable.

**Cause.** A rollback syncs as phase one does, so it prepared a part. In that mode no unlock follows, and the part shared the fate of later commits.

**Fix.** SQLite ends each playback by asking for the device characteristics. That call detaches the part, which only its own database then stores or discards. A wrong
signal would thus cost a commit its atomicity, but lose nothing.

**Test.** `test_full_disk_does_not_fail_a_database_that_was_rolled_back_earlier`.
