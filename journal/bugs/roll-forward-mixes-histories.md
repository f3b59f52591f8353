# `restore --wal-dir` mixed two histories of an instance

**Found.** By an independent test of the operator's tools. After a return to a copy, the new log had a batch boundary at the LSN
of a backup of the abandoned history, and the restore succeeded.

**Cause.** It compared only LSNs and epochs.

**Fix.** The backup record has the checksum of its last batch header, in bytes that were zero, and a log with another header there
is refused. Earlier backups have no such checksum.

**Test.** `test_log_of_another_history_is_refused` in `tests/e2e/test_restore_completeness.py`.
