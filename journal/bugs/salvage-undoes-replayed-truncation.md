# `salvage` undid a truncation that a start had replayed

**Found by.** An independent test of the fix in `salvage-undoes-old-truncation.md`.

**How it showed.** A restart followed a truncation within a second. After the loss of the log, 1,900 truncated pages had their old contents again.

**Cause.** Recovery stored the replayed catalog entry without the truncation's mark.

**Fix.** It stores the marks too, if sorted runs exist and the directory is no member's.

**Test.** `test_salvage_keeps_a_truncation_of_pages_in_a_sorted_run[True]`.
