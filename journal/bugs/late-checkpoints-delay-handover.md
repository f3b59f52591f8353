# A high --checkpoint-start-percent delayed a handover

**Found by** an independent test of groups. With 80, a stalled primary was replaced after 20 s instead of 3 s.

**Cause.** A successor needed 16% of its log free, and healthy standbys kept more than the rest on purpose.

**Fix.** A standby whose checkpoints are not behind counts as having space.

**Test.** `test_standby_that_checkpoints_late_can_replace_a_stalled_primary` in `tests/fault/test_group_stalled_members.py`.
