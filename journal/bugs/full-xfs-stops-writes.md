# Scattered writes failed on a full XFS

Found by an independent test of storage.

## Symptom

After about 200,000 scattered first writes to an allocated volume, with 1 KiB blocks, checkpoints got `ENOSPC` and all writes
failed.

## Cause

Each first write splits an unwritten extent. XFS takes the blocks of its extent tree from a pool of 8,192, which only freed blocks
refill.

## Fix

On XFS, `extent_reserve` holds 36 bytes per page (0.44% with 8 KiB pages). While the disk is full, each new extent frees
its share. Waiting for `ENOSPC` was rejected, because writes fail after 1 s of failing checkpoints. Writing zeros
to new volumes would make their creation as slow as a full write.

## Test

`tests/fault/test_extent_reserve.py` checks the reserve and its release. The exhaustion itself takes over a minute to reach.
