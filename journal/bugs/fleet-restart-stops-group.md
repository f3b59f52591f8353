# `fleet restart` stopped a whole group, and exited with 0

**Found by** an independent test of the operator's tools, with a wrong etcd address in the config files and with etcd down. No member rejoined, and each was reported as restarted.

**Cause.** `POOL.RESTART` replies before a member has rejoined, and only an error reply counted as a failure.

**Fix.** The restart of a host that was the primary or a standby lasts until it is one again, and fails after 15 s. A host that no longer answers the status
is not waited for, because a restart can change its address or password. The restart's own check now also refuses both triggers.

**Test.** `test_fleet_restart_ends_at_a_member_that_does_not_rejoin` in tests/e2e/test_fleet_groups.py.
