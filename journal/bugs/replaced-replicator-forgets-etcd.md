# A replaced replicator forgot what it knew of etcd

**Found by** a review of the fixes in `restored-etcd-two-primaries.md` and `deposed-primary-trusts-restored-key.md`, which caused it.

**Cause.** The new process took its first value for a change of the key, and so trusted a server of a second cluster. It also lacked the time of its
predecessor's claim, so with `--min-copies 1` a new primary never removed the lost one.

**Fix.** The first value verifies no server, and the time of the claim is in shared memory.

**Test.** `OutdatedMemberTest.ReplacedReplicatorKeepsAServerUnverified` and `ReplacedReplicatorOfAClaimantRemovesTheLostPrimary`.
