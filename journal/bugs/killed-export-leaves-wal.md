# A killed export of a SQLite database left its WAL

**Found by** an independent test of the operator's tools.

**Symptom.** The `-wal` file remained, so the repetition was refused.

**Cause.** Each file got its name as soon as it was complete, the WAL first.

**Fix.** The files get their names once all are complete. A kill between the two links still leaves the WAL, which the repetition names:
no call creates two names at once, and the database must not appear without it.

**Test.** `test_killed_export_of_a_database_leaves_no_wal`.
