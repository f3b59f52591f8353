# A forced promotion broke the roll-forward

Found by an independent test of the fixes for groups.

## Symptom

After `promote --force`, `restore --wal-dir` of an earlier backup reported a gap. With `--allow-stale-pages` it omitted the intact
writes from before the promotion.

## Cause

The promotion raises the LSN without a batch, so that no version repeats. The search took all earlier batches for overwritten
ones.

## Fix

The intact chain from the backup's LSN is kept, however old it is.

A member with every write skips no LSNs. Otherwise the first batch after the skip has the log's previous end as its
`durable_lsn`, which tells it from the gap of a copy. The log continues at the same position of the ring, so it overwrites
nothing early. For that the promotion waits up to 1 s per 4 GiB of log, during its checkpoint; if that exceeds 5 s, it takes
another position. After a crash just before that batch, or if earlier batches are overwritten, the restore reports a gap.

## Test

`test_restore_applies_the_writes_around_a_forced_promotion` in `tests/fault/test_salvage_faults.py`.
