# A repeated `salvage` served an earlier version

**Found by** a test of `salvage` under power losses.

**Symptom.** One run marked a page as damaged. After an interruption, the second run served its previous version.

**Cause.** Only that page's checksum record proved that the last batch, with its damaged image, had been durable. The first run overwrote the
record, so the second took the batch for a torn one.

**Fix.** `salvage` stores the proven LSN in the manifest's progress record before it changes a volume file.

**Test.** `test_repeated_salvage_keeps_the_proof_of_a_lost_write` in `tests/fault/test_salvage_faults.py`.
