# The refill listed every evicted page, and read on during a shrink

**The list.** A grow listed all pages that any shrink had evicted: 51,808 for a grow of 8,192 frames. So a small grow after a shrink for memory pressure
took memory in proportion to the former pool. The scan now keeps only as many of the hottest pages as the grow has added frames.

**The shrink.** A drain lowers the allocation limit below the committed size, which the loader took for a start that still adds frames. It read its whole plan
and discarded every page (0 of 6,808 loaded), also if the shrink was then rolled back. It now pauses until the shrink has committed or is rolled back.

Tests: `test_grow_lists_only_the_hottest_pages_that_fit_the_added_frames` and `test_refill_pauses_during_a_shrink_and_continues_after_its_rollback`.
