# Beside a primary of 0.4.0, a restart of etcd prevented a later failover

**Found by** an independent test of the fix in `restored-etcd-two-primaries.md`, which caused it. With `--min-copies 1`, an upgraded
standby waited for `promote --force`.

**Cause.** A restarted etcd server counts only after a change of the key, which a primary of 0.4.0 does not make.

**Fix.** Such a primary's confirmation suffices. A second etcd cluster is therefore detected only once the primary is upgraded.

**Test.** `OutdatedMemberTest.EarlierRestartOfEtcdPreventsNoFailover`.
