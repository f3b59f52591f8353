# An ordinary conflict closed a probed connection

**Found by** an independent test of the second fix for retried writes, which caused it.

**Symptom.** A RESP3 client over TLS lost its connection instead of getting null from `EXEC`.

**Cause.** Null in RESP3, and `CONFLICT`, begin with another byte than the array that the probe had announced.

**Fix.** Without a FIN, such a transaction is not probed. Neither is one whose `IFVERSION` is already outdated.

**Test.** `test_transaction_that_restores_a_page_gets_its_conflict`.
