# A backup included a batch that the server abandoned

**Found.** By an independent test of the operator's tools. A truncation reached a failing log disk and never took effect, but the
backup had 1 of 128 pages.

**Cause.** The backup applied every intact batch, published or not.

**Fix.** Before it commits, the backup waits until a later header or the status shows an outcome for its last batches, and reads
their headers again: a durable LSN alone proves nothing, because empty batches replace abandoned ones. It fails if they were
erased, if writes have stopped, or after 60 s. Undoing a batch was rejected, since the backup no longer has the pages that it
replaced.

**Test.** `test_abandoned_batch_fails_the_backup` in `tests/fault/test_backup_completeness.py`.
