# One stuck checkpoint write stopped all writes (partly fixed)

Found by an independent test of the stated limits.

## Symptom

One write to a pages file took 30 s. Once the log was full, all clients' writes waited for it. Nothing was lost.

## Cause

The tail moved only when all writes of a round had ended.

## Fix

If no transfer to a volume file has ended for 1 s while the log is filling, the round is abandoned like a failed one. Its files stay
locked, and later rounds put all pages into sorted runs. So nothing newer is in the file when the late write lands. The same applies
beside a stuck batch of the sweep, which is never abandoned, and beside the lock of a killed predecessor. A requested checkpoint starts again
after the stall. Repeating the write was rejected, because the first could land after a newer version.

Four runs of 28 s with one stuck write, sync or read-back at a time, kills of the checkpointer and power losses lost none of
471,616 page writes. In 38 of their 41 rounds of faults the slowest write took at most 0.8 s.

Still open, and not attempted for lack of time, because no other place can take the pages or the record:

- The spare space is full or disabled, or the stuck call is on the spare file, the catalog or the manifest. A checkpointer that is
  killed during a stuck sync sometimes keeps the spare file locked too.
- An extension of the stuck volume is pending. The tail cannot pass it without that volume's files.

## Test

`tests/fault/test_stuck_checkpoint_write.py`; the cases without spare space and with an extension are expected failures.
