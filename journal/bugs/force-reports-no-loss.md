# A forced promotion denied a loss

**Found by** an independent test of failover. A standby missed its removal, and etcd was restored. `promote --force` printed that no write was lost.

**Cause.** The restored key equalled the member's configuration.

**Fix.** That message needs the proof that an unforced claim needs; see `restored-etcd-two-primaries.md`.

**Test.** `test_member_that_has_missed_its_removal_distrusts_a_restored_key` in `tests/fault/test_group_outdated_members.py`.
