# A replaced coordinator spent a shrink's extended timeout on finished work

**Found by** a failure of `test_coordinator_death_while_a_pin_blocks_the_shrink` on a busy machine.

**Symptom.** Beside a process that kept the disk busy, two of three runs rolled back, and the third committed after 5.4 of its 7 s.

**Cause.** The two rollbacks were right: the test's mode is `--drain-mode checkpoint`, so its timeout of 2 s included a checkpoint of the pages that it had just written.
In the third run, the successor of the killed coordinator withdrew the pending kill request, checkpointed again, and waited another 2 s for the same pins.

**Fix.** A successor keeps those requests, and skips the checkpoint once the timeout has been extended. The test checkpoints before it resizes; its timeout is unchanged.

**Test.** That one, whose outcome without the fix depends on the disk.
