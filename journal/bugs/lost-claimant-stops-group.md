# A member that was lost during its claim stopped the group

**Found by** an independent test of the first fix in `replaced-host-survives-new-term.md`, which caused it. Two confirmed standbys
waited for `promote --force`.

**Cause.** Without a heartbeat of the new term, they assumed that it had served with other hosts at their addresses.

**Fix.** Such a term now skips a number first, so the standbys keep their trust unless the claimant runs release 0.4.0.

**Test.** `OutdatedMemberTest.StandbyTakesOverFromAClaimantThatSentNoHeartbeat`.
