# An interrupted `volume adopt` could not be repeated

**Found.** By an independent test of the operator's tools. It reported other hard links until the server had been started.

**Cause.** The other link was its own, in `volumes`.

**Fix.** Links that are pages files of no volume do not count.

**Test.** `test_killed_adoption_is_repeated_without_a_start` in `tests/e2e/test_adoption_safety.py`.
