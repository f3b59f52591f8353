# A change of the log missed a dropped write

Found by an independent test of the operator's tools.

## Symptom

The disk dropped one write of checksum records during a start with a new `--wal-size`. Their pages were then zeros.

## Cause

Only the running server read such writes back.

## Fix

Each offline overwrite of checksum blocks is read back, and a mismatch fails the command while the old log still exists. This
reads 1/512 of the size of each rewritten volume.

## Test

`test_change_of_the_log_detects_a_dropped_write_of_checksum_records` in `tests/fault/test_read_faults.py`.
