# An export had half of a SQLite commit over two instances

**Found by** an independent test of the fixes for SQLite.

**Symptom.** A writer was killed after the decision of such a commit. `volume export` of both stopped instances succeeded, and only the first file had the transaction.

**Cause.** The export did not know the prepared record.

**Fix.** It refuses a database with a record in a data directory. In a backup, which has no common instant with the other instance, it ignores the record and says so.

**Test.** `test_export_refuses_a_record_unless_it_is_in_a_backup`.
