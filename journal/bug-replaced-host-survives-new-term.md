# A host that was replaced while the primary was down took over

**Found by** an independent test of the fix in `bug-replaced-host-returns-to-address.md`. A standby was paused, the primary crashed, and a copy of the
standby's directory took its address. The group served in a new term. The old standby then continued and served old pages.

**Cause.** The claim was the only change, so the old standby saw no skipped number.

**Fix.** A member whose log lacks the current term compares logs, unless that term's primary has told it that it has not served. If a claimant is lost before
its first heartbeat, the others thus wait for it or for `promote --force`. Still undetected is a copied directory that takes the address within one term
and without a removal, if every other in-sync member is lost afterwards.

**Test.** `OutdatedMemberTest.HostThatWasReplacedBeforeAClaimDoesNotTakeOver`.
