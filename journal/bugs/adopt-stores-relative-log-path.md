# `volume adopt` stored a relative log path

**Found.** By an independent test of the operator's tools. Commands from another working directory then reported a lost log.

**Cause.** `adopt`, `verify` and `export` did not normalize their directories.

**Fix.** They do, as `restore` and `salvage` did.

**Test.** `test_relative_log_directory_is_not_stored` in `tests/e2e/test_adoption_safety.py`.
