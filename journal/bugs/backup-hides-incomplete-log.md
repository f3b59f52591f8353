# The backup of an incomplete log restored as zeros

**Found.** By an independent test of the operator's tools. With a log that had been rolled back, which `serve` refuses, `backup`,
`verify` and `restore` succeeded, and the pages were zeros.

**Cause.** The backup skipped each page whose checksum record is at or above the tail, and never checked that the log delivered
it.

**Fix.** As in recovery, those records raise the LSN that the log must reach, and a page that the log then lacks is damaged. The
`durable_lsn` of a running server raises it too, which also covers a damaged last batch.

**Test.** `test_log_that_ends_before_*` and `test_pages_of_a_misplaced_checksum_block_are_copied` in
`tests/fault/test_backup_completeness.py`.
