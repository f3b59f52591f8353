# A copy extended a volume before it truncated another

**Found.** By an independent test of catch-up. On equal disks, a member that had missed both operations failed with `ENOSPC` for
ever.

**Cause.** Only deletions were ordered first.

**Fix.** Truncations follow the deletions, before all other operations.

**Test.** `test_copy_truncates_before_it_extends` in `tests/fault/test_group_copies.py`.
