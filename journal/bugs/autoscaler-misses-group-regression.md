# The autoscaler missed a group that was recreated empty

**Found.** By an independent test of the operator's tools. There was no `regression` event if the new group reached the old term.

**Cause.** For a member it compared only the term, and only with that of the same host.

**Fix.** It compares the successive primaries of each group: term, durable LSN, and the instance id within a term. A lower term
counts only once the reply cannot be a delayed one. A group that has passed both numbers by the next poll, as after `promote
--force`, is not reported.

**Test.** `tests/e2e/test_fleet_groups.py`, and `ComparesTheSuccessivePrimariesOfAGroup` in `tests/unit/fleet`.
