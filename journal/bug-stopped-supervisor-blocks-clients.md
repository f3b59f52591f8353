# A stopped supervisor blocks new clients

**Found by** an independent test of the known limits.

**Symptom.** After SIGSTOP of only the supervisor, new connections got no reply. Existing ones were served.

**Cause.** Only the supervisor accepts connections, and it is the watchdog of all other processes.

**Fix.** Open. A child could send SIGCONT, but the documented way to pause an instance stops the supervisor first and sets no time
limit for the rest, so that child could not tell a stall from the start of a pause, and the resumed supervisor would kill the processes
that are stopped next. SIGCONT also does not resume a process that a debugger or the freezer holds. Killing the supervisor ends the
instance. What remains is to move accepting, channel allocation and attaching into a replaceable process, which was not attempted.
`/healthz` reports the stall with the pid.

**Tests.** `test_new_client_is_served_while_the_supervisor_is_stopped`, an expected failure.
