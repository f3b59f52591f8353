# A primary's log failure hid a deferred write that the next primary applied

**Symptom.** The flush gave `OUTCOME_UNKNOWN`, a read returned the older page, and the write appeared after the failover.

**Cause.** The `wal_writer` discards the deferred pages of abandoned batches, which a standby may have. The lease held until the replicator resigned.
With majority commits, a commit timeout discards them too, and the primary kept its term.

**Fix.** The `wal_writer` first stores the term in `GroupState::discarded_term`. That term no longer holds its lease, and the replicator resigns it.

**Open.** An instance without a group must serve reads during a log failure, and its next start applies an abandoned batch that was not erased.
A fix must fail the reads of only those pages until the erasure. Until then, the history check exempts that case.

**Test.** `test_abandoned_deferred_writes.py`.
