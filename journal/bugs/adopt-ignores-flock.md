# `volume adopt` ignored `flock`

**Found.** By an independent test of the operator's tools. It moved a file that another process had locked.

**Cause.** It tested only record locks and a lease.

**Fix.** It also tries an exclusive `flock`.

**Test.** `test_file_with_an_flock_is_refused` in `tests/e2e/test_adoption_safety.py`.
