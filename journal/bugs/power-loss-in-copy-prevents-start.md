# A power loss during a copy made a checksum file look outdated

**Found.** By an independent test of catch-up. With a checkpoint round open, the power failed after the copy had written the
second checksum block and before the first. The start refused the file as an older copy.

**Cause.** The copy erased the guard version in the second block, which the round's version in the first still needed.

**Fix.** It writes both blocks through `raise_file_version`, which costs one more sync for a chunk with pages 256 to 511.

**Test.** `test_copy_never_stores_a_second_checksum_block_without_a_guard` in `tests/fault/test_group_copies.py`.
