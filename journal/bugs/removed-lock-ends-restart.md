# After `lock` was removed, a waiting command took the directory during a restart

**Found by** an independent test of the offline commands. The restarting server then exited.

**Cause.** The command checked the restart's lock only before it waited for the lock on the directory itself, which the restart's `exec` releases.

**Fix.** It checks again after that wait.

**Test.** `test_waiting_command_is_refused_during_a_restart_without_the_lock_file` in tests/fault/test_restart_checks.py.
