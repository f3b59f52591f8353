# A deleted SQLite database's journal was applied to its replacement

**Found by** an independent test of the SQLite extension.

**Symptom.** A writer was killed in a large transaction, its database was deleted, and another was renamed to that name. The first read
rolled the old journal into it.

**Cause.** A journal or a WAL was tied to its database only by name, in the VFS and in `volume export`.

**Fix.** Page 0 of a database, its journal and its WAL stores the database's volume id. After a mismatch, an export is refused.
`xAccess` deletes the volume only if its database no longer exists and the present one is provably no copy of it, and otherwise fails.
Journals and WALs of earlier releases have 0 there, and are still matched by name.

**Tests.** `test_files_of_a_deleted_database_are_not_applied_to_its_replacement`,
`test_new_database_keeps_the_wal_that_a_renamed_one_has_left` and `test_wal_beside_a_copy_of_its_database_is_refused_and_kept`.
