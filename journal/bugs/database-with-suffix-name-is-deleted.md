# Reading one SQLite database deleted another

**Found by** an independent test of the SQLite extension.

**Symptom.** A read of the database `sales` deleted the databases `sales-journal` and `sales-wal`.

**Cause.** SQLite finds a journal and a WAL by name, and deletes them beside an empty database. The VFS accepted such names.

**Fix.** A new database cannot have such a name. One that has it, from an earlier release or a rename, still opens, and `xAccess` fails
instead of presenting it as a journal or a WAL.

**Tests.** `test_database_is_not_taken_for_a_file_of_another`.
