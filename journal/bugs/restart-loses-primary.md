# A primary's restart of over 1 s caused a failover

**Found by** independent tests of failover, RESP and the operator's tools. Waiting requests got `READONLY`.

**Cause.** The new process's first heartbeat no longer announced the restart, so the standbys claimed before it had compared logs.

**Fix.** It announces the restart until it has claimed its term. Unlike a deadline on the standbys, that works while they run 0.4.0.

**Test.** `test_slow_restart_fails_no_request[primary]` in `tests/fault/test_group_role_changes.py`.
