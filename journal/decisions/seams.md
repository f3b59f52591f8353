# Four interfaces before the redesign

## Problem

A log-structured store with compression, a commit with one flush, majority commits and fair disk queues all had to change the same few
files. Five places computed `index * page_size_bytes` within a batch. The rule "log, else run, else volume file" was written three times:
for the miss path, the offline reader and the backup. A disk ticket was a bare number.

## Decision

| Interface | Its users | What a redesign changes |
|---|---|---|
| `EncodedBatch` | `LogAppender`, `BatchSender`, `BatchApplier` | `BatchEncoder`, `get_stored_batch_size()`, `locate_batch_images()`, `LogRing::decode_batch()` |
| `CommitRule` | `WalWriter::count_publishable_batches()` | That class, and `PrimaryStream::compute_replicated_lsn()` |
| `PageLocator`, `decode_image()` | `PageFetcher`, and through it the replicator and the warm-up; `VolumeReader`; the backup | `page_locator.cc`, and the two subclasses that supply the state |
| `DiskTicket` | `PageFetcher` | `DiskQueue` and its controller |

No shared field, stored byte or message changed.

Five alternating runs each, in thousands per second, on tmpfs and a host with a load average of 20 to 50. Only hits are resolved; for the others, a profile
gives the new functions under 0.1% of the samples.

| | 0.5.0 | With the interfaces |
|---|---|---|
| Library hits, two processes | 2,070 to 2,353 | 1,977 to 2,341 |
| Library reads, 7 of 8 of them misses | 34 to 127 | 34 to 113 |
| RESP writes, 128 in flight | 88 to 107 | 77 to 110 |

## Options

- **Only an LSN between the commit path and groups.** It is not enough. A batch whose writes were all rejected takes no LSN, yet the
  replicator reads its record, which publication frees. So `CommitRule::is_batch_in_use()` stands beside `get_committed_lsn()`. Today both
  derive from `released_batch_count`. A standby that publishes only committed batches will need a shared committed LSN.
- **Decoding into a second buffer.** Each fetch would own a buffer that a plain page never uses. `decode_image()` works in place instead: the
  image is read to the start of its page's buffer. Reads merge only where that holds for each image, so packed images would be read singly,
  and correctly, until `DiskRead` learns more. They also need reads that are rounded to whole blocks.
- **One locator class.** The miss path searches shared memory beside the checkpointer, and an offline command has only files. The rule is in
  the base class, and two virtual calls supply the tail and the run. A miss makes at most four such calls beside a disk read; a hit makes none.
- **A class argument on each read.** `ReadMode` already said why a page is read, so the class follows from it. `ReadMode::kBulk` is new, for a
  request of more than 16 pages, which is also the bound of a small write.

## What still knows the layout

- LSNs are assigned by plain page size (`BatchBuilder`, the ordering list). A packed batch keeps that.
- Recovery, `LogFollower` and the log search get a page's version from `get_image_lsn()`, and its bytes from `LogRing::get_image()`.
- `BatchApplier` and `RecentBatches` exchange plain pages with frames.
- The checkpointer reads the log and the runs directly, and without tickets. So do the senders of the log and the offline commands.
- `VolumeReader` and the backup read a volume file in whole chunks, and the salvage asks the runs directly.
- The queue still ignores a ticket's volume and class. A merged read has the class of its first page.
