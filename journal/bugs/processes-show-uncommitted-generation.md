# `POOL.PROCESSES` showed a generation that went back

**Found by.** An independent review of the stated limits.

**How it showed.** `mapped_generation` went from 1 to 2 and back around a cancelled grow.

**Cause.** A process stores the next generation at the switch barrier.

**Fix.** The reply caps it at the committed generation.

**Test.** `test_processes_show_no_uncommitted_generation`.
