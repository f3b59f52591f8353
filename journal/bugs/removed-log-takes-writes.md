# A removed log took writes for 100 ms

**Found by** a review of the log.

**Symptom.** A copy was renamed onto `wal`, a write was acknowledged, and the server was killed. The write was lost, and the start refused.

**Cause.** Only the `file_monitor` noticed, at its next check.

**Fix.** Before it orders writes, the `wal_writer` reads the log's link count, with one `statx` that cannot block. At 0 they wait for the
monitor's error. A log that still has another name loses nothing. Writes that were ordered before the removal are still acknowledged.

**Test.** `test_replaced_log_takes_no_write_before_the_monitor_notices` in `tests/e2e/test_host_witness.py`.
