# A changed volume file kept the log from being saved

Found by an independent test of the fixes for files.

## Symptom

When `wal` and a volume file were replaced together, the server never wrote `wal.saved`, and its stop lost the current log.

## Cause

The `file_monitor` repaired either volume files or the others.

## Fix

It does both, the others first.

## Test

`test_log_is_saved_although_a_volume_file_is_replaced_too` in `tests/e2e/test_older_files.py`.
