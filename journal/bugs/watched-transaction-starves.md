# A transaction with a watch starved on a page that it only read

**Found by** a review of the stated limits.

**Symptom.** `EXEC` failed with `CONFLICT` after 5 s of constant writes to a page that it read and did not watch.

**Cause.** A transaction with watches got no reservation, because it makes no further attempt after a watched page has changed.

**Fix.** It gets one if the failed condition is a read.

**Test.** `test_transaction_reads_a_continuously_written_page`.
