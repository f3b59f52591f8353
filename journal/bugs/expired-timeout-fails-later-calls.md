# One SQLite call's timeout failed the calls of other threads

**Found by** an independent test of the SQLite fixes.

**Symptom.** After one connection had waited 30 s for a stopped server, another thread's statement failed at once, just before the
server started.

**Cause.** The second in which cleanup does not wait again applied to the whole process.

**Fix.** It applies only to threads that have waited.

**Tests.** The last assertion of `test_failed_commit_and_close_wait_for_one_restart_timeout`.
