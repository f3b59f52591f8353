# A waiting transaction committed after a failover and a failback

**Found by** an independent test of the fix for fences in a group.

**Symptom.** An `EXEC` waited for a disk read while its client fenced it on the next primary and wrote the page. After the failback it replaced that write.

**Cause.** The connection's lock epoch was checked only in a request's first step.

**Fix.** It is checked in every attempt, and by the wal_writer; see `queued-volume-operation-outlives-fence.md`.

**Test.** `test_begun_transaction_does_not_outlive_another_primary`.
