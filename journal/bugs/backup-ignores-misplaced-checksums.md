# A backup ignored a misplaced checksum block

**Found.** By an independent test of the operator's tools. The server served the pages of that block, but the backup had zeros and
reported no damage.

**Cause.** It decoded each block only for its own offset.

**Fix.** After each volume it copies the newer versions that misplaced blocks name, as recovery does.

**Test.** `test_pages_of_a_misplaced_checksum_block_are_copied` in `tests/fault/test_backup_completeness.py`.
