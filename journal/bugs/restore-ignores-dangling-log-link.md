# A restore took a dangling link for a missing log

**Found by** an independent test of the operator's tools.

**Symptom.** While the disk of a linked log was unmounted, `restore --wal-dir` restored the backup alone, replaced the link and exited with 0.

**Cause.** `ENOENT` through the link counted as an empty log directory.

**Fix.** Such a link is refused.

**Test.** `test_restore_refuses_a_linked_log_whose_target_is_missing`.
