# A member's warm-up read pages during its copy

**Found by** a review of the code and an independent test of groups. The member reported intact pages as corrupt, and the primary gave them
new versions, so `IFVERSION` failed without a write.

**Cause.** A copy marks its pages as damaged while it writes them, and the warm-up's failed reads became repair requests. By the code, a
paused warm-up could also cache a page that the copy had replaced with another of the same LSN.

**Fix.** A member's warm-up runs only while the member is synchronized with its group.

**Test.** `test_warm_up_reads_no_page_during_a_copy` in `tests/fault/test_group_copies.py`.
