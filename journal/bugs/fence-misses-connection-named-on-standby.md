# A connection that was named on a standby was never fenced

**Found by** an independent test of the fix for fences in a group.

**Symptom.** Its delayed `SET` arrived after that standby's promotion, and replaced what the client had written after its fence on the old primary.

**Cause.** Such a connection took the lock epoch of its first served request, which was the delayed one.

**Fix.** A connection that is identified while its member is not in an own term counts as outdated, so it reconnects once after a promotion. During a primary's restart it takes the epoch of that start, which any other member's term exceeds.

**Test.** `test_connection_that_was_named_on_a_standby_does_not_outlive_its_promotion`.
