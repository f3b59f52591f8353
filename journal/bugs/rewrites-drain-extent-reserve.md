# Rewrites used up the extent reserve of a full XFS

**Found by.** An independent test of the fix for a full XFS.

**How it showed.** Another program kept the disk full. 320,000 rewrites of hot pages emptied `extent_reserve`, and scattered first writes then failed.

**Cause.** Every checkpointed page freed space, also one that added no extent, and the other program took it.

**Fix.** The reserve shrinks by the growth of the extent count that XFS reports. While the disk is full, that costs one query per volume and second.

**Test.** `test_checkpoints_on_a_full_disk_free_space_for_their_extents`.
