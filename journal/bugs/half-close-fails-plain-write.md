# A write before a half-close got `CONFLICT`

**Found by.** An independent test of the fix for retried writes, which caused it.

**How it showed.** An idle connection sent `SET` and half-closed, 0.5 s after another client had written that page. Nothing was written.

**Cause.** The server receives the same segments from a client whose request was delayed and that has closed.

**Fix.** The server finds out whether the peer is still open; see `retransmitted-write-replaces-newer.md`. It still refuses a write whose
bytes another connection has written since the last reply, if they were replaced again, or if the record of those writes is incomplete because of a restart or its age. A retry through a proxy looks the same, and running it would lose an acknowledged write.

**Test.** `test_write_before_a_half_close_replaces_an_earlier_write`.
