# A few read errors made `salvage` mark intact pages as damaged

**Found by.** An independent test of the fixes for files.

**How it showed.** After a burst of 50 read errors, `salvage --allow-damaged-pages` left 31 intact pages damaged.

**Cause.** The offline reader tried each page only once after its chunk had failed.

**Fix.** It tries each page 8 times, like the other readers. A page that fails all of them still counts as damaged, and is named.

**Test.** `test_offline_reader_repeats_a_failed_read_of_a_page` in `tests/fault/test_read_faults.py`.
