# A backup omitted a last batch that recovery repairs

**Found.** By an independent test of the fixes. After a kill and one damaged byte in the last acknowledged image, the backup had
the previous page, and the next start the new one.

**Cause.** The backup's reader did not use the batch's parity.

**Fix.** It repairs the image in memory.

**Test.** `test_last_batch_is_repaired_from_its_parity` in `tests/fault/test_backup_completeness.py`.
