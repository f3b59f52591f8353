# A stopping primary kept its term while it waited for a deferred write

**Found by** an independent test of the fix for deferred commits in a clean stop, which caused it.

**Symptom.** After SIGTERM to a primary with a stalled log, nobody served for over 25 s.

**Cause.** The stop ends the workers, but the replicator kept renewing its leases.

**Fix.** That of `stalled-primary-disk-stops-group.md`: the primary hands over once its log has stalled for 2 s. The original scenario then had an outage of 2.4 s.

**Test.** `test_standby_takes_over_while_a_stop_waits_for_deferred_writes`.
