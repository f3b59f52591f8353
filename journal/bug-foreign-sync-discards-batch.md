# Another program's failed sync discards a batch (open)

**Found by.** A review of the log.

**How it showed.** On the fault file system, another process's `fdatasync` of `wal` failed between a batch's write and its sync, and
discarded it. The write was acknowledged, and the next start was refused. No stale page was served.

**Cause.** Only the other process gets the error, and the `wal_writer`'s own sync succeeds. To the server, the disk dropped a write.

**Fix.** Open; not attempted. The server cannot see that sync, so it would have to read every batch back. Reading back only the
overlapping ones [raised the median write](damaged-log.md) from 1.0 to 1.5 ms.

**Test.** `tests/fault/test_foreign_log_sync.py`, an expected failure.
