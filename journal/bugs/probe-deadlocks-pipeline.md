# The probe of a client deadlocked its pipeline

**Found by** an independent test of the second fix for retried writes, which caused it.

**Symptom.** A long TLS pipeline with a duplicate write never completed.

**Cause.** The worker waited for the acknowledgement of its replies and stopped receiving, while the client was still sending.

**Fix.** That wait counts like blocked output: the worker buffers the requests, with the same limits.

**Test.** `test_probe_does_not_block_a_client_that_reads_after_its_last_request`.
