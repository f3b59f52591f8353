# One stuck checkpoint write stops all writes (open)

Found by an independent test of the stated limits.

## Symptom

One write to a pages file took 30 s. Once the log was full, all clients' writes waited for it. Nothing was lost.

## Cause

The tail moves only when all writes of a round have ended.

## Fix

None yet. Two designs were examined, and neither was built:

- Repeating the write and committing the round. The first write can then land after a later round has stored a newer version,
  whose log image is gone. Making only that later write wait helps only until a client rewrites one of those pages.
- Spilling later rounds to sorted runs. The format counts a page as merged once the sweep has passed its key, so the sweep would
  have to stop at the stuck page, also after a kill of the checkpointer. That only postpones the wait until the spare space is
  full, and does nothing without spare space.

A complete fix needs a new format that keeps single pages outside their volume file for any length of time. A mistake there loses
acknowledged writes, so the wait stays. A larger `--wal-size` covers a longer stall.

## Test

`tests/fault/test_stuck_checkpoint_write.py` is an expected failure.
