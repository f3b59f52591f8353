# A shrink killed a process that waited in openat

**Found by** independent tests of the core and of the library.

**Symptom.** A process whose first miss in a volume met a disk stall was killed after 2 s.

**Cause.** The library opened and closed volume files inside a step.

**Fix.** It does both when it submits the reads, outside the step. The next poll reports a failure.

**Test.** `test_shrink_does_not_kill_a_process_that_opens_a_file`.
