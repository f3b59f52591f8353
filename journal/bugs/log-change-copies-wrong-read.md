# One wrong read during a log replacement damaged a page

**Found.** By an independent test of the operator's tools. A misplaced read in a start with a new `--wal-size` left a page
`CORRUPT`, and the intact log was removed.

**Cause.** The offline checkpoint wrote images without checking them.

**Fix.** `VolumeReader` repeats a read that fails its checksum, as a checkpoint of the server does.

**Test.** `test_wrong_read_during_a_log_replacement_damages_no_page` in `tests/e2e/test_log_replacement.py`.
