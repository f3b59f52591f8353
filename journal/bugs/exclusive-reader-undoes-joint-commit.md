# A read of an exclusive SQLite connection undid one database of a joint commit

**Found by** an independent test of the fixes for SQLite.

**Symptom.** The log failed briefly while a commit over two databases deleted the last one's emptied journal. With `locking_mode=EXCLUSIVE`, the connection's next `SELECT` rolled that database back, and the other kept the transaction.

**Cause.** The joint write emptied the journal's volume, but the open journal file kept its cached size. SQLite read the old records from it and took them for a hot journal.

**Fix.** Once a database's part is stored, its open journal forgets its size and its private pages.

**Test.** `test_exclusive_connection_keeps_a_joint_commit_whose_journal_deletion_fails`.
