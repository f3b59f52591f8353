# With majority commits, a copy served old pages at the address of the only voter

**Symptom.** With `--min-copies 1`, two members exchanged their addresses, and the one that had been removed served.

**Cause.** A member outside the list receives that list too. At the only listed address, it compared its log with nobody's and won.

**Fix.** Only the directory that last served at that address may do so, and no comparison begins beside a reachable member with a newer log.

**Test.** `test_copy_that_is_no_voter_does_not_serve_at_the_address_of_the_only_voter`.
