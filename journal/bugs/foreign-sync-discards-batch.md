# Another program's failed sync discarded a batch

**Found by.** A review of the log.

**How it showed.** On the fault file system, another process's `fdatasync` of `wal` failed between a batch's write and its sync, and
discarded it. The write was acknowledged, and the next start was refused.

**Cause.** Linux reports a failed writeback to every descriptor of a file, but a direct write has none. It waits in the device's cache, and the
error of a flush goes only to its caller, which can be any program on that device. So the test's model holds for a device that drops its cache
then. `RWF_DSYNC` does not help: without FUA it is a write and a separate flush, too.

**Fix.** Every batch is read back after its sync, and written again if it differs. After a read error it is written and synced once more, and
accepted if it stays unreadable, so that a bad sector does not stop all writes. A stuck read holds no log space.
`--wal-verification off` opts out; the [cost](damaged-last-batch-discarded.md#cost) includes a read of the log's whole bandwidth.

**Test.** `tests/fault/test_foreign_log_sync.py`.
