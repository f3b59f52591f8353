# Attached processes kept reading from a supervisor whose memory was reaped

**Found by** a review of the recorded limits, and then reproduced with `process_mrelease`.

**Symptom.** After the kill, reads returned pages of the dead instance and writes waited, until a start found its segment.

**Cause.** The C library keeps a thread's list of robust mutexes in private memory. The OOM reaper can free that before the kernel walks it.

**Fix.** The supervisor registers its own list, in a shared mapping, which the reaper skips.

**Test.** `test_handle_notices_the_end_of_a_supervisor_whose_memory_was_reaped`.
