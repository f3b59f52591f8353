# One unreadable sector failed every backup

**Found by.** An independent test of the fixes for files.

**How it showed.** `serve` and `verify` tolerated an unreadable block of a checksum file or a log image, but `backup` failed and removed its files.

**Cause.** The backup has its own readers, for which any error was final.

**Fix.** Both now read each block by itself after an error, and name its pages as damaged. An unreadable header or end of the log still fails.

**Test.** `test_backup_names_the_pages_of_an_unreadable_block` in `tests/fault/test_read_faults.py`.
