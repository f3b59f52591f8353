# A read-back confirmed an unsynced batch

Found by an independent test of the stated limits.

## Symptom

A killed `wal_writer` had a stuck write. An unreported failed sync discarded its successor's repetition, and the stuck write
landed between the successor's sync and its read-back. A power loss then lost the acknowledged page.

## Cause

A matching read proves durability only if no write supplied the bytes after the sync.

## Fix

Each write that may be late can falsify one read, so it requires one more sync and read. A predecessor counts as two writes for
the batches that it had ordered; a takeover beside its I/O thus costs two more syncs. Rejected: `RWF_DSYNC` is a write and then a
sync, so it has the same window, and one read before the sync is falsified by the same faults in another order.

## Test

`test_late_write_before_a_read_back_does_not_confirm_the_batch` in `tests/fault/test_late_log_writes.py`.
