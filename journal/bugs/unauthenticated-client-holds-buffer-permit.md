# Unauthenticated clients held buffer permits

**Found by** a review of the code.

**Symptom.** Two clients that read none of their `NOAUTH` replies took both permits for pipelines, which an authenticated one needs once the buffers reach 1 GiB.

**Cause.** A connection at its input limit took a permit, although without full access a permit does not raise that limit.

**Fix.** Only a connection with full access takes one for unread replies.

**Test.** `BufferBudgetTest.UnauthenticatedClientWithUnreadRepliesGetsNoPermit`.
