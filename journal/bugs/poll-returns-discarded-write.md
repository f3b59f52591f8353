# A poll returned success for a deferred write that a log failure had discarded

**Found by** an independent random load of the library.

**Symptom.** A write completed with `OK` after an earlier lost one. It had not survived, and the next flush reported the loss.

**Cause.** Only submissions, flushes and restarts looked for discarded versions.

**Fix.** A poll does so before it returns completions.

**Test.** `test_log_failure_reaches_a_completion_that_was_not_polled`.
