# After a restart, a hit waited for an abandoned disk read

**Found by** an independent test of the library.

**Symptom.** The first call after a restart blocked until a stuck read of the previous start ended, whatever its timeout.

**Cause.** The destruction of a session waited for its reads, whose buffers it frees.

**Fix.** After 20 ms the engines and buffers move to a list of the process. The end of a later session frees those whose reads have ended.

**Test.** `test_stuck_read_does_not_delay_calls_after_a_restart`.
