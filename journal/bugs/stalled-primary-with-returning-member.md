# A stalled primary was not replaced while a member caught up

**Found by** an independent test of groups. No write was answered beside two healthy members.

**Cause.** A handover needed `--min-copies` current followers, and the returning member could catch up only from the stalled disk.

**Fix.** A member that is not in sync counts if it follows and has log space. The successor must still be in sync and current.

**Test.** `test_stalled_primary_is_replaced_while_a_member_catches_up` in `tests/fault/test_group_stalled_members.py`.
