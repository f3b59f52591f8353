# A handle outlived an execve from its thread

**Found by** an independent test of the core.

**Symptom.** After `execve` in a thread other than the main one, `pagepool_wait_for_orphaned_writes` skipped its write, and a shrink killed the new program.

**Cause.** The kernel gives the thread the process id before it walks the robust list, so the liveness lock keeps an id that no longer exists.

**Fix.** The supervisor, the fence and the takeover check that id with `tgkill`. The supervisor alone would be too late for the fence. The fence now makes one system call
for each handle of such a thread that has a request in progress.

**Test.** `test_execve_from_a_thread_ends_its_handle`.
