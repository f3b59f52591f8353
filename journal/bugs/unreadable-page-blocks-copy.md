# One unreadable page blocked a copy and all writes

**Found.** By an independent test of catch-up. In a group of two with a replaced disk, one `EIO` on the primary restarted the copy
for ever.

**Cause.** A read error ended the session.

**Fix.** A sector error is treated like a checksum failure: the page is repaired from another member, or read again and then sent
as damaged. The member keeps asking for its repair; see `copy-keeps-transient-read-errors.md`.
After 2,048 errors the session ends as before, so that the outage of a whole device does not yield a member of damaged pages.
That copy still repeats until the reads succeed or the pages are written again. Completing it would let that member take over and replace intact pages.

**Test.** `test_unreadable_page_delays_only_its_own_copy` and, as an expected failure, `test_many_unreadable_pages_do_not_block_a_copy` in `tests/fault/test_group_copies.py`.
