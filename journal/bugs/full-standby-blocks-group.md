# A volume that did not fit on a standby stopped the group

**Found by** an independent test of catch-up. The creation and every later write waited without bound, and the status showed nothing.

**Cause.** The primary logged the record after only its own allocation, and a logged record cannot be withdrawn.

**Fix.** The primary has its standbys allocate first, and logs the record once `--min-copies` members have the space. A standby keeps its allocation until
the record, the primary's withdrawal or the end of the session, and writes continue meanwhile. It announces that ability after its position, where
release 0.4.0 ignores it. A standby of that release, or one that restarts between the two steps, allocates with the record as before.

A first fix compared the size with the free space in each heartbeat, which missed quotas and other programs. A trial allocation in a temporary file would have left
the same race.

**Cost.** One more round trip for each creation and extension, unless `--min-copies` is 1.

**Test.** `tests/fault/test_group_disk_space.py`.
