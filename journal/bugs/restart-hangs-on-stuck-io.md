# A restart during stuck I/O stopped every request

**Found by.** An independent test of the core.

**How it showed.** With one sync stuck for 30 s, or a frozen spare, cached reads waited for as long.

**Cause.** The restart waited for the services' slots, but the next start waits for their file locks, which threads and asynchronous I/O
keep longer.

**Fix.** Before `execve` the supervisor tests each lock for which a start can wait, and refuses the restart if one stays held. Its children
share its description of the writer lock, so it first replaces its own by a new one; both hold shared locks meanwhile. The pause grows by
two opens per volume.

**Test.** `test_stuck_io_refuses_the_restart`, `test_frozen_spare_refuses_the_restart`.
