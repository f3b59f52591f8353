# A reader of a renamed SQLite database deleted its successor's WAL

**Found by** an independent test of the SQLite extension.

**Symptom.** A database and its WAL were renamed during a read transaction, and a new database got the name. The reader returned the
new database's row, and its close deleted that WAL.

**Cause.** As in [the case of a writer](deleted-database-overwrites-successor-wal.md), the WAL was looked up by name at its first
access. The connection then took it for its own.

**Fix.** The same check of the WAL's owner.

**Tests.** `test_old_reader_neither_reads_nor_deletes_the_wal_of_a_successor`.
