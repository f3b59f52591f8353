# A large write never got its frames

**Found by** an independent test of the core.

**Symptom.** In a small or fully pinned pool, a write of 1,024 pages retried without end beside small writes or stopped writers.

**Cause.** It needs all of its frames at once. Small writes had their own budget, and no budget or watchdog covered the frames of a process that was stopped inside a write.

**Fix.** A write that has retried for 50 ms gets the only grants, in every second interval of 250 ms, so that other writes go on if that does not help. Meanwhile the watchdog treats an attached
process that holds frames in a step like one that blocks a shrink. Such a process can now be killed without a resize.

**Test.** `test_blocked_writers_do_not_keep_the_frames_that_a_write_needs` and `AdmissionQueueTest.SmallWritesPauseForAStarvedWrite`.
