# A transaction on a deleted SQLite database wrote to its successor's WAL

**Found by** an independent test of the SQLite extension.

**Symptom.** A database was deleted or renamed during a write transaction, and a new one got its name. The old transaction committed
into the new WAL.

**Cause.** The WAL's volume was looked up at its first access, and only lock calls checked that the database still had its name.

**Fix.** After each lookup or creation of a journal or a WAL, the VFS checks that the volume records this database's id, or else that
the database still has its name.

**Tests.** `test_old_transaction_does_not_write_the_wal_of_a_successor`.
