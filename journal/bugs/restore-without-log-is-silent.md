# `restore --wal-dir` did not say that it had found no log

**Found by** a review of the restore.

**Symptom.** With the log's disk unmounted, `restore --wal-dir` on the empty mount point restored only the backup and exited with 0. Only the absence of the line "rolling forward" showed it.

**Cause.** The option names both a surviving log and the directory of the new one.

**First fix.** The restore printed the LSN from which writes are not restored, but succeeded, because an empty mount point looks like the replacement of a lost log disk. A script did not notice.

**Fix.** It fails before it creates anything, unless `--allow-stale-pages` is given. Refusing every empty directory would also break a trial restore. So a backup records its instance's log directory, and the restore
continues if the log is still there, or was in the data directory and a witness shows that no start followed. A missing witness first passed for that proof,
so a restore on another host exited with 0 after the log had moved.

**Tests.** `test_restore_refuses_an_unmounted_log_disk` and the three that follow it.
