# A write took effect after its fence

**Found by** an independent test of storage.

**Symptom.** A write got `UNKNOWN` in a log failure. After `CLIENT KILL` a read returned the old page, and after a restart the new one.

**Cause.** The wal_writer completes abandoned writes before it has erased their batches, and fences waited only for the completions.

**Fix.** A channel records its last abandoned batch, and is not reused until that is erased. A client's fence that covers such a channel fails with an I/O error.
Waiting would last until the disk is repaired, and failing every fence would stop readers that fence when they connect. The original scenario now ends at that refusal.

**Test.** `test_client_kill_fails_until_an_abandoned_write_is_erased` and `test_library_fences_fail_until_an_abandoned_write_is_erased`.
