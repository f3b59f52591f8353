# A fence did not reach a former primary

**Found by** an independent test of groups.

**Symptom.** A truncation timed out in a partition. Its client fenced the connection on the new primary and went on. After a failback TCP retransmitted the truncation, which erased acknowledged writes.

**Cause.** `CLIENT KILL` closes only connections of the member that answers it.

**Fix.** A connection that gets a name or asks for its id records the lock epoch, which rises once another member has been the primary. After that, its next page or volume command gets `READONLY` and closes it. A client that stayed idle through a failover and a failback therefore reconnects once.

**Test.** `test_identified_connection_does_not_outlive_another_primary`.
