# A connection to a deleted SQLite database deleted its successor's journal

**Found by** an independent test of the SQLite extension.

**Symptom.** A database was deleted or renamed during a write transaction. Closing that connection deleted the journal of a new
database with the same name, whose rollback then left a part of its transaction.

**Cause.** `xDelete` names no connection, so it deleted whichever volume had the name.

**Fix.** SQLite passes the connection's own copy of the path, whose address identifies the database. A journal is deleted only if it
records that database's id, or the database still has its name.

**Tests.** `test_old_transaction_keeps_the_journal_of_a_successor`.
