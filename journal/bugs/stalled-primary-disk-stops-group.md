# A primary whose disk stalled or whose checkpoints failed was never replaced

**Found by** a review of the code and an independent test of groups. Writes waited or failed without bound beside two healthy standbys.

**Cause.** Only a failed log write, or a single stuck one half a lap behind, made the primary resign.

**Fix.** It hands the group over when writes have waited for 2 s without progress of its log or checkpoints, or the file `group` has not
been stored for 2 s. That needs `--min-copies` followers that keep up and have log space, so that equally full disks do not pass the term
around. A write that the stalled log has begun gets its reply only when the disk continues.

**Test.** `test_primary_whose_disk_blocks_writes_is_replaced` in `tests/fault/test_group_role_changes.py`.
