# A promotion without etcd left no primary

**Found by** an independent test of failover. `promote` just after etcd was paused, or while it refused writes, ended the service for the whole outage.

**Cause.** The primary resigned on the strength of a read that could be 1.5 s old.

**Fix.** It first raises the configuration number, and the successor must have stored that number and read it from etcd. This adds up to 100 ms, during which the primary
serves.

etcd can still fail between that change and the claim. So the resignation is only an offer, which the primary revokes after 1 s, when its earlier leases
have ended. A claimant whose request fails for 1 s forgets its claim, as a restart would, and follows the primary again. If that claim still applies, its term has no
primary: the old one can remove nobody, so every in-sync member keeps every write, and the next term follows after a grace period. A successor of release 0.4.0
does not withdraw its claim.

**Test.** `test_promotion_without_etcd_leaves_the_primary_serving` and `test_group_serves_if_etcd_fails_during_a_switchover` in `tests/fault/test_group_role_changes.py`;
`OutdatedMemberTest.GroupServesIfEtcdFailsAtAnyTimeOfASwitchover`.
