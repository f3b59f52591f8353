# A copy spread one member's damage

**Found.** By an independent test of catch-up. One checksum block of the primary was damaged. After each standby had caught up by
a copy, all three members had 240 damaged pages.

**Cause.** A damaged page counted as a difference, and the 16 hints of failed reads repaired only a few pages.

**Fix.** The primary queues each damaged page for repair until it is written again or no in-sync member has it, and a copy waits
for that while repairs make progress. A copy with damaged pages takes up to 2 s longer if nobody can repair them.

If no in-sync member has the page, the returning member's may be the last one, or may be stale: the lost record can hide a newer write. Equal bytes in both
pages files prove nothing, because the primary's disk may have dropped that write. So while a listed member is out of sync, each checkpoint round of the others adds its pages and
truncations to the file `changed_pages`, before the tail moves. The member keeps a page that is older than the point where the two logs part, if the file covers everything from there to the primary's recovery and
does not have the page. That includes a former primary with uncommitted batches.

The file errs towards "changed". A page still becomes `CORRUPT` on both members in these cases:

- It shares its bit with a changed page. There are 16 bits per KiB of log, up to 33 million.
- The primary did not see the member leave in its own term, and the page was then still in its log.
- The file is lost too, release 0.4.0 has run meanwhile, or the primary has since been copied or has skipped LSNs in a forced promotion.
- The primary changes or restarts during the member's copy, which forgets where the logs parted.

The bytes stay in both pages files, for `salvage --keep-unverified-pages`.

**Cost.** While a member is absent, one more write and sync per checkpoint round, of 1/512 of the log's size and at most 4 MiB.

**Test.** `test_damaged_records_of_the_primary_are_repaired_by_a_copy`, the three `test_returning_member_keeps_...` and
`test_former_primary_keeps_only_the_pages_of_the_common_log` in `tests/fault/test_group_copies.py`.
`test_former_primary_keeps_a_page_that_it_wrote_shortly_before_it_left` shows the second remaining case, and is expected to fail.
