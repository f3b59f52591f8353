# A dropped write of an erasure went unnoticed

**Found by.** The simulation, once a failed sync of one file could discard the unsynced sectors of another.

**How it showed.** After a log failure, a failed sync of the host witness discarded the zeros of the erasure, whose own sync succeeded.
Writes resumed with the abandoned batch still in the log. The same can leave a commit record above the erased log, which a start refuses.

**Cause.** The zeros were read back only beside another sync of the log by a wal_writer, and the lowered commit slots never.

**Fix.** With `--wal-verification on`, both are read back.

**Test.** `test_dropped_write_of_an_erasure_is_repeated` in `tests/fault/test_witness_lowering.py`.
