# A replaced host continued and erased newer writes

**Found by** an independent test of failover. A paused standby was replaced under its address. When it continued, it claimed a term without comparing logs.

**Cause.** A process trusted its log until it restarted or copied, and the key listed its address as in sync again.

**Fix.** Trust ends with a skipped configuration number or a removal. It returns only when the primary's heartbeat lists the member and the local log has
that heartbeat's committed LSN. A primary skips a number when an in-sync address has no log, because a group of two changes no member in a replacement.
No term begins while an in-sync follower has a longer log: the claimant fetches it, or resigns without trust after 2 s without progress.

If a primary dies just after a standby has missed a number, and before its next heartbeat, that standby needs the comparison. Member ids were rejected: they need
a new format, and a restart would wait for the replaced host.

**Test.** `test_replaced_host_that_continues_does_not_win` in `tests/fault/test_group_outdated_members.py`; `OutdatedMemberTest.ReplacedHostDoesNotTakeOver`.
