# A read error destroyed records when a start replayed a resize

**Found by.** An independent test of the fixes for files.

**How it showed.** A checksum block was unreadable during one start after a `VOLUME.RESIZE`. That start failed, and 256 pages stayed `CORRUPT`.

**Cause.** The [tolerance of unreadable blocks](unreadable-checksum-sector.md) returned damaged records, which the replay wrote back.

**Fix.** The replay leaves an unreadable first block alone, and then keeps the file version. If the block at the volume's old end is
unreadable, the start fails before it writes. Should that persist, `salvage --keep-unverified-pages` overwrites the block.

**Test.** `test_replay_of_a_resize_overwrites_no_unreadable_records` in `tests/fault/test_read_faults.py`.
