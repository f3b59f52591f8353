# Restarts or leases hid the restore of an etcd snapshot (partly open)

**Found by** an independent test of the fix in `restored-etcd-two-primaries.md`. Before a cut-off standby reached the restored etcd, that restarted twice or granted 30 leases.
The standby then served old pages with a member that a fourth address had replaced.

**Cause.** A restore showed only while the Raft index was below the revision. Restarts and leases raise the index and no revision.

**Fix.** Another cluster id counts as a restore too. `etcdctl snapshot restore` gives one with a new `--initial-cluster-token`, which the manual now asks for.

**Open.** With the old token, no fix is possible. After enough entries, the ids, the revision, the Raft term and the index are those of an etcd that has only restarted while the primary was lost,
and the standby must take over then. Comparing with the last index seen would tolerate only as many more entries as that index had.

**Test.** `test_leases_do_not_hide_a_restore_of_etcd` in `tests/fault/test_open_remainders.py`. The case with the old token is an expected failure.
