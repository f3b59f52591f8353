# A standby stayed out of sync for a volume that no longer existed

**Found by** an independent test of groups. A volume fitted on two of three members, and was deleted again.
The third did not return, so the next failure stopped the group.

**Cause.** Its log was a prefix, so each session replayed the creation and failed.

**Fix.** A member reports the volume record that it could not apply. If the volume no longer has that size and the member is not awaited, the primary orders
a copy. It does not do so earlier, because a copy that cannot complete would leave the disk unfit for `promote --force`.

**Test.** `test_standby_rejoins_once_a_deletion_makes_the_volumes_fit` in `tests/fault/test_group_disk_space.py`.
