# A paced grow made no progress while coordinators were killed

**Found by.** An independent review of the stated limits.

**How it showed.** With a kill every 0.2 s, a grow rolled back at its timeout.

**Cause.** Each successor releases the incomplete extent, and pacing kept it from completing one.

**Fix.** A successor populates its first extent at full urgency.

**Test.** `test_grow_advances_while_each_coordinator_is_killed`.
