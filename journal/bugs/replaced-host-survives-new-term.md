# A host that was replaced while the primary was down took over

**Found by** an independent test of the fix in `replaced-host-returns-to-address.md`. A standby was paused, the primary crashed, and a copy of the
standby's directory took its address. The group served in a new term. The old standby then continued and served old pages.

**Cause.** The claim was the only change, so the old standby saw no skipped number.

**Fix.** A new primary skips a number before a member without trust may follow it. A primary of release 0.4.0 does not, so a member whose log lacks
such a primary's term compares logs, unless it was told that the term has not served.

**Test.** `OutdatedMemberTest.HostThatWasReplacedBeforeAClaimDoesNotTakeOver`.
