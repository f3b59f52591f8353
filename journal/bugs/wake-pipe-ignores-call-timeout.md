# Calls ignored their timeout or interrupt

**Found by** independent tests of the library and of the core.

**Symptom.** A call waited 5 s for a paused supervisor's wake pipe, 5 s in `pagepool restart` with a restart timeout of 0, and 0.5 s at a blocking barrier.

**Cause.** Each of these waits had its own fixed limit.

**Fix.** A later call takes the reply with the wake pipe, which is now its only descriptor, so that unread replies do not exhaust the supervisor's limit. During a restart, a submission or poll
waits only for the restart timeout, at least 20 ms. A synchronous call keeps its 5 s, because programs rely on a restart failing no request. The pause at a barrier and the wait for a full backlog end with the call's limit.

In a recovery after a crash, a `--socket-path` outside the data directory already listens, which looked like a busy supervisor. The socket's file now has the sticky bit until the recovery ends, and a
handle with a restart timeout below 5 s does not connect meanwhile.

**Test.** `test_submission_does_not_wait_for_a_paused_supervisor`, `test_restart_timeout_applies_during_a_restart_in_place`, `test_restart_timeout_applies_during_the_recovery_after_a_crash` and `test_call_timeout_ends_the_pause_at_a_blocking_barrier`.
