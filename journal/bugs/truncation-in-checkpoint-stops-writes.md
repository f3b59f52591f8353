# A truncation during a checkpoint stopped all writes

**Found by** an independent test of SQLite, without any fault. A volume of over 256 pages was truncated to at most 256 while a checkpoint closed it.
The server reported its checksum file as overwritten, stopped all writes and refused the next start. Nothing was lost. 0.4.0 does not have this bug.

**Cause.** The checkpoint chooses the guard version when it checks the file, and writes the guard block in the next step. If the truncation was published in between,
it skipped that step but kept the version, so block 0 claimed a guard that block 1 did not have.

**Fix.** Skipping the guard clears its version. The file itself is truncated only under the lock that the checkpoint holds, so the later steps are unaffected.
The other writers of versions decide once whether the update has a guard.

**Test.** `test_truncation_removes_the_guard_block_during_a_checkpoint` in tests/fault/test_volume_faults.py.
