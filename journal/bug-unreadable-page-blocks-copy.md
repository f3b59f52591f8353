# One unreadable page blocked a copy and all writes

**Found.** By an independent test of catch-up. In a group of two with a replaced disk, one `EIO` on the primary restarted the copy
for ever.

**Cause.** A read error ended the session.

**Fix.** A sector error is treated like a checksum failure: the page is repaired from another member, or read again and then sent
as damaged. The primary keeps reading such a page, at least once a minute in turn, and writes it again if the error was transient.
After 2,048 errors the session ends as before, so that the outage of a whole device does not yield a member of damaged pages.

**Test.** `test_unreadable_page_delays_only_its_own_copy` in `tests/fault/test_group_copies.py`.
