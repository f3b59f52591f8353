# A checkpoint error outlasted its disk fault

**Found by** an independent test of groups. After two transient sync errors, a standby kept its `checkpoint_error`, so its restart was refused and a stalled primary did not hand over to it.

**Cause.** A failed round makes the sweep due, and only a committed batch clears the sweep's error. If the round's repetition succeeded first, no batch was due any more.

**Fix.** A sweep that has failed stays due until a batch succeeds.

**Test.** `test_failed_sweep_is_repeated_although_it_is_no_longer_due` in tests/fault/test_sorted_runs.py. Without the fix, it is a race that failed in one of two runs.
