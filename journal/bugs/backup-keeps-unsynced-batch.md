# A backup had a batch that a power loss then removed

**Found by.** A review of the backup.

**How it showed.** After a kill before a batch's sync, a backup had its pages. After a power loss the instance lacked them, and reused their LSNs.

**Cause.** The backup assumed that the next start recovers every batch that it can read.

**Fix.** It syncs the log of a stopped server that ends with such a batch, and then reads the headers again.

**Test.** `test_unsynced_batch_in_a_backup_survives_a_power_loss` in `tests/fault/test_backup_completeness.py`.
