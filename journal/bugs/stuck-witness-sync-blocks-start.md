# A stuck sync of the host witness blocked the next start (partly open)

**Found by** an independent test of the sync in `rolled-back-directory-serves-old-pages.md`, which caused it. While the system disk stalled, a start after a crash or a stop waited for `lock`.

**Cause.** The thread in that sync outlived the kill, and shared the descriptors of the `wal_writer`, which hold the locks of the instance's files.

**Fix.** That thread has its own descriptor table, with only the witness and the descriptor that wakes the `wal_writer`.

**Open.** A start creates its own witness in `/var/tmp`, and waits if that file system blocks. After a stop of 10 s on a stalled ext4, it got `lock` and recovered the log, but served only when the stall ended.

**Test.** `test_stuck_witness_sync_delays_no_start_after_a_crash` in `tests/fault/test_host_witness_syncs.py`. `test_stuck_witness_creation_delays_no_start` is an expected failure.
