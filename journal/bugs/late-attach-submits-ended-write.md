# A call submitted its write after it had been interrupted

**Found by** continuous integration, in which `test_call_limit_continues_in_the_library_of_the_server` failed once.

**Symptom.** A write was interrupted, or timed out, while its handle attached again. It returned `PAGEPOOL_OUTCOME_UNKNOWN` and took effect,
although nothing had been submitted when the call ended.

**Cause.** Only a failed attach checked the call's limit. If the server's reply was already there, the call went on.

**Fix.** A successful attach checks the limit too. The handle keeps the new session for its next call.

**Test.** `test_interrupted_write_is_not_submitted_when_its_attach_succeeds`.
