# One queue in front of the disk

## Problem

Beside 1,000 closed-loop readers, 8,000 offered writes per second fell to 400 to 1,350, with a backlog of 12 s. Each process bounded
only its own reads, so the log's write and flush queued behind all of them. We assumed that this queue was at the device. On the
8-vCPU VMs that we measured, whose hosts were busy, the device took 0.3 to 1.0 ms and no CPU was idle: the queue was the run queue.
A bound on the reads in progress shortens both.

## The semaphore

| Question | Rejected | Chosen |
|---|---|---|
| Order | A bitmap of waiting slots, served in turn: a worker with 100 connections gets the share of one handle | A ticket per read from one counter. It is admitted below `released + limit`. One atomic addition takes it, and one releases it |
| Dead and stopped holders | A count per slot: a scan of 1,500 slots is not atomic. A state per ticket: a kill between two stores leaks for ever | Every 30 ms, `released` is computed anew from the releases of the last interval, so every older ticket expires and no error lasts |
| A handle that leaves the library | Returning its tickets: asynchronous clients would have no bound at all | It keeps them until they expire. Unused tickets make the disk faster, which raises the limit |
| Waking a worker | Opening its pipe: 1,500 workers would hold 2 million descriptors, and attached processes cannot | A releaser wakes a futex itself, and asks the controller for the rest |
| Where the controller runs | The wal_writer's step: a kernel stack showed that it blocks in `blk_mq_get_tag` whenever the device stalls | A thread of the wal_writer |

A read starts without admission after 500 ms. At first its ticket was left to expire. The simulation found that this state
sustains itself: each abandoned ticket takes its turn for 30 to 60 ms, so all later reads time out too. A timeout now expires all
earlier tickets at once.

## The limit

It falls by a quarter every 10 ms while a latency exceeds twice its base plus an allowance, and otherwise rises by a sixteenth. The
base is the latency with at most 32 reads. A first version let the base only follow lower samples. After a slow period the
queue grew before any low sample came, and stayed deep. The base now decays, so it is measured again about every 2 s. Beside a
separate log disk that takes 30 ms, those probes keep the limit below 900 for a quarter of the time (calculated).

One run each, with 1,000 library readers. The VM's speed varied by a third, so only large differences count:

| Variant | 1,000 reads/s | Writes/s | Write p50, ms | p99.9 of the median second |
|---|---|---|---|---|
| No queue | 61 to 99 | 435 to 1,351 | 12,000 | 13,000 |
| Only the log's latency lowers the limit | 53 | 7,929 | 14 | 419 |
| The reads' own latency too, with an allowance of 2 ms | 38 | 7,937 | 7.6 | 130 |
| A synchronous call submits without a kernel thread; [earlier syncs](log-round-trips.md) | 45 | 7,962 | 4.0 | 54 |
| The wal_writer at nice -15 | 44 | 8,012 | 3.4 | 44 |
| The same with an allowance of 5 ms | 46 | 8,013 | 5.5 | 92 |

The log alone was the wrong signal. It took 2 ms at a limit of 1,000, while woken writers waited behind 1,000 runnable readers.
A read's latency includes that wait, and also bounds the queue when nobody writes.

## Results

Three alternating runs. The first three rows have 100 writers beside 1,000 readers of 4 GiB with a 512 MiB pool:

| | With the queue | Release 0.2.0 |
|---|---|---|
| Write p99.9 of the median second, ms | 30, 54, 52 | 12,885, 12,348, 12,348 |
| Slowest write, ms | 115, 143, 113 | 16,106, 15,301, 16,106 |
| 1,000 reads per second | 59, 58, 64 | 80, 89, 89 |
| 300 clients that scan 16 pages: slowest over median | 2.2, 2.1, 2.5 | 9.4, 9.2, 8.3 |
| Their throughput at twice the peak rate, over the peak | 0.94, 0.78, 1.07 | 1.11, 1.01, 0.89 |
| 300 that read 128 pages: slowest over median | 8.7, 15, 16 | 101, 96, 98 |
| Their throughput at twice the peak rate | 0.93, 1.57, 1.32 | 1.16, 0.98, 1.34 |
| One reader's median miss, µs | 70, 66, 92 | 68, 88, 72 |

The readers miss their goal of 0.85 times. That load is bound by CPU time: each read now sleeps twice, ten times as many writes
complete, and 15% of the CPU time is idle during hand-offs. Context switches and wake-ups lead the profile, with 22%.

