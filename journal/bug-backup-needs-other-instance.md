# A restored SQLite database needed the other instance of a commit

**Found by** an independent test of the fixes for SQLite.

**Symptom.** Most backups that were taken during commits over two instances gave `SQLITE_IOERR` after a restore on another host, until the `sqlite-prepared` volume was deleted by hand.

**Cause.** The prepared record exists during most of such a commit, and its recovery always asked the deciding instance.

**Fix.** The record identifies its directory and generation. A restored instance discards it if the deciding instance's socket is missing.
A moved or copied directory with the same generation, and another member of the group, still refuse and name the remedy, because there a rollback could split the transaction.

**Tests.** `test_restored_backup_discards_a_record_without_the_deciding_instance` and `test_moved_data_directory_needs_the_instance_that_decides_a_commit`.
