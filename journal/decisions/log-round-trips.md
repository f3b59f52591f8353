# What one durable write waits for

## Problem

With one sync in flight, the median write took up to twice as long as with concurrent ones. We expected extra device round trips.

## The count

A write needs two: the data and a flush. It could also wait for the rest of an earlier write and flush before it was even started,
because batches that only awaited a sync counted towards the limit of four, and then for the sync in flight. The first wait is removed.
The second is inherent, since the block layer has one flush in flight too.

But round trips were the small part. At the workstation rates through the library, on an 8-vCPU VM of a busy host:

| | Device write | Device flush | A batch, as the wal_writer sees it | A client's write | Idle CPU |
|---|---|---|---|---|---|
| pagepool, mean | 0.36 ms | 0.21 ms | 2.2 to 2.9 ms | 5.5 to 7.0 ms | 23% |
| A bare program with the same I/O | 0.19 ms | 0.13 ms | | 1.5 ms (median) | 49% |

The wal_writer ran for 25% of the time and waited in a run queue for 56%, because the clients that it wakes preempt it. Each
wake thread waited 0.5 ms whenever it was woken.

## Variants

Runs on this VM differed fourfold, so one server switched its variant every 500 ms. Identical variants then differed by up to 15%.
Only the figures within one column compare. *Early* means that the next sync is submitted before publishing, and that only
unwritten batches count towards the limit. *Direct* means that the wal_writer wakes up to 8 writers itself.

| Variant | Workstation p50, ms | Only 16,000 writes/s: p50, ms | 300 writers, 1,000/s | 4 writers, 1,000/s |
|---|---|---|---|---|
| Release 0.2.0's rules | 8.9; 7.5 | 1.01 | 79 | 7.2 |
| Concurrent syncs, which are unsafe | 5.0; 6.8 | 0.84 | 78 | 7.8 |
| One durable write at a time | 6.2 | | 88 | |
| Early, 4 writes in flight | 5.9 | | 104 | |
| The same, polling instead of sleeping | 6.0 | | 118 | |
| Early, 2 | 4.7; 5.5 | 0.99 | 119 | 7.4 |
| Early, 1 | 3.4; 6.8 | 0.89 | 114 | 6.6 |
| Early, 1, direct | 5.7 | 0.79 | | 6.8 |
| Early, 2, direct (kept) | 6.7 | 0.90 | | 7.8 |

One write in flight is as good here, but would add half a write's time on a network disk. No ordering removed the run queue:

| Variant | Workstation p50, ms | Read p99, ms | 300 writers, 1,000/s |
|---|---|---|---|
| Release 0.2.0's rules | 7.6 | 22 | 73 |
| At nice -15 | 3.1 | 16 | 86 |
| Nice -15, early, 2 | 3.4 | 23 | 99 |
| The same, up to 32 direct wake-ups | 2.7 | 15 | 83 |
| Nice -15, concurrent syncs, up to 32 direct wake-ups | 2.5 | 16 | 83 |

So the priority is the largest gain, and the single sync then costs about a tenth. We had
[dismissed it](write-path.md#without-effect) for leaving the p99.9 unchanged. A time slice of 100 µs instead of 300 gained nothing. We kept
8 direct wake-ups, because 32 cost peak throughput.

We first chose nice -15, having looked only at the p99. Whole runs then had a read p99.9 of 43 to 115 ms, against 9 to 32 ms in
release 0.2.0, presumably because clients on the wal_writer's CPU starve. Switching the priority each second:

| Nice value | Write p50, ms | Read p99.9 that a tenth of the 100 ms samples exceed |
|---|---|---|
| 0 | 2.56 | 36 |
| -5 (kept) | 2.16 | 35 |
| -15 | 1.64 | 69 |

## Results

Three alternating runs at the workstation load:

| | This design | Release 0.2.0 | The bare program |
|---|---|---|---|
| Write p50, ms | 1.84, 1.38, 0.98 | 1.97, 2.16, 1.64 | 0.90, 0.86, 0.66 |
| Read p99.9, ms | 51, 6.7, 8.1 | 8.4, 8.4, 6.8 | |

That is 1.5 to 2.0 times the bare program, against a goal of 1.25. In closed loops, still at nice -15, in 1,000 requests per second:

| | This design | Release 0.2.0 |
|---|---|---|
| 300 library writers | 133, 140, 186 | 90, 130, 118 |
| RESP with 14% writes, 64 connections | 167, 213, 266 | 178, 216, 271 |
| The same, 16 pipelined | 493, 534, 609 | 428, 472, 511 |
| 1,500 connections | 141, 163, 184 | 167, 193, 217 |
| 1,500 connections, at nice -5 | 162, 158, 173 | 176, 168, 182 |

The last loss comes from the early syncs or the direct wake-ups: without both, the same build reached 171, 178 and 178.

## A second attempt

With `benchmarks/run T26 --bench-flags='--warmup=20 --control=15'`, on a VM of a busy host, the median write took 1.9 (1.35–2.7) times that of
`io_floor`, and 2.8 (2.4–4.2) in release 0.2.0. On a quieter VM, where it took 0.92 ms, the device needed 0.10 ms per write and 0.09 per flush.
Each of the 3,200 flushes a second came with 1.9 activations of the wal_writer, 2.4 of io_uring's threads and 1.8 of kernel workers, which
waited 41, 21 and 4 µs for a CPU. A client waited 67 µs, at its start and again at its reply. The wal_writer ran for 56% of the time.

One server switched its variant every 500 ms, in one run per column:

| Variant | Workstation p50, ms | RESP with 1,500 connections and 14% writes, 1,000/s |
|---|---|---|
| Unchanged (kept) | 2.10 | 142 |
| One write in flight | 1.90 | 144 |
| The next batch starts before the last is published | 2.10 | 145 |
| No direct wake-ups | 2.08 | 181 |
| One durable write at a time | 2.03 | 145 |

No order of the I/O closes the gap to the floor. The second column blames the direct wake-ups for the loss with 1,500 connections, which is
now 12%: 195 against 221. But a build that woke only futex waiters directly reached 156 against 188 on another VM, so we did not keep it.
Why the two experiments disagree is unknown.

## The cost of small batches

Separate runs, six or seven of each in turn, did not confirm the direct wake-ups as the cause. The throughput followed the number of device writes:

| 1,500 connections with 14% writes | 1,000 reads/s | Device writes/s |
|---|---|---|
| Release 0.2.0 | 135 | 6,600 |
| Two partial batches in flight | 123 | 8,500 |
| The same without direct wake-ups; at nice 0 | 120; 126 | 8,400; 7,400 |
| Two, counting those that await a sync | 130 | 4,300 |
| One | 133 | 3,600 |

A second partial batch now starts only if writes take 0.8 ms, as on a network disk. Two later series still lost 8% and 5% against release 0.2.0, with either
release's load generator. The profiles of both have the same shape, with no function of a worker above 2.2%, so the rest is unexplained.

It is a trade-off. With 64 connections a quarter of the CPU time is idle, and two batches gave 152 thousand reads a second against 147, and a median write of 0.93 ms against 1.11, in five runs each.
Choosing by idle CPU time might get both, and was not built.

T26 is 1.57 (1.56–1.87) times the floor, against 3.2 (1.7–5.8) for release 0.2.0. The wal_writer runs for half of the time, two fifths of it in futex wake-ups.
The floor overlaps four durable writes. With one at a time, a write also waits for half of its predecessor, which alone accounts for up to 1.5.
