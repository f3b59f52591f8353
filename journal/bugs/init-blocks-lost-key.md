# An empty member with --init blocked the repair of a lost key

**Found by** an independent test of failover. It created a new group in an empty etcd, and the intact members waited for ever.

**Cause.** A key of another group id was never replaced.

**Fix.** A key without any claim counts as missing for the members of a group that has had one. Such a group has acknowledged nothing.

**Test.** `test_empty_member_with_init_does_not_block_a_lost_key` in `tests/fault/test_group_outdated_members.py`.
