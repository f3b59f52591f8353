# An empty member confirmed an old configuration

**Found by** an independent test of failover. After a power loss, etcd and one member returned empty. That member and a removed one rewrote the key and served old pages.
The only current member then copied from them.

**Cause.** A member repeats the newest configuration that it is told, and that counted as a confirmation. A standby obeyed every order to copy.

**Fix.** The file `group` records whether the disk had every committed batch in the configuration that it stores, and heartbeats carry that. If an in-sync
member lacks it, rewriting the key and claiming after a start need every listed member. With one member dead and another's disk replaced, a restart of the third
therefore needs `promote --force`.

etcd and every in-sync disk can also return to one earlier state while the newest member is down or emptied. So every listed member is needed too, with a disk that is
not empty, if etcd has restarted since the disk was last confirmed. That does not apply if an in-sync member has run since its own confirmation, or if witnesses exclude a
rollback; see `etcd-restart-needs-removed-member.md`. `pagepool restart` of the primary counts as running, and a member renews the date in `group` after each restart of etcd.

If the witnesses return to that state too, or the restored key does not list the newest member, nothing knows of its writes. That is a rollback of the whole system, as in
`rolled-back-directory-serves-old-pages.md`. When it returns, it refuses a copy if its log has blocks after the gap of a term that the primary lacks, unless
a later term was forced.

Rejected: denying empty members a vote, because no group could be founded; requiring every member although etcd has kept running.

**Test.** `test_empty_member_confirms_no_outdated_configuration`, `test_rolled_back_disks_and_key_do_not_serve_without_the_newest_member`,
`test_rolled_back_disks_and_key_do_not_serve_beside_an_emptied_member` and `test_member_keeps_the_writes_that_its_primary_lacks` in `tests/fault/test_group_outdated_members.py`; `OutdatedMemberTest` with seeds.
