# A restored SQLite database needed the other instance of a commit

**Found by** an independent test of the fixes for SQLite.

**Symptom.** Most backups that were taken during commits over two instances gave `SQLITE_IOERR` after a restore on another host, until the `sqlite-prepared` volume was deleted by hand.

**Cause.** The prepared record exists during most of such a commit, and its recovery always asked the deciding instance.

**Fix.** `restore` marks the record unless it applies the log. The instance then discards it if the deciding instance's socket is missing.

**Not fixed.** Nothing tells a copied directory from a moved one. Both, and another member of the group, still refuse and name the remedy, because there a rollback could split the transaction.

**Tests.** `test_restored_backup_discards_a_record_without_the_deciding_instance`, `test_moved_data_directory_needs_the_instance_that_decides_a_commit`, and
`test_copied_data_directory_rolls_back_without_the_deciding_instance` as an expected failure.
