# An older copy of an idle member's disk passed its witness

**Found by** an independent test of the fix in `etcd-restart-needs-removed-member.md`, which caused it. With `--min-copies 1`, a member added another, which took over
and wrote. The first one's disk and etcd returned to before that addition, and it served old pages.

**Cause.** The witness had only the epoch and the LSN, which a change of the configuration leaves alone.

**Fix.** A second file in `/dev/shm` has the number of the stored configuration, and a disk behind it is unconfirmed. `--witness-file` has no such number, so after a
reboot it counts only if the members that are not in sync are too few to serve. One case remains: a fourth address has replaced an in-sync member, which returns
with its disk, while the other one's rebooted host and etcd return to a snapshot after which that host wrote no page. A number in `--witness-file` would show that; there was no time to build it.

**Test.** `test_older_disk_of_an_idle_member_needs_the_removed_one` in `tests/fault/test_group_outdated_members.py`. The remaining case,
`test_idle_host_that_returns_to_a_snapshot_does_not_serve_with_a_replaced_member` in `tests/fault/test_open_remainders.py`, is an expected failure.
