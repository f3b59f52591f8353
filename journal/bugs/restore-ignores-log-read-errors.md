# `restore` took a read error for the log's end

Found by an independent test of the operator's tools.

## Symptom

With `EIO` from the log's disk, `restore --wal-dir` exited with 0 and applied nothing.

## Cause

The search skipped unreadable blocks, so they made a gap only before a readable header.

## Fix

An unreadable block within recovery's lookahead after the end, or in the images of a last batch, is a missing range. The restore
then creates nothing without `--allow-stale-pages`.

## Test

`test_restore_reports_an_unreadable_end_of_the_log` in `tests/fault/test_salvage_faults.py`.
