# Pages of an interrupted copy returned after their truncation

**Found.** By an independent test of catch-up. A session ended during the copy's write, and the primary then truncated and
extended the volume. After a restart the member served the old page.

**Cause.** The files had the page but the page table did not, so the next comparison found no difference.

**Fix.** The page table marks the pages as damaged before the files change, and such a page is always copied again. Each change of
an entry is one atomic exchange.

**Test.** `test_unpublished_page_of_a_copy_does_not_outlast_its_truncation` in `tests/fault/test_group_copies.py`.
