# An interrupted poll returned 0

**Found by** an independent test of the library.

**Symptom.** `pagepool_poll_completions` without a timeout returned 0 after an interrupt or a call timeout, as if no request were pending.

**Cause.** It never checked the call's limit.

**Fix.** It fails with `INTERRUPTED` or `TIMEOUT` if that limit ended before its own timeout.

**Test.** `test_poll_reports_a_call_timeout_and_an_interrupt`.
