# A started copy took its original's log

**Found by.** An independent test of the fixes for files.

**How it showed.** While the original's disk was unmounted, a copy that already had its own log was given the original's `--wal-dir`. It lost its own writes.

**Cause.** The two logs were compared only by length, as if one were a copy of the other.

**Fix.** While the recorded log names this directory, a log that names another is refused.

**Test.** `test_started_copy_is_refused_the_log_of_an_original_that_it_cannot_find` in `tests/e2e/test_directory_copies.py`.
