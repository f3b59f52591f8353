# Streaming the log, and copying a disk

Versions must survive a failover, so all members log each batch at the same LSN. A standby submits a batch to its own
wal_writer as one write, which reuses the handling of failed syncs, kills and full logs. The primary's replicator copies a
batch from its frames while the wal_writer writes it, and releases it for publication once every awaited member has it.

| Step | Messages |
|---|---|
| The primary connects, and the member reports its terms and the end of its log | `kHello`, `kPosition` |
| A new primary appends a longer log of an awaited member, and skips the LSNs that deferred writes may have shown | `kFetch`, `kBatch` |
| The member's log is a prefix that the primary's log file still continues | `kResume` |
| Otherwise it marks its disk as incomplete, adopts the volumes, checkpoints, and moves its log forward | `kReset` |
| It follows the stream | `kBatch`, `kProgress` |
| Meanwhile it sends its versions, and writes the older pages that differ to its volume files | `kCompare`, `kCopiedPage`, `kCompared` |

## Options

None of the rejected ones was built, so they have reasons and no measurements.

- **Discarding an uncommitted end of the log** was the plan. But a member that restarts cannot know which batches were committed,
  so recovery would need a second, unpublished page table. Instead a member that is not the primary publishes whatever it has
  logged, no client can read there, and a copy undoes the difference. The costs: a former primary compares all versions, at
  16 bytes per page, and the backup of a standby can have writes whose clients never learned an outcome.
- **Copying in passes until the log covers the rest** needs no lock against checkpoints, but converges only if random writes
  outrun the clients.
- **Repairing a page in place** races with the reuse of log and spare space. A conditional write does not, but changes the version.
