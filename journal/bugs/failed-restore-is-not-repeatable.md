# A failed `restore` could not be repeated

**Found.** By an independent test of the operator's tools. After a failure at the witness file, the repetition asked for an empty
directory, and then found the log replaced.

**Cause.** The instance is committed before the log is renamed and the witness is written.

**Fix.** The file `restore_request` describes the command until its last step. The same command completes an instance that has it
and was never started, after verifying its pages. Writing the witness first was rejected: a repetition would take its epoch for
that of a lost log.

**Test.** `test_restore_is_repeated_after_its_commit` in `tests/e2e/test_restore_completeness.py`.
