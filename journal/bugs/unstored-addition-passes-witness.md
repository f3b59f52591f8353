# A primary that had not stored an addition served old pages

**Found by** an independent test of groups. With `--min-copies 1`, the only in-sync member added another, and crashed before its disk had that change. The other took over, wrote and was lost.
After a restore of etcd or the loss of its key, the first one served old pages from its intact disk.

**Cause.** The witness of the configuration followed the disk, so both lacked the addition, and the witness vouched for that disk.

**Fix.** Before a member sends anybody a configuration that adds an in-sync member to its stored one, it writes that number to the second field of the witness in `/dev/shm`.
A start whose disk is behind it is no longer vouched for, so it needs the other members unless etcd has run all along.

**Cost.** If a member crashes during an addition, etcd restarts, and the added member is lost, the group needs `promote --force`.

**Test.** `test_member_that_has_not_stored_an_addition_waits_for_the_added_member` in `tests/fault/test_group_metadata_faults.py`.
