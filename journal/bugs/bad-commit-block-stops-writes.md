# One unwritable block of `wal_commit` kept writes from resuming

**Found by** an independent test of the commit file.

**Symptom.** With a bad block in an unused slot, writes never resumed after a transient failure of the log.

**Cause.** The erasure of abandoned batches first rewrote all slots.

**Fix.** It rewrites only the slots that may hold such a batch: those that it has raised, or all if a predecessor ordered the batch.

**Test.** `test_unwritable_unused_commit_slot_does_not_prevent_a_resumption` in `tests/fault/test_damaged_log_end.py`.
