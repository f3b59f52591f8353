# A forced promotion beside a serving primary left one copy

**Found by** an independent test of groups. With `--min-copies 3`, both healthy members left the in-sync set.

**Cause.** The successor fell back to a forced claim if the third member's vote had not arrived with the resignation.

**Fix.** It waits up to 1 s for an ordinary claim.

**Test.** `ForcedPromotionTest.WaitsForTheThirdVoteBesideAServingPrimary`.
