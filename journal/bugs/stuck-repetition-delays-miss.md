# A miss waited if its read and the repetition were both stuck

**Found by** a review of the recorded limits.

**Symptom.** The request exceeded 2 s, although a third read would have succeeded.

**Cause.** A read was repeated only once.

**Fix.** It is issued a third time after 1 s, which covers the two stalls of the bound. A stuck read keeps its buffer and possibly a kernel
thread, so that happens only while the process has at most 8 overdue reads; more mean a stalled device.

**Test.** `test_miss_outlasts_a_stuck_read_and_its_stuck_repetition` in `tests/fault/test_stuck_reads.py`.
