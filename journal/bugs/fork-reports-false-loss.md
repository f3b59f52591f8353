# A handle reported a loss that had not happened

**Found by** an independent test of the library.

**Symptom.** After a `fork` or a thread's exit with unflushed deferred writes, and a restart, writes failed and the flush returned `OUTCOME_UNKNOWN`.

**Cause.** The handle no longer had the memory of the start that could confirm its versions.

**Fix.** After a thread's exit the handle keeps that mapping while it has such versions. For a child, a clean stop or else the next start copies the final committed and discarded LSNs to `DIR/starts`,
including the batches that recovery has committed. The recovered LSN alone would confirm versions that a log failure had discarded. The start reads them through a header that is the same in every layout,
and a handle takes its versions to the next library. The outcome stays unknown if no process maps a crashed start, since nothing else knows of its log failures, and in a library of 0.4.0.

**Test.** `test_inherited_deferred_write_is_confirmed_after_a_restart`, `test_child_confirms_an_inherited_write_after_an_upgrade`,
`test_child_confirms_an_inherited_write_although_no_process_maps_its_start` and `test_child_learns_whether_a_crash_lost_an_inherited_write`.
