# Behind a proxy, a retried write ran again after a restart

**Found by** an independent test of the second fix for retried writes, which caused it.

**Symptom.** It replaced a newer write.

**Cause.** A restart empties the ring of recent writes, so the request was no known duplicate.

**Fix.** After a FIN, a write over another client's is refused if the ring does not reach back to the connection's last reply. A write that was never retried still runs; see `retransmitted-write-replaces-newer.md`.

**Test.** `test_half_closed_first_copy_is_refused_after_a_restart`.
