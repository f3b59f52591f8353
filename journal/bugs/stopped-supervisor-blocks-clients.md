# A stopped supervisor blocks new clients

**Found by** an independent test of the known limits.

**Symptom.** After SIGSTOP of only the supervisor, new connections got no reply. Existing ones were served.

**Cause.** Only the supervisor accepts connections, and it is the watchdog of all other processes.

**Fix.** The `file_monitor` sends SIGCONT to a supervisor that a signal has stopped for `--stall-timeout`. The documented pause of an instance stops the
supervisor first and sets no time limit for the rest, so a supervisor that was resumed in this way stops itself again once its children are stopped.

**Open.** No signal resumes a process that a debugger or the freezer holds, and killing the supervisor ends the instance. That needs accepting, channel allocation and attaching
in a replaceable process, which was not attempted. `/healthz` reports the stall with the pid.

**Tests.** `tests/fault/test_stopped_supervisor.py`, in which the freezer's case is an expected failure.
