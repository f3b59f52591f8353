# A forced promotion breaks the roll-forward (partly fixed)

Found by an independent test of the fixes for groups.

## Symptom

After `promote --force`, `restore --wal-dir` of an earlier backup reported a gap. With `--allow-stale-pages` it omitted the intact
writes from before the promotion.

## Cause

The promotion raises the LSN without a batch, so that no version repeats. The search took all earlier batches for overwritten
ones.

## Fix

The intact chain from the backup's LSN is kept, however old it is.

Still open: the restore needs `--allow-stale-pages`, because a member's copy leaves the same trace in the log and does lose
writes. The log also continues at another position of the ring, so it can overwrite those batches early. Take a backup after a
forced promotion.

## Test

`test_restore_applies_the_writes_around_a_forced_promotion` in `tests/fault/test_salvage_faults.py`; its default case is an
expected failure.
