# A dry run estimated 0.4 s after a grow of 47 s

**Found by** a trial of the manual.

**Symptom.** On a busy host the estimate for a larger grow was a hundred times too low.

**Cause.** It used only constants for an idle host.

**Fix.** It uses the pace of the last grow since the start, if that was slower. The default timeout and the refusal of a short one keep the optimistic estimate, since the host may be idle again. Nothing predicts the first grow.

**Test.** `test_estimate_of_a_grow_follows_the_last_one`.
