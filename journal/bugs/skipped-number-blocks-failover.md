# An in-sync standby did not take over after another member had restarted

**Found by** CI, in `test_member_that_cannot_store_its_term_resigns`. A claimant skipped a number for the restarted former primary, and then resigned.
The third member had every write, but waited for `promote --force`. The fix in `replaced-host-returns-to-address.md` caused it.

**Cause.** A skipped number ended every standby's trust, unless the primary's own heartbeat brought it. If etcd or the third member was faster, only a primary
that had begun its term restored the trust. Such a claimant could also remove the only standby with trust.

**Fix.** A missed number only suspends the trust. Each change lists in the etcd key the starts that keep theirs, so a standby learns that without the primary.
A claimant removes no such member before its term has begun, which delays a failover by up to 500 ms if that member is lost just then.

Two further windows delayed or prevented a takeover. The role is now `standby` only once the disk records the confirmation, and a new connection to the same
etcd process keeps what is known of its age. A member that was just added, or has just restarted, still needs one heartbeat of the primary, and is `catching_up` until then.

**Test.** `OutdatedMemberTest.StandbyTakesOverAfterANumberWasSkippedForAnotherMember` and `StandbyTakesOverFromAClaimantThatCannotStoreItsTerm`.
