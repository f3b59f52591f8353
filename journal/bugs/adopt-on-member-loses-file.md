# `volume adopt` on a group member destroyed the file

**Found.** By independent tests of the operator's tools, of catch-up and of failover. The adoption succeeded on a stopped member,
whose next copy deleted the volume.

**Cause.** Adopted pages are not in the log, and the new epoch erased the member's terms.

**Fix.** `volume adopt` refuses a directory with a `group` file before it changes anything. A file can still be adopted before the
group is created.

**Test.** `test_member_of_a_group_adopts_nothing` in `tests/e2e/test_adoption_safety.py`.
