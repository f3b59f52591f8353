# A handle stayed busy after a timed-out write

**Found by** an independent test of the library.

**Symptom.** Other threads got `BUSY` although there was nothing to poll.

**Cause.** The cancelled write counted as a pending request.

**Fix.** It no longer counts. The next thread waits for it before it uses a new channel, and the old session is not reused.

**Test.** `test_another_thread_takes_a_handle_over_after_a_timed_out_write`.
