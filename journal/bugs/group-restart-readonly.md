# Requests got READONLY during a member's restart

**Found by** independent tests of RESP and failover: conflicting transactions across a primary's restart, and any request while a needed standby restarted.

**Cause.** A result that was handed over had no term, so it failed the lease check. Requests waited only for the primary's own restart.

**Fix.** The old supervisor checks the lease for each result without effect, and the next instance answers it once it serves. Requests also wait up to 3 s for
a restarting or stopping standby whose lease is about to end.

**Test.** `test_consecutive_restarts_fail_no_conflicting_transaction` and `test_slow_restart_fails_no_request[needed_standby]` in `tests/fault/test_group_role_changes.py`.
