# `salvage` ignored the log below a moved data directory

Found by an independent test of the operator's tools.

## Symptom

After a move, `salvage` created an empty log at the old path, and lost the writes of the intact one.

## Cause

It used the manifest's absolute path, unlike a start.

## Fix

It looks below its own directory as a start does, and accepts a damaged log there if the recorded directory is missing or belongs
to another copy.

## Test

`test_salvage_uses_the_log_below_its_own_directory` in `tests/fault/test_salvage_faults.py`.
