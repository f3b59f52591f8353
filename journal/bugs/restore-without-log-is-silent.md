# `restore --wal-dir` did not say that it had found no log

**Found by** a review of the restore.

**Symptom.** With the log's disk unmounted, `restore --wal-dir` on the empty mount point restored only the backup and exited with 0. Only the absence of the line "rolling forward" showed it.

**Cause.** The option names both a surviving log and the directory of the new one.

**Fix.** The restore prints the LSN from which writes are not restored, and the remedy. It still succeeds: an empty mount point looks like the replacement of a lost log disk, and a witness is newer than the backup in both cases.
The unmounted log is not changed, so a second restore applies it. That one needs `--allow-stale-pages` if a witness has the epoch of the first.

**Test.** `test_restore_reports_that_its_log_directory_has_no_log`.
