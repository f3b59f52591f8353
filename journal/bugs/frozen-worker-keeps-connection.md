# A worker that was frozen in a send kept its connection

**Found by** an independent test of the known limits.

**Symptom.** The cgroup v1 freezer stopped a worker at the end of `sendmmsg`. Its client waited for the whole freeze.

**Cause.** A fenced worker kept each connection that was marked as being in a system call, although a frozen process has finished that
call.

**Fix.** The kernel stores a transfer's size in shared memory as its last effect, so a connection whose size is stored moves to another
worker. Shared memory does not show the end of a call that transfers nothing, such as an empty receive. But `/proc/PID/wchan` shows
that a frozen or stopped worker is outside any call, and then all of its connections move.

**Tests.** `test_connection_leaves_a_worker_that_is_frozen_in_a_send` and the test after it.
