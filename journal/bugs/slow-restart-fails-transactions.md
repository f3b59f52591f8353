# A slow restart failed transactions

**Found by.** An independent test of RESP clients.

**How it showed.** After a pause of over 5 s, `EXEC` gave `CONFLICT` at its second conflict.

**Cause.** The limit on retries counted only time.

**Fix.** It also requires 64 attempts. The count is in the lowest bits of the deadline, so the hand-over record keeps its meaning.

**Test.** `test_time_without_attempts_does_not_fail_a_transaction`.
