# One flush per commit cycle

## Problem

At the production load a write of 0.5.0 took 6 to 9 ms where a bare program takes 1.2, with 14 CPUs idle. It waited for seven device
operations in a row: write (W), flush (F), read-back (R), commit record (C), flush, witness (H), flush. Three streams of flushes queued behind each other.

Two rounds are necessary. A record that precedes the read-back can name a batch that the disk has dropped, and a start then refuses an intact log.
So the shortest safe chain is W F R (C | H) F, and the second flush can be the first one of the next batch.

## What it took

- H had to become a direct overwrite of a written block, and to move beside C. It can then be ahead of the acknowledgements, so it is lowered before an erasure.
- We did not give H the slots and locks that protect C from late writes. Each wal_writer instead begins with a new file, and lowers H by another. The same step recreates a removed file.
- A witness on another disk keeps a thread with its own descriptor table, so that a stuck sync holds no lock of the instance.
- Separate tests of the first version found seven bugs, most at the erasure and the witness's replacement; the commits after e755cbe have them.

## Variants

32-vCPU VMs with one virtio disk and ext4 without a journal; the production load through the library at Zipf 1.1, on a newly filled instance.
One server switched its variant every second for 54 to 90 s. A figure is the median of the 100 ms samples' write medians, in ms. Only figures in one column compare.

| Variant | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|
| The floor, `io_floor` | 1.12 | 1.12 | 1.27 | 0.98 | 1.33 |
| Cycle, one batch, started with the records | 3.67 | 3.44 | 3.47 | | |
| The same, started with the read-back | 3.21 | | | | |
| Cycle, a batch at both moments | 3.01 | | | | 3.08 |
| Cycle, a batch whenever no write is in flight | 3.01 | | | | |
| No cycle: flush whenever anything waits (3e04701) | 2.82 | | | 3.28 | |
| Cycle, one batch, without reused huge read-back buffers | | 3.74 | | | |
| Cycle, one batch, polling | | 2.65 | | 2.75 | 3.01 |
| No cycle, polling | | | | 2.95 to 3.15 | |
| **Cycle, a batch at both moments, polling** (kept) | | | | | **2.85** |
| The same without `sched_yield` | | | | | 2.92 |
| Cycle, a batch whenever no write is in flight, polling | | | | | 3.15 |
| Cycle, one batch, and: the real-time I/O class | | 3.47 | | | |
| nice -15 | | 3.31 | | | |
| no wake-ups by clients during a cycle | | 4.00 | | | |
| 12 or 20 reads in flight | | 3.41; 3.51 | | | |
| a blocking flush in the main thread | | | 3.41 | | |
| flushing through a file whose inode is clean | | | 3.15 | | |

With `--shared-flush off`, which only syncs C and H concurrently, one separate run gave 4.5 ms.

- We expected fewer flushes to be the gain. Without polling, eager flushes were the fastest, at 2,300 a second against 900. With polling the cycle wins, with half the requests,
  and it should win by more where a flush is slow, which we did not measure. So the rule that chose between them went again.
- We expected that ignoring the clients' wake-ups would relieve the wal_writer. It cost 16%, presumably because they had kept its CPU awake. That led to polling, which gains 7 to 23%.
- The first poll did not yield. With one writer and `--wal-verification off`, the median was then 0.57 ms, and 0.22 ms with `sched_yield`, on another VM.
  The kernel thread that completes the write was presumably waiting for the polling CPU.
- The clean inode saves a write that only ext4 without a journal makes, so we did not keep it.
- The log is already written once at its creation, so no write meets an unwritten extent.
- A fixed limit of reads in flight helps only a saturated disk. At Zipf 0.99, 24 reads gave 5.8 ms against 7.6. With 4.6 CPUs stolen, 16 gave 15 ms against 18.
  But 16 served only 35,000 of 40,000 writes a second at Zipf 0.99, so the limit needs a better controller and not a lower constant.

## Where the time goes

