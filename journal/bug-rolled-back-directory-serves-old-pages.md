# A rolled-back directory serves old pages (open)

Found by an independent test of the stated limits.

## Symptom

Without `--witness-file`, a snapshot of the whole data directory starts and serves its pages.

## Cause

The snapshot is consistent.

## Fix

None is possible inside the directory. After a rollback of the disk, the start has exactly the input of the correct start that
followed the snapshot, inode numbers and times included. It must accept one, so it accepts both. A rollback by copying files
changes their times, but so does every permitted move or copy.

The state must therefore be on storage that the rollback spares, which only the operator can name. The packaged unit does so by
default. A default for the plain command, such as the user's home directory, was rejected: it can be missing, read-only or part of
the same snapshot, and it would refuse each new instance at a reused path.

## Test

`test_rollback_after_a_crash_gives_no_stale_page` in `tests/fault/test_damaged_log_end.py` is an expected failure.
