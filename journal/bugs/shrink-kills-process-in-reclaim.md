# A shrink killed a process that waited for memory

**Found by** a review of the design of automatic shrinks.

**Symptom.** An attached process that waited at its cgroup's limit inside a library call was killed for a stall after 2 s.

**Cause.** The watchdog counted every wait in a page fault.

**Fix.** A thread with `PF_MEMALLOC`, or in one of the kernel's waits for memory, is in the state `kReclaim`, whose time does not count.

**Test.** `test_shrink_does_not_kill_a_process_that_waits_for_memory`.
