# An etcd without /metrics prevented failovers

**Found by** a review of the fix in `restored-etcd-two-primaries.md`, which caused it. Behind a proxy that closes the connection on
which it refuses `/metrics`, a standby with `--min-copies 1` never took over.

**Cause.** The metrics were read on the connection whose age is the only other proof that etcd has kept running.

**Fix.** They use a connection of their own. A connection that was idle for 2 s is replaced, since an HTTP proxy can keep it open across a
restore.

**Test.** `test_failover_with_min_copies_1_needs_no_metrics_of_etcd` in `tests/fault/test_group_role_changes.py`.
