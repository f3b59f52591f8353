# `restore` took the witness file of a running original

**Found.** By an independent test of the operator's tools. After a trial restore with the same `--witness-file`, the original
could not start again.

**Cause.** `restore` lacked the check of `serve` and `salvage`.

**Fix.** It refuses a witness file whose data directory still exists at another path.

**Test.** `test_witness_file_of_an_existing_original_is_refused` in `tests/e2e/test_restore_completeness.py`.
