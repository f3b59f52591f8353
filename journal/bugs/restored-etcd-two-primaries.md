# A restored etcd gave two primaries

**Found by** an independent test of failover. With `--min-copies 1`, a cut-off standby was removed, and then reached a restored etcd. It served beside the primary.

**Cause.** Only voters kept a removed member from claiming with a restored key, and `--min-copies 1` needs none. An empty directory also counted as one.

**Fix.** A restore restarts every etcd server. So a standby may rely on the key if the server that answered has run since a serving primary last confirmed the standby.
It knows that from the age of its connection, or from `process_start_time_seconds` and the `Date` header of that server's `/metrics`. Otherwise, fewer than
`--min-copies` listed members may lack an intact disk with the same configuration.

With `--min-copies 1`, a standby therefore needs the other members or `promote --force` if etcd restarts while the primary is lost. Distrusting every gap in
etcd's answers was rejected: etcd often shares the lost host, and then elects a leader.

A second cluster that was restored earlier has run long enough. So a server with another cluster id or start time counts only once a change of the key has
arrived through it, and the primary makes one for that purpose. An old value that somebody writes shows in the key's count of writes, which then rises by more than
its number. A member that has only ever used the second cluster misses the change that admits it.

A restored key also lacks the members that joined later, so each free position counts as an unknown member. A member that a fourth address has replaced can
return with its old disk, and confirm the restored key to a standby that was cut off all along. `etcdctl snapshot restore` keeps the revision but begins a
new Raft log, so the standby finds it by the index in `/metrics`, and then needs every listed member. So does a primary that loses a standby just then.
An older copy of a member's disk, as its host witness shows, confirms nothing.

Still open: the same with a copy of etcd's directory, which includes the Raft log, or without `/metrics`, or [after more Raft entries](etcd-activity-hides-snapshot-restore.md). Those two members see exactly what they see when the
primary is lost while etcd restarts, which must fail over. Requiring one of them to store the replacement was rejected: a fourth address must be able to
join the last member. `promote --force` does not rely on such witnesses.

**Test.** `test_restored_key_does_not_hide_a_member_that_it_lacks`, whose third case is an expected failure,
`test_member_that_has_missed_its_removal_distrusts_a_restored_key`, `test_second_etcd_gives_no_second_primary`,
`test_standby_distrusts_an_old_value_that_it_had_not_read` and, for the failover that must remain,
`test_standby_with_min_copies_1_takes_over_after_a_gap_in_its_connection_to_etcd` in `tests/fault/test_group_outdated_members.py`.
