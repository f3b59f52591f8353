# A replaced host continued and erased newer writes

**Found by** an independent test of failover. A paused standby was replaced under its address. When it continued, it claimed a term without comparing logs.

**Cause.** A process trusted its log until it restarted or copied, and the key listed its address as in sync again.

**Fix.** Trust ends with a skipped configuration number or a removal. It returns only when the primary's heartbeat lists the member and the local log has
that heartbeat's committed LSN. A group of two changes no member in a replacement, and the new host may have a copy of the directory. So each start of an instance has
a random id. The primary skips a number for each new id at an in-sync address, and that member follows only once the primary's heartbeat names its id.
A restart of a needed standby therefore costs one write to etcd, which the primary must reach.
No term begins while an in-sync follower has a longer log: the claimant fetches it, or resigns without trust after 2 s without progress.

The other standbys keep their trust; see `skipped-number-blocks-failover.md`. Stored member ids were rejected: they need
a new format, and a restart would wait for the replaced host.

**Test.** `test_replaced_host_that_continues_does_not_win` and `test_host_whose_copy_took_its_address_does_not_win` in `tests/fault/test_group_outdated_members.py`; `OutdatedMemberTest.ReplacedHostDoesNotTakeOver`.
