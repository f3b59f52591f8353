# A SQLite commit waited for three restart timeouts

**Found by** an independent test of the SQLite extension.

**Symptom.** While the server was down, a commit over two databases failed after 90 s instead of 30 s, and closing a connection waited
again.

**Cause.** The timeout applies to each library call, and a failure is followed by retries and by a rollback of each database.

**Fix.** For one second after a call has taken the whole timeout, that thread's calls to that server try to attach once and do not
wait. A statement that is repeated within that second therefore fails at once if the server is still down. Not waiting until the server
answers again was rejected, because a retry loop would then spin.

**Tests.** `test_failed_commit_and_close_wait_for_one_restart_timeout`.
