# No promotion moved a group away from a stalled disk

**Found by** an independent test of the fix in `promote-without-etcd.md`, which caused it. `promote` timed out while the primary's data
directory stalled.

**Cause.** The primary waited until its own disk had the change with which it tests etcd.

**Fix.** A switchover needs that change only on the successor's disk.

**Test.** `test_promotion_does_not_wait_for_the_stalled_disk_of_the_primary` in `tests/fault/test_group_role_changes.py`.
