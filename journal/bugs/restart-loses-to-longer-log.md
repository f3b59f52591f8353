# A quick restart of the primary ended in a failover

**Found by** an independent test of groups under load. Requests waited 3 s and then got `READONLY`, although the restart had paused them for 0.6 s.

**Cause.** The restart waited only for clients' writes. The empty batch that follows them could be on the standbys, but not on the primary's disk, when the `wal_writer` was killed.
The next start then had the shorter log, and claimed no term.

**Fix.** A primary's restart also waits until every recorded batch is durable, for up to 500 ms after the requests have paused. A batch that is slower, or recorded just before the kill, can still cause a failover, which loses nothing.

**Test.** `test_restart_of_the_primary_waits_for_its_last_empty_batch` in `tests/fault/test_group_metadata_faults.py`.
