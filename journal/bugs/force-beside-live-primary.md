# A forced promotion beside a serving primary lost writes

**Found by** an independent test of failover. Two healthy members with `--min-copies 1` lost acknowledged writes within five forced promotions.

**Cause.** The standby stopped following once the switchover began. The primary removed it and acknowledged the writes in flight alone. Its heartbeat then had no log rank,
which counted as older.

**Fix.** The successor keeps following, a primary proposes nothing during a switchover, and a forced claim waits for the rank of every reachable member.

**Test.** `test_forced_promotion_beside_the_serving_primary_loses_no_write` in `tests/fault/test_group_outdated_members.py`.