The queue alone left the 128-page reads at 114 times their median. Pages that were cached when a request began, and evicted while
it waited, were then read one at a time. The request now prefetches them again.

At the workstation load, we switched the limit off in every third second of one run. The read p99.9 of the median 100 ms was
13.9 ms with it and 11.8 ms without.

## The polled ring

It was used only with over 128 reads in flight that took over 1 ms, which is about where the limit now stops. We deleted it, in
the commit "Delete the polled io_uring". Its [gain](disk-delays.md#without-a-host-setting) showed only on 32 vCPUs, where the
deletion has not been measured by itself.

## A hit that waited for a stalled device

`test_device_stall_delays_no_hit_and_kills_nobody` failed only in full test runs. We suspected evicted metadata, but dropping the
kernel's caches blocked no worker. Starting a journal commit just after the stall did, in
`io_uring_enter` → `touch_atime` → `do_get_write_access`: the first read after a checkpoint updates the access time in the submitting thread,
and waits for the inode's buffer. The wal_writer also waits for the disk then, so the watchdog sees congestion and kills neither. We
have no stack from the failed runs themselves.

Workers now read with `O_NOATIME`. Their reads also go to kernel threads once a log write has taken 30 ms or a ticket has expired.

That left a worker that opens a file, or needs an uncached extent before the stall is noticed. Dropping the caches had shown nothing,
because the journal keeps recent blocks in memory and the file_monitor reads the inodes again within 100 ms. After a freeze of the
file system, and with the caches dropped during the stall, six of seven cases failed: the hit timed out or a process was killed.

| Wait | Chosen | Rejected |
|---|---|---|
| The open of a volume file | `IORING_OP_OPENAT`, which takes a kernel thread only if the lookup is not cached | A thread of the worker: it makes 1,500 processes multi-threaded. Keeping all files open: there can be 131,072 |
| The last close of a deleted volume's file | `IORING_OP_CLOSE` in a kernel thread | |
| Extents on ext4, which ignores `IOCB_NOWAIT` for them | `EXT4_IOC_GET_ES_CACHE` before each read; a range that is not cached goes to a kernel thread | A kernel thread for every read: two more context switches per miss. `FIEMAP_FLAG_CACHE` at the open: the kernel still reclaims those extents |
| btrfs and other file systems | Always a kernel thread | |

The query takes 1.1 to 1.4 µs on a file of 32,768 extents. XFS honours `IOCB_NOWAIT` for extents, which was the case that passed.
An attached process still opens files itself, inside the call that missed.

## Waiting tickets of killed processes

One simulated run in 8,000 had a pipeline of 2.2 s, whose misses each waited 350 to 500 ms on a fast disk. Killed workers had left waiting
tickets, each of which took its turn and then had to expire. A waiting ticket now records its owner's incarnation, and the controller
releases it at its admission if that has changed. The tickets of a stopped attached process still expire one turn at a time.

## Checkpoints behind the queue

In the first runs of `benchmarks/run T24`, the readers' preload left the log nearly full. Writes then fell to 73 and 104 a second in two of
three runs, until the readers ended. That is about one page per pass through the queue: the checkpointer's reads took tickets like any
other. They now take none, since checkpoints already pause during a backlog while the log has slack. Three runs each:

| | With tickets | Without | Release 0.2.0, alternating with the latter |
|---|---|---|---|
| Writes per second | 104 (73–7,755) | 8,017 (8,004–8,090) | 772 (628–844) |
| Write p99.9 of the median second, ms | 2,047 (260–4,161) | 69 (59–72) | 11,811 |
| Slowest write, ms | 5,100 (1,409–7,114) | 111 (107–147) | 14,227 |
| 1,000 reads per second | 70 (50–87) | 49 (45–52) | 75 (74–76) |

## Reads of 128 pages

At 290,000 pages a second, a 1 GiB pool evicts a new page after about 45 ms (calculated), which is less than one pass through the queue.
A request that waited for one page had released its other reads, and had to repeat them. It now keeps them while it waits. The slowest
request over the median fell from 12.8, in one run, to 9.5 (7.6–9.5). Release 0.2.0 had 128 (110–166).

Two mistakes followed. Keeping them for at most 500 ms discarded them just when a stuck read was issued again. And a synchronous handle released
them at its next poll, when it already waited for another page, so it kept 48 buffers, and searching them took 7% of all CPU time. They are now
released when the request ends.

## What limits 1,000 readers

A profile has 28% of the CPU time in user space with no function above 2.3%, 14% in futex calls, 12% in submissions, 8% in `ppoll` and 19% idle.
The device takes 0.2 ms. With 120 readers the same build served 99,000 reads a second instead of 68,000, so the cost is that of waking a
process with cold caches, twice per read. We tried a ticket for only every second or fourth read of a handle, in three alternating runs on 2 GiB:

| A ticket for | 1,000 reads/s | Write p99.9, ms | Slowest read over the median |
|---|---|---|---|
| Every read (kept) | 48, 47, 39 | 20, 68, 47 | 2.7, 5.8, 3.6 |
| Every second | 55, 61, 56 | 25, 61, 69 | 16, 20, 19 |
| Every fourth | 74, 75, 67 | 25, 45, 79 | 37, 38, 38 |
| None, as in release 0.2.0 | 70, 80, 83 | 7,300 to 7,900 | 20, 26, 21 |

Every fourth meets the readers' goal of 0.85, but breaks the limit of 10 on the last column.

With the 48 buffers gone, three alternating runs of T24 gave 58, 76 and 80 thousand reads a second against 98, 79 and 71, and a write p99.9 of 77, 48 and 43 ms.
An allowed read delay of 0.3, 1, 2 and 4 ms gave a median write p99.9 of 12, 15, 29 and 47 ms in four shorter runs each, with no trend in the reads. We kept 2 ms,
because the lower values left more CPU time idle and were not measured on 32 vCPUs.

## A queue that is longer than its timeout

On 32 vCPUs, RESP with 1,500 workers collapsed once the disk was too slow. About 250 reads were at the device although the limit should have fallen to 32,
and the log got 3 to 15 flushes a second. Up to 48,000 reads can wait, which takes over 500 ms, so each timeout admitted all of them. They also
overwrote each other in the table of 16,384 waiters. The timeout now runs only while the disk completes fewer reads than tickets expire.

| | Timeout from the ticket's time | From the last progress |
|---|---|---|
| 8 vCPUs, 1,500 workers, 120,000 reads/s offered: slowest of 4,000 writes/s in five alternating runs, ms | 638 (172–1,778) | 235 (155–302) |
| 1,000 reads per second there | 39 (33–46) | 40 (26–46) |
| 32 vCPUs, `--writer-percent 25`: slowest request | 9.1 s | 0.8 s |
| 32 vCPUs, a step from idle | 11.0 s | 4.6 s |

The last two rows are single runs on different VMs, of which the first had more steal time, and other changes lie between them.
Taking a worker's tickets in bursts, to share its wake-ups, gave 37 (34–52) thousand reads a second against 44 (40–46), and was not kept.

## Requests over 2 s at the production load

Each row has the seconds in which the backlog grew, from the block device's counters. *Needed* is the offered rate times the miss ratio, and the offered writes' bytes.

| Run | Slowest | Seconds | 1,000 reads/s needed; delivered | MB/s of log needed; all writes delivered | Device's ms per read | Stolen CPUs |
|---|---|---|---|---|---|---|
| T9, library, 630 s | 3.9 s | 35, 37, 43 | 38; 23 to 27 | 330; 214 to 365 | 2.0 to 2.9 | 12 to 15 |
| T9, RESP, during the ramp-up | 3.4 s | 14 to 18 | 37 to 40; 17 to 29 | 220 to 260; 123 to 211 | 3.3 to 7.2 | 0.1 |
| Step from idle, RESP | 4.6 s | 0 to 9 | 118 falling to 58; 31 to 55 | 330; 188 to 402 | 0.5 to 2.0 | 0.1 |
| Step from idle, library | 2.1 s | 0 to 6 | 105 falling to 58; 56 to 82 | 330; 242 to 352 | 1.1 to 1.8 | 0 to 3 |
| `--writer-percent 25`, library | 2.8 s | 40 to 45 | 40; 41 | 330; 256 to 433 | 1.5 to 2.3 | 6 to 8 |

A healthy second had 0.4 to 0.8 ms per read. The first three rows show a device that delivered less than the misses alone needed, and so do the first
seconds of the fourth. The last does not: its writes include checkpoints, and 375 synchronous writers need a write to take under 9 ms. The counters show
what was delivered, not what a deeper queue would have got. In the first row checkpoints also kept writing, because the log was over five eighths full.

In the second row the log had filled from 67% to 94% beside about 2,000 small writes a second. We suspect a round that began in place at the low rate after the
start, and could not finish on the slow disk. That is not verified.
