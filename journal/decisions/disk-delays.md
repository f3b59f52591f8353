# Delays of seconds on a working disk

## Problem

With 1,500 processes on 32 vCPUs at 40% of the production rates, requests took up to 3.7 s without a
resize or a fault. They did not while the checkpointer was idle, and the device's counters showed flushes
of 4.7 to 8.7 ms instead of 0.1 ms. We concluded that the disk was too slow. That was wrong.

We then traced every block request beside the latency, through RESP on Linux 6.18:

| Kind of second | Write p99 | Reads per second | In the scheduler; the device, per read | Log, MiB/s |
|---|---|---|---|---|
| Normal | 3 to 10 ms | 21,000 | 0; 0.2 ms | 140 |
| 15 s after a backlog | 0.6 to 1.4 s | 17,000 to 24,000 | 0; 0.2 ms | 125 to 163 |
| A growing backlog | 3.5 to 6.4 s | 10,000 to 18,000 | 5; 4.6 ms | 71 to 121 |

So there were two causes, and the first did not involve the disk.

## Freeing connection buffers

A connection frees its grown buffer 15 s after a backlog. We had added [that delay](write-path.md#a-backlog-that-fed-itself)
to stop a feedback loop, but it kept all connections in step. The kernel punches one hole per segment at a
time, and each visits 1,500 mappings, so the last worker waited for all the others.

A worker now takes a lease with one compare-and-swap, and otherwise tries again in 500 ms. The supervisor frees one
closed connection per iteration. With 1,500 workers on 8 vCPUs and tmpfs, after a 2.5 s stop of the wal_writer:

| Worst read p99.9 from 14 to 18 s later | Three alternating runs, ms |
|---|---|
| Every worker at once | 222, 1,141, 352 |
| With the lease | 9, 377, 7 |

The run with 377 ms had such peaks at other times too; builds shared the machine.

## One CPU completes every request

During a backlog the device's queue was full, and it completed about 30,000 reads per second. But fio, directly
afterwards on the same file, reached 114,000 to 149,000. One fio thread needs no wake-ups, and 1,500 processes do.

This virtio disk has one queue, so one CPU receives its interrupts and runs every completion. That CPU had no idle
time, and 79 to 84% of its samples were at the end of a section with interrupts disabled, as a wake-up is. The
state sustains itself: at a full queue, a completion also wakes a thread that waits for a tag. A flush is slow
only because its completion waits for the same CPU.

RESP at 60% of the rates (150,000 reads, 40,000 of them misses), 8 s from an empty pool, two alternating runs:

| Queue setting | Reads per second | Read p99.9, ms | That CPU idle |
|---|---|---|---|
| Default | 61,000; 63,000 | 6,845; 6,845 | 0; 0% |
| `nr_requests=2048` | 83,000; 150,000 | 5,906; 23 | 0; 12% |
| `rq_affinity=2` | 150,000; 155,000 | 41; 856 | 19; 13% |
| Default, through the library | 150,000; 155,000 | 5.9; 1,309 | 37; 20% |

`rq_affinity=2` runs a completion on the CPU that submitted it. It needs root, so `check-host` advises it.
We did not build a limit on the reads of all processes together. It would avoid only the wait for tags, as
`nr_requests` does, and would throttle a disk with many queues.

## Without a host setting

We expected sorted runs alone to reach the production rates. But with no checkpoint running, the library kept a backlog
of 5 s and RESP one of 13 s, at 43,000 misses per second. Call graphs of the interrupt CPU showed 47% in waking the
reader of each completion, and 35% in waking a thread that waits for a tag.

A bare program with 1,500 processes, the log and 1 MiB background transfers was offered 90,000 misses per second, twice for 5 s:

| A reader waits by | Reads admitted to the kernel | 1,000 misses per second | That CPU idle |
|---|---|---|---|
| `pread` | All | 66; 69 | 5; 10% |
| `pread` | 160, by ticket | 63; 64 | 2; 1% |
| A timer (kept) | All | 75; 76 | 38; 41% |
| A timer | 160 | 66; 60 | 28; 21% |

A timer fires on the reader's own CPU. An ordinary ring wakes its task for each completion, however the task sleeps, so
this needs a second ring with `IORING_SETUP_DEFER_TASKRUN`. It is used with over 128 reads in flight, and only if the
process's last read took 1 ms, so that a fast disk is not throttled. Only a system call shows that ring's completions, and
an application can close its descriptor. Its reads therefore go to buffers of their own, which can be abandoned.

By itself, through the library for 16 s from an empty pool during a sweep, one run each:

| | Misses per second | Slowest request | Stolen CPUs |
|---|---|---|---|
| Wake-ups | 35,000 to 45,000 | 7.9 s, and rising | 0.2 to 1.6 |
| Polling | 51,000 to 56,000 | 4.1 s | 1.5 to 3.4 |

Through RESP the tag wake-ups then take 59% of that CPU. We prototyped tickets in shared memory, whose holders sleep in
proportion to their position. 1,000 reads per second in the first 5 s from an empty pool, two runs:

| | Library | RESP |
|---|---|---|
| Polling (kept) | 54; 46 | 49; 49 |
| Polling, without io_uring's threads | 55; 70 | |
| 256 or 320 tickets, no polling and no threads | 45; 57 | 39; 37 |
| 320 or 400 tickets and polling; one thread per worker | 46; 74 | 59; 61 |
| The same without threads | 58; 68 | 48; 67 |

Tickets with polling are the next step: they cut RESP's slowest request from 3.9 to 2.1 s. They are not built, because they
still need a timeout for stuck reads and stopped holders. Without threads, a stalled disk would block a step.
One thread per worker instead of four gained nothing by itself.

An empty pool needs over 70,000 misses per second at first, so a step to the full rates still exceeds 2 s. The sustained
runs therefore use `--ramp-up`, for the old release too.

Peaks of 0.5 to 1 s remain. In those minutes the device's mean read time rose from 0.4 ms to 1.0 to 2.6 ms, the interrupt
CPU had more idle time than usual, and there was no steal time. That points to the host's storage, but does not prove it.
Bare programs with this I/O had backlogs over 2 s in six of eight runs of a minute. On the VM of the worst one, RESP reached
3.8 s before the sweep began and 8.8 s during it, at 36,000 to 41,000 misses per second. A sweep that yields to a backlog is untried.

## The cost of one sync in flight

Library writers without checkpoints on 32 vCPUs, three alternating runs of 2 s:

| | 300 writers, 1,000 per second | 4 writers | p50 at 40,000 per second, ms |
|---|---|---|---|
| Concurrent syncs (327642e) | 203, 192, 169 | 11.8, 12.8, 10.4 | 0.56, 0.66, 0.70 |
| One sync | 143, 135, 142 | 8.5, 8.9, 9.6 | 0.88, 0.80, 0.88 |

Two changes keep its [safety](damaged-log.md#a-sync-that-fails-beside-one-that-succeeds). In two noisy runs with 300 writers, against
150 and 127 unchanged, submitting the next sync before publishing gave 127 and 155. Also leaving the batches that only await a sync
out of the limit of four gave 191 and 106, and with limits of one or two 106 to 153. That proves no gain, so neither is kept.

## Attempts that addressed the wrong cause

RESP at 40%, 33 s, alternating on a VM that lost up to 11 CPUs to its host:

| Variant | Read p99.9, ms |
|---|---|
| Four log batches in flight | 3,355; 4,429; 1,174 |
| Up to 16, if they are full (kept) | 4,563; 1,443; one run [stopped its writes](#threads) |
| Also, checkpoints yield to a backlog (0bbf167) | 7,919; 1,309; 990; 51 |

Yielding mostly moved the checkpoints beyond the end of these short runs. What remained came in bursts: a checkpoint
write took 1.4 to 3.2 ms instead of about 1 ms. It also uses up the log's reserve, so we removed it. An earlier
form, which deferred checkpoints for 300 ms after a slow batch (59e4bfd), gave 721, 147 and 973 ms against 285, 403
and 671 ms.

The deeper log makes no measurable difference here. We kept it for disks whose writes are slow. With 50 ms
added to each log write, 32 connections at depth 64 reach 35,400 to 36,900 writes per second instead of 9,900 to 10,200.

## Threads

Twice in about 25 runs, all writes failed until the restart. The log showed `ECANCELED`, and that no thread could be
created. A read at a full device queue goes to one of io_uring's threads, which we had limited to four per process.
By the kernel's source, Linux 6 applies a different limit to such a request; on 7.3 ours worked. 1,500 workers with 32
reads each exceed `kernel.pid_max`. The kernel then cancelled five log writes, which counted as a broken disk.

Setting both limits was the first fix. The independent check showed that they belong to the calling thread, so the library
changed them for the application's own rings. The second fix allowed eight such requests in flight (784d68c), so eight stuck
reads delayed all others. Letting repetitions pass them (9aaa467) failed with 32 misses, and lost the bound on threads.
Now workers set the kernel's limits, and an attached process prefetches at most eight reads while the device is busy.

A cancelled read is submitted again, and a cancelled log write does not count as a failure. Repeating a cancelled sync in the same way
lost data in a test, so that still fails the round.

## A full log

Found by the independent check. The throttle spread the last quarter of the log over 250 ms, but space becomes
free only at the end of a round. Writers that were faster than the checkpointer ran for 1 s and then stopped for 6.5 to 7.1 s,
with a 256 MiB log and volume writes of 100 ms. The checkpointer now publishes an estimate of the round's remaining
time, and the same test has no gap over 1 s. A stuck checkpointer publishes none, so the whole log remains available during a disk wait.
