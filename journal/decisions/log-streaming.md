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
  logged, and a copy undoes the difference; see below. The costs: a former primary compares all versions, at
  16 bytes per page, and the backup of a standby can have writes whose clients never learned an outcome.
- **Copying in passes until the log covers the rest** needs no lock against checkpoints, but converges only if random writes
  outrun the clients.
- **Repairing a page in place** races with the reuse of log and spare space. A conditional write does not, but changes the version.

## Why publishing an uncommitted batch is safe

1. Every answer about pages or volumes is checked against the lease after it was computed. `serving_term` is cleared before the
   wal_writer publishes an uncommitted batch, and no term is served twice.
2. A member serves again only once all awaited members have its whole log. That commits every batch that it has published, and
   no client was told that one of those failed.
3. A member whose log is no prefix of the primary's marks its disk as incomplete before it changes anything. Until the copy has
   replaced each page whose version or checksum differs, it has the lowest rank, counts as no copy, and refuses a backup.
4. An uncommitted truncation can destroy committed pages on such a member. The primary has them, and serves only with
   `--min-copies` complete members.

Deferred writes are the one way to see an uncommitted version. Their pages are discarded before such a batch is published, which fails
the flush, and each term skips the versions that they can have.

## What the simulation of a group found

The fault tests, the model and the membership test had all passed. The first 1,000 seeds found these:

| Bug | Effect |
|---|---|
| A deposed primary published an uncommitted volume record, but told the checkpointer that it had failed | The files of a live volume were released, checkpoints stopped, and the member never rejoined |
| Copied pages waited for an idle log while they held the volume files | Deadlock with a full log |
| The first fix of that ended the copy before the batches that replaced its skipped pages | Pages failed their checksum on a member that counted as complete |
| The range check of a scan or prefetch had no lease | A member with an empty disk answered that the volume does not exist |
| A deposed primary kept answering deferred writes while it published uncommitted batches | One version was shown for two writes |

Reading the code for those showed that a resize to the current size succeeded without the lease, and that a standby accepted any
sender with the right term. Two failures came from the simulation itself: a 12-frame pool cannot hold every batch, and a finished
thread kept its captured file locks.

## Catching up at the peak

On three 4-vCPU VMs under a closed loop, a standby that was cut off for 3.5 s was still 200,000 blocks behind after 30 s. Each link carried
about 85 MB/s, and the clients filled it, so the standby followed at exactly their rate.

- **Delaying each commit by part of its latency** was rejected by arithmetic: with deep pipelines it only moves the queue.
- **Always coupling commits to the returning member** would let one slow disk stop the group.
- `CatchUpThrottle` couples them at 7/8, and only while that member has at least half the clients' rate. After absences of 11 and 13 s
  at the peak, the standby was in sync 34 and 43 s later.

## Measurements

docs/performance.md has the figures. An earlier peak of 7,700 writes/s against 272,000 alone was the network's limit: plain TCP to both
standbys carried 8,951, 7,557 and 8,585 pages/s just before runs of 8,899, 8,887 and 7,958. So the replicator was not tuned. The median write
rose by 2.54, 2.70 and 2.77 ms, with round trips of 2.42, 3.22 and 2.65 ms for one page. A shrink's worst second was 1.22 times the control for reads
(1.06 to 4.00) and 1.20 for writes (1.03 to 3.20), but the controls differed from each other by a factor of two, so that shows nothing.
With 512 MiB pools the p99.9 between resizes was about 150 ms; its cause was not found.

A single Valkey connection with `WAITAOF 1 2` made about one write per second, in stalls of up to 1 s; several connections hid most of that.

Most runs ended with the removal of a standby, when the load generator deleted its volume: the standby's stream waited until the files
were freed. It now continues beside that.
