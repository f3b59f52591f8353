# Another user's copy of an instance was refused

Found by an independent test of the fixes for files.

## Symptom

A complete copy with its own log did not start, because its user could not read the original's log.

## Cause

The new refusal of a log copy beside an unreadable original also applied to copies of the data directory.

## Fix

A copied data directory ignores an original log to which it has no access.

## Test

`test_copy_of_another_user_needs_no_access_to_the_original_log` in `tests/e2e/test_older_files.py`.
