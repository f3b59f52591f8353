# `wal_commit` was ignored for a linked or moved log

**Found by** an independent test of the commit file.

**Symptom.** After a power loss and damage to the last batch, a start with the moved log, or a `restore` through a link, served the previous page.

**Cause.** They looked for the file only beside the log itself.

**Fix.** They also look in the directory that the manifest names, or that has the link, unless another log is there.

**Test.** `test_commit_file_counts_for_a_log_in_another_directory` in `tests/fault/test_damaged_log_end.py`.
