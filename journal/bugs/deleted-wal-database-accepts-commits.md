# A SQLite connection in WAL mode committed to a deleted database

**Found by** an independent test of the SQLite extension.

**Symptom.** After the deletion of the database's volume, commits succeeded. The next database of that name deleted them with the WAL.

**Cause.** The check at each lock accepted a missing volume, and such a commit does not access it.

**Fix.** Each lock of a transaction requires that the name still leads to the connection's volume.

**Test.** `test_deleted_database_refuses_commits`.
