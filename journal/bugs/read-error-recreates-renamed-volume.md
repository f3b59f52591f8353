# One read error on `initial_volumes` created a renamed volume again

**Found by** an independent test of the start. Reads of the old name returned zeros instead of an error.

**Cause.** Every error counted as a missing file, also in a backup.

**Fix.** The read is repeated. If the file stays unusable, the start creates no `--volume` that may have been renamed or deleted, and keeps an unreadable file. A backup then fails.

**Test.** `test_read_error_does_not_create_a_renamed_volume` in tests/fault/test_restart_checks.py.
