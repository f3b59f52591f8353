# `restore --wal-dir` rolled forward across a copy

**Found.** By independent tests of the operator's tools and of catch-up. A former primary's log gave a discarded write and lacked
an acknowledged one, with exit code 0.

**Cause.** The primary skipped to exactly the member's end, so the copy left no gap in the log.

**Fix.** The member requests one more LSN. A gap is visible only before a batch, so an idle primary logs an empty one, and the
copy is complete only once the member has it. A member that repeats an interrupted reset requests no further LSN, because a
primary that awaits it could not commit the skip.

**Test.** `test_restore_does_not_roll_forward_across_a_copy` in `tests/fault/test_group_copies.py`.
