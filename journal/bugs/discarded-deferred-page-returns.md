# Deferred reads returned the bytes of other pages

**Found by** an independent test of groups with a recorded history.

**Symptom.** A primary's log failed with two batches of deferred writes, of which the standbys had one. After it had rejoined and become the primary again,
deferred handles read other pages in place of those of the second batch.

**Cause.** The failure discards the pending versions by raising `first_lsn`, and frees their frames. The first batch then came back from the group,
and its publication lowered `first_lsn`, so the second counted as pending again.

**Fix.** `first_lsn` only rises.

**Test.** `DiscardedVersionsStayDiscardedWhenAnEarlierOneIsPublished`.
