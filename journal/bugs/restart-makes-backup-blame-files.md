# A backup that raced a restart blamed the files

**Found by** a review of the host witness.

**Symptom.** The backup failed with "it is an older copy", and advised restoring a backup or removing the witness.

**Cause.** It read the manifest before the restart, and the host witness after it.

**Fix.** It reads the manifest again, and then asks only for a repetition of the backup.

**Test.** `test_backup_that_races_a_restart_does_not_blame_the_files` in `tests/fault/test_backup_completeness.py`.
