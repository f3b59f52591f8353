# A restart refused a running grow for its own memory

**Found by.** An independent test of the core.

**How it showed.** A grow that was 80% complete ended with `insufficient_memory`.

**Cause.** The resumed grow was admitted while the memory that it had populated was still allocated.

**Fix.** It skips the admission's check, releases that memory, and then checks as every population does. Subtracting the retained bytes was
rejected, because they are only an upper bound.

**Test.** `test_resumed_grow_is_not_refused_for_its_own_memory`.
