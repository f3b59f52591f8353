# A deleted volume's saved file refused starts

Found by an independent test of the fixes for files.

## Symptom

After the documented remedy of deleting the volume, its `ID.checksums.saved` refused backups and starts.

## Cause

The new check for saved files ignored whether the volume exists.

## Fix

It skips a saved file without a pages file.

## Test

`test_saved_file_of_a_deleted_volume_refuses_nothing` in `tests/e2e/test_older_files.py`.
