# One wrong read destroyed a page

Found by an independent test of storage.

## Symptom

One misdirected read of the log made a checkpoint skip an intact image. The page was `CORRUPT` from then on.

## Cause

The first checksum mismatch was final.

## Fix

Data counts as damaged only after 8 reads: in checkpoints, in the check for a torn batch, in the loader of checksum records, and
in the offline reads and copies of pages. Only damaged data costs more reads.

## Test

The tests of misdirected reads in `tests/fault/test_read_faults.py`.
