# An old disk won against members with every write

**Found by** an independent test of failover. With `--min-copies 1`, the only in-sync member returned with an old directory, or two members exchanged addresses.
The old pages were served and copied to the others.

**Cause.** The log comparison covered only in-sync members, and a directory inherited that state from its address.

**Fix.** An unconfirmed disk needs every listed member (see `empty-member-confirms-old-key.md`). Any reachable member with the writes of a later term blocks a
claim, and so does any longer log if the only in-sync disk is unconfirmed. `waiting_for` names the member to force. If several in-sync disks are all
unconfirmed, the claimant fetches a removed member's longer log; blocking there stopped a simulated group with one old disk. Blocking on every longer log was rejected: a removed member can hold an
uncommitted batch, but cannot claim.

A member now stores each configuration before it proposes the next, and the only in-sync member changes the number once more before it serves. A key that is
over one number ahead of its disk then proves that the disk is old, even if no other member has the writes. This adds one etcd request to such a start.

While it takes writes alone, it also changes the number every 30 s. A more recent copy is found by a host witness, which members now have too. It refuses
no start: the file `group` records that the disk is an older copy, and such a disk claims only beside a confirmed in-sync one.

Still open: a copy from within the last two changes returns together with the host's `/var/tmp`, or on another host, and there is no `--witness-file`. Those
writes were on that host only, so the start sees exactly what a crash at the time of the copy leaves. Closing that needs a write to etcd before each
acknowledgement, but a group must serve while etcd is down.

**Test.** `test_only_in_sync_address_does_not_win_against_a_newer_log` and `test_recent_copy_of_the_only_in_sync_disk_does_not_serve`, whose second case is an expected failure, in
`tests/fault/test_group_outdated_members.py`; `OutdatedMemberTest.OldDiskOfTheLastPrimaryDoesNotServe`; `SoleMemberTest`.
