# Older volume files were accepted without their first checksum block

**Found by.** An independent test of the fixes for files.

**How it showed.** With an older copy of both files in place and that block unreadable, a start served stale pages. A zeroed block had the same
effect, also in 0.4.0.

**Cause.** A file without a version counted as current.

**Fix.** Every update now makes the guard version in the second block equal to the file version, and it counts if the first block has none.
A file that 0.4.0 updated last has a lower guard, so the loss of its whole first block needs `salvage`. If both blocks are destroyed, nothing dates the
file, and its other records are still trusted; if both are unreadable, the start fails.

**Test.** `test_older_volume_files_are_refused_without_their_first_block` in `tests/fault/test_read_faults.py`.
