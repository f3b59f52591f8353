# A miss waits if its read and the repetition are both stuck

**Found by** a review of the recorded limits.

**Symptom.** The request exceeds 2 s, although a third read would succeed.

**Cause.** A read is repeated only once.

**Not fixed.** A stuck read cannot be cancelled, and keeps its buffer and possibly a kernel thread. Two stuck reads of one page usually mean a stalled device, in which further
repetitions serve nothing and exceed the bounds that `test_stuck_reads.py` asserts.

**Test.** `test_miss_outlasts_a_stuck_read_and_its_stuck_repetition`, as an expected failure.
