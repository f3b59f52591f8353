# A write before a half-close can get `CONFLICT`

**Found by.** An independent test of the fix for retried writes, which caused it.

**How it showed.** An idle connection sent `SET` and half-closed, 0.5 s after another client had written that page. Nothing was written.

**Cause.** The server receives the same segments from a client whose request was delayed and that has closed.

**Fix.** Open. The fix stays, because the old bug lost an acknowledged write and this one only refuses a write. Only data sent to the peer
tells the two apart; `bug-retransmitted-write-replaces-newer.md` has the objections to that.

**Test.** `test_write_before_a_half_close_replaces_an_earlier_write`, an expected failure.
