# A standby stayed out of sync after another volume made room

**Found by** an independent test of the fix in `deleted-large-volume-keeps-standby-out.md`. A new volume was created, and the one that it replaced was deleted.

**Cause.** A copy was ordered only if the failed volume itself had shrunk, so each session replayed the creation before the deletion.

**Fix.** The member also reports the total size that it failed to reach, and gets a copy once the primary's volumes are smaller.

**Test.** `test_standby_rejoins_once_a_deletion_makes_the_volumes_fit` in `tests/fault/test_group_disk_space.py`.
