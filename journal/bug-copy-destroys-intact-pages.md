# A copy spread one member's damage

**Found.** By an independent test of catch-up. One checksum block of the primary was damaged. After each standby had caught up by
a copy, all three members had 240 damaged pages.

**Cause.** A damaged page counted as a difference, and the 16 hints of failed reads repaired only a few pages.

**Fix.** The primary queues each damaged page for repair until it is written again or no in-sync member has it, and a copy waits
for that while repairs make progress. A member also keeps its page if its log is a prefix of the primary's that reaches the
primary's last recovery and copy, because only those two lose a version. Keeping it in other cases was rejected: the lost record
may hide a newer write. So a page is still lost if no in-sync member has it, and the primary has restarted since the returning
member left. A copy with damaged pages takes up to 2 s longer if nobody can repair them.

No safe fix exists for that case. Equal bytes in both pages files prove nothing: if the page was written again and the primary's disk dropped that write, both
disks are as they would be without it, apart from the lost record. Keeping the page would then serve a stale one.

**Test.** `test_damaged_records_of_the_primary_are_repaired_by_a_copy` and `test_returning_member_keeps_no_page_that_may_be_stale`
in `tests/fault/test_group_copies.py`.
`test_returning_member_keeps_a_page_that_nobody_can_prove_current` shows the remaining case, and is expected to fail.
