# An empty member confirmed an old configuration

**Found by** an independent test of failover. After a power loss, etcd and one member returned empty. That member and a removed one rewrote the key and served old pages.
The only current member then copied from them.

**Cause.** A member repeats the newest configuration that it is told, and that counted as a confirmation. A standby obeyed every order to copy.

**Fix.** The file `group` records whether the disk had every committed batch in the configuration that it stores, and heartbeats carry that. If an in-sync
member lacks it, rewriting the key and claiming after a start need every listed member. With one member dead and another's disk replaced, a restart of the third
therefore needs `promote --force`.

A standby also refuses a copy if its log has blocks after the gap of a term that the primary lacks, unless a later term was forced. That covers the case that
nobody can detect: etcd and every in-sync disk return to one earlier configuration while the newest member is down. Each running process then sees exactly
what it would see after an ordinary restart at that earlier time. They serve old pages, but the newest member keeps its own if it has a later term. Later writes of the same term look like uncommitted ones.

Rejected: denying empty members a vote, because no group could be founded; always requiring every member, because two of three could not restart.

**Test.** `test_empty_member_confirms_no_outdated_configuration` and `test_member_keeps_the_writes_that_its_primary_lacks` in `tests/fault/test_group_outdated_members.py`;
`OutdatedMemberTest` with seeds.
