# A refused adoption made `restore` report a lost file

**Found.** By an independent test of the fixes. After `volume adopt` had refused a file on another file system, `restore
--wal-dir` refused a complete log.

**Cause.** The fix for [adopted pages in a restore](restore-zeroes-adopted-volume.md) relies on an empty batch, which was
logged before the file was linked and read.

**Fix.** That batch is now the last step before the catalog update. Only a failure between those two still gives the false report.

**Test.** `test_refused_adoption_leaves_the_log_complete` in `tests/e2e/test_restore_completeness.py`.
