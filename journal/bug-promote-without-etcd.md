# A promotion without etcd left no primary

**Found by** an independent test of failover. `promote` just after etcd was paused, or while it refused writes, ended the service for the whole outage.

**Cause.** The primary resigned on the strength of a read that could be 1.5 s old.

**Fix.** It first raises the configuration number, and the successor must have stored that number and read it from etcd. This adds up to 100 ms, during which the primary
serves. If etcd fails between that change and the claim, the group still waits for etcd: a claim without a reply may yet apply, so the old primary cannot resume.

**Test.** `test_promotion_without_etcd_leaves_the_primary_serving` and, as an expected failure, `test_group_serves_if_etcd_fails_during_a_switchover` in `tests/fault/test_group_role_changes.py`.
