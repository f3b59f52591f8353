# A state directory that took no write blocked the end of a log failure

**Found by.** Reading the commit cycle.

**How it showed.** With a stuck or unwritable state directory, which fails no write, a short failure of the commit file stopped writes for good.

**Cause.** The wal_writer recorded the copy of the host witness as raised when it requested the write, not when it issued one. So it waited
to lower a copy that had never changed.

**Fix.** `max_copy_lsn` rises with each write that is issued.

**Test.** `test_witness_that_was_never_raised_delays_no_resumption` in `tests/fault/test_witness_lowering.py`.
