# An interrupted salvage made older volume files current

Found by an independent test of the operator's tools.

## Symptom

`salvage` was killed after it had replayed a resize of a volume with older files. Those pages were then served as verified.

## Cause

The replay raised the file version while the old records were still valid.

## Fix

The outdated checksum files are emptied and synced first.

## Test

`test_interrupted_salvage_does_not_make_older_volume_files_current` in `tests/fault/test_salvage_faults.py`.
