# A forced claim was repeated after its timeout, and members did not compare `--min-copies`

**Found by** a review of the code. Neither was reproduced with real processes.

**Cause.** While etcd refused writes, a member repeated its forced claim without limit, so it could apply after the operator had started the
other members. And members that judged who could have served without them assumed that all have their own `--min-copies`.

**Fix.** The claim ends with the command's timeout. Heartbeats carry `--min-copies`, and those judgements use the lowest value that the member has
received since its replicator started. Refusing a different value was rejected, because the option could then not be changed one member at a time.

**Test.** `MembershipTest.ForcedClaimIsNotRepeatedAfterItsTimeout` and `MembershipTest.StandbysDistrustARestoredKeyIfThePrimaryHasALowerMinCopies`.