Three alternating runs of 72c6156 and 0.5.0 on one instance, with 30 exits a second. The medians are those of 15 s before a grow and a shrink, after 25 s of warm-up.
The first runs had not yet written the spare space twice, and the disk had only 1 to 20 GiB free. The floor ran after each, on 8 GiB. † marks a run with 1.2 to 1.5 CPUs stolen. No reply was wrong, and none failed.

| | 0.5.0 | Now |
|---|---|---|
| Write median, ms | 6.7†, 7.9, 6.6 | 4.5†, 6.7†, 3.4 |
| The floor's, ms | 1.17, 1.22, 0.90 | 1.45, 1.45, 0.98 |
| Over the floor (T2: 2.5) | 5.7, 6.4, 7.3 | 3.1, 4.6, 3.5 |
| Write p99, ms | 218, 22, 19 | 23, 25, 8.1 |
| Median second's read p99.9, over the floor's (2.5) | 9.8, 9.8, 12 | 3.5, 4.1, 4.1 |
| The same for writes (2.5) | 7.1, 7.5, 8.7 | 3.1, 3.5, 3.2 |
| Slowest request with the resizes, ms | 1,644, 252, 239 | 159, 197, 78 |
| CPUs: user, kernel, idle | 6, 10, 13 | 6, 10, 13 |
| CPUs of the wal_writer and its threads | 1.7 | 1.9 |
| Flushes a second | 2,200 to 2,900 | 520 to 890 |
| Disk, MiB/s read + written, last run | 581 + 461 | 584 + 459 |
| Slow requests that waited for the log | 98% or more | 99% or more |
| Zipf 0.99 for 15 s: write median, ms | 18, 14, 10 | 11, 15, 6.7 |
| Its slowest request, ms | 260, 206, 264 | 151, 227, 103 |

In run 5 above, a cycle took 1.07 ms: R 0.37, then C and H 0.36 beside W 0.54, then F 0.29. A write waits for two to three cycles, and then for its wake-up.

| Closed loops of 1 to 2 s, in the same runs | 0.5.0 | Now |
|---|---|---|
| One library writer: median, ms | 0.62, 0.61, 0.56 | 0.45, 0.48, 0.46 |
| Over one write and flush (T26: 2.2) | | 3.4, 3.7, 2.7 |
| One RESP writer: median, ms | 0.85, 0.84, 0.82 | 0.64, 0.62, 0.56 |
| 300 library writers, 1,000 a second | 82, 70, 81 | 85, 90, 113 |
| 32 writers of 16 pages, 1,000 pages a second | 100, 98, 97 | 165, 157, 226 |
| Over the device's peak (T26: 0.4) | | 0.27, 0.27, 0.35 |
| One deferred writer, 1,000 a second | 41, 46, 46 | 50, 52, 46 |
| TPC-B with 64 deferred backends, 1,000 commits a second | 15.6, 16.3, 17.3 | 13.4, 18.1, 17.8 |
| SQLite in WAL mode, one writer, over its stock VFS | 0.27, 0.31, 0.28 | 0.35, 0.35, 0.35 |

## What stands in the way

- **Bytes.** The disk moves about 1.4 GiB/s in all, and each operation of the cycle queues behind the others' bytes. The newly filled instance reached 2.1 times the floor at 860 MiB/s.
  With checkpoints, at 1,040 MiB/s, it is 3.5. At twice the rates, in one run of an early version, requests were 7 s late. The read-back is over half of the reads, so packed batches come next.
- **Superseded images.** A batch logs every version of a hot page, because a version is a position. A packed batch could omit all but the last.
- **Stolen CPUs.** With 11 stolen, the floor's own median was 211 ms, 0.5.0 fell 8.6 s behind and the first version of the cycle 4.2 s, in one run each.
- **One writer** waits for five device operations where the floor has two.
- **RESP with 1,500 workers** leaves under 5 CPUs idle, and its write median was 7 to 11 ms in every variant.
- **A saturated disk.** Three exploratory runs, at Zipf 0.99 or 1.5 times the rates, had requests of 1.6 to 4 s, and one of 0.5.0 had 1.1 s. One with `--wal-verification off` waited 4 s for log space. We did not find their causes.
