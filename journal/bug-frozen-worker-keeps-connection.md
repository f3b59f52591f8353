# A worker that was frozen in a send kept its connection

**Found by** an independent test of the known limits.

**Symptom.** The cgroup v1 freezer stopped a worker at the end of `sendmmsg`. Its client waited for the whole freeze.

**Cause.** A fenced worker kept each connection that was marked as being in a system call, although a frozen process has finished that
call.

**Fix.** The kernel stores a transfer's size in shared memory as its last effect, so a connection whose size is stored moves to another
worker. A connection still waits if the freeze hits a call that transfers nothing, such as an empty receive or the freeing of a buffer,
since shared memory does not show that such a call has ended.

**Tests.** `test_connection_leaves_a_worker_that_is_frozen_in_a_send`.
