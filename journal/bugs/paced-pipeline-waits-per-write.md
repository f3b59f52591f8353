# On a saturated disk, a pipeline took 6 s and a transaction failed

**Symptom.** Beside 32 writers of one volume, a pipeline of 32 writes took 6 s instead of 0.2 s, and a transaction that read their page got `CONFLICT` after 12 s.

**Cause.** A write reserved its share only at the head of its channel, so each waited for a whole round. A transaction's read reservation expired while its retry was delayed.

**Fix.** A channel reserves for all of its submitted writes at once, and the holder of the read reservation is not delayed.

**Test.** `test_pipeline_and_transaction_wait_for_few_rounds`.
