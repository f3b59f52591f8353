# After a restart of etcd, the in-sync members waited for a removed one (partly open)

**Found by** a comparison of the manual with that of 0.4.0. The fixes in `empty-member-confirms-old-key.md` and `restored-etcd-two-primaries.md` caused it.
With one member dead, a restart of the other two needed `promote --force` if etcd had restarted or lost the key.

**Cause.** Nothing told these disks from older copies, beside which the dead member might have newer writes.

**Fix.** Members have host witnesses. The in-sync members suffice if each disk was checked, at every start since its last confirmation, against a witness that
no snapshot of the host's disks includes: the files in `/dev/shm`, or `--witness-file` if each write needs an in-sync member. One such disk is not enough, because the other can have served with the dead member.

**Still open.** In each row, the running members have the same disks, memory and replies of etcd in both histories, so no rule can serve in only the first.
They wait for the missing member or `promote --force`, and `waiting_for` says so.

| History in which the group should serve | History in which it has old pages |
|---|---|
| A member is dead or emptied, and etcd restarts with the others. One of those has rebooted without `--witness-file`, or its disk lacks the last configuration | That host and etcd have returned to a snapshot, since which the third member has served |
| With `--min-copies 1`, or without an intact disk in the third member, the primary is lost while etcd restarts | The standbys were cut off, the primary served without them, and a copy of etcd's directory was put back |

Rejected: trusting the witness in `/var/tmp`, which a snapshot of the host includes; taking a growing Raft index as proof of an ordinary restart, because a copy of etcd's
directory has one too.

**Test.** `test_in_sync_members_suffice_after_a_restart_with_etcd` and `test_standby_takes_over_if_etcd_restarts_while_the_primary_is_lost` in
`tests/fault/test_group_outdated_members.py`. The last case of each is an expected failure.
