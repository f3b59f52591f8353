# A rollback to a savepoint lost durable SQLite commits

**Found by** a random load on the SQLite extension, which once lost three commits at a WAL recovery.

**Symptom.** In WAL mode, a transaction spills its page cache twice inside a savepoint, rolls back to it and commits. The commit is visible, but the next
rebuild of the WAL index discards it and all later ones.

**Cause.** A fault of SQLite before 3.50.2, also on ordinary files. Once a transaction overwrites one of its frames, SQLite writes frames without checksums, and
computes them at the commit from the overwritten frame on. A rollback to a savepoint did not reset that position, so the frames before it got none.

**Fix.** The VFS records the first frame without a checksum. SQLite begins its computation by reading the preceding checksum, the only read of 8 bytes. The VFS
then completes the frames up to there, or up to the commit frame, and returns the right value. Requiring a newer SQLite was rejected: Debian 12 has 3.40.1.

**Test.** `test_commit_after_a_rollback_to_a_savepoint_survives_a_recovery`.
