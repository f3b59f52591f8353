# Transient read errors during a copy lost pages

**Found by** an independent test of the fix in `unreadable-page-blocks-copy.md`, which caused it. The new member was promoted, and the
old disk replaced 20 s later. 739 of 800 pages were lost.

**Cause.** Only the primary's session remembered which pages it had sent as damaged.

**Fix.** In each session and term, a member scans its page table for lost versions and requests their repair, until a pass finds none.
Passes without progress slow down to one per minute. Until the repair, such a page has one copy less.

**Test.** `test_lost_versions_are_repaired_without_a_read` and `test_unreadable_page_delays_only_its_own_copy` in
`tests/fault/test_group_copies.py`.
