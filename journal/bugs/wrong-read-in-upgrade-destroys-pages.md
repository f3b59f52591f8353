# One wrong read in an upgrade made intact pages corrupt

**Found by.** An independent test of the fixes for files.

**How it showed.** One read of the upgrading start was misdirected by a page. 63 pages that end in their own CRC32C stayed `CORRUPT`.

**Cause.** Their [new checksums](misplaced-old-page-passes-checksum.md) came from a single read, which the old checksum cannot verify.

**Fix.** Two consecutive reads must agree, also for the checksum block that is written back, and in `volume adopt`, which therefore reads
its file twice.

**Test.** `test_misdirected_read_gives_no_page_the_checksum_of_another` in `tests/e2e/test_old_page_records.py`.
