# A deleted SQLite database's journal was applied to its replacement

**Found by** an independent test of the SQLite extension.

**Symptom.** A writer was killed in a large transaction, its database was deleted, and another was renamed to that name. The first read
rolled the old journal into it.

**Cause.** A journal or a WAL was tied to its database only by name.

**Fix.** Page 0 of such a volume stores its database's volume id. `xAccess` deletes one whose database no longer exists, and fails for
one whose database has another name, since that still needs it. Volumes of earlier releases have 0 there, and are still matched by
name.

**Tests.** `test_files_of_a_deleted_database_are_not_applied_to_its_replacement` and
`test_new_database_keeps_the_wal_that_a_renamed_one_has_left`.
