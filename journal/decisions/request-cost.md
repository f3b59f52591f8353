# The CPU cost of a RESP request

## Problem

With one connection on each of 300 workers, the workstation load keeps 7 of 8 vCPUs busy, and its p99.9
is tens of milliseconds without any resize. That fails T2 and most of T4, and leaves a small host no reserve.

All figures are from 8-vCPU AMD EPYC VMs without performance counters, with the generator on the same
CPUs. CPU time is from `/proc/PID/task/TID/schedstat`. The loads have their presets' rates and 78% hits, on
a quarter to a half of the data. Consecutive runs of one build differ by 10%, which hides any single
change. So the variants of a table ran at the same time as separate instances, where it says so.

## Roofline

| Request | System calls | Context switches | Copies of the page | Disk operations |
|---|---|---|---|---|
| Hit | Wait, receive, send | 1 | To the output buffer and to the socket | |
| Miss | Also a submission and a second wait | 2 | Also to a frame | 1 |
| Write | Also a wake-up, a second wait and a read of the wake pipe | 2 | From the socket, to a frame and to a batch | A share of a write and a sync |

To measure the floor, a small C server forked one process per connection and answered each `GET` with a
constant page. At the same time, hits only, 300 connections and 18,000 requests/s each:

| Server | Server, µs per request | Generator |
|---|---|---|
| The constant page, 300 processes | 32.8, 33.2, 33.5 | 35 |
| pagepool before these changes, 300 workers | 43.7, 44.3, 42.9 | 34 |
| pagepool, 300 workers | 42.1, 42.8, 41.6 | 34 |
| pagepool, 2 workers | 25.0, 25.2, 24.9 | 35 |

A worker is at 79% of that floor, and the worker and the generator together at 89%. A blocking `recv`
instead of epoll lowered the floor by 1%. At 116,000 requests/s, the constant page alone had a p99.9 of
11 and 19 ms in two runs, so these VMs do not allow T2 with 300 server processes and a local generator.

## Profile

Percent of 8 CPUs under the workstation load, before the changes:

| Where | % | Largest part |
|---|---|---|
| Generator | 21.6 | Waking the worker, 5.9 |
| Worker, user space | 13.9 | The instructions after `epoll_wait`, 1.8; the copy, 1.5 |
| Worker, `sendmmsg` and `recvmmsg` | 15.3 | TCP, with no function above 0.6 |
| Worker, `epoll_wait` | 11.8 | The context switch, 6.9 |
| Worker, submitting reads | 4.9 | Notifying the virtio device, 1.3 |
| wal_writer; checkpointer | 5.7; 2.9 | Waking workers, 1.3 |
| Kernel threads | 6.0 | The VM's memory monitor, 2.4 |
| Idle, although requests were queued | 11.6 | |

User time is spread over the first instruction that touches each page. We take that for TLB and cache
misses after the switch, and so tried to touch fewer pages.

## Attempts

Worker µs per request, at the same time, at half of the small-host rates. Each row adds one change to
the second row of its series, or to the first in the second series.

| Variant | µs | Kept |
|---|---|---|
| Before | 62.8, 61.6, 66.1 | |
| No cancellation points, no libstdc++ clock, no access to an idle ring | 61.2, 59.2, 61.2 | Yes |
| The control header, slots and rings in huge pages | 59.2, 57.4, 61.0 | Yes |
| Link-time optimization and `-fno-plt` | 60.9, 60.2, 63.1 | |
| Prefetching 28 code and data addresses after the wait, and the connection's buffers | 59.0, 56.8, 60.3 | No: the next series did not confirm it |
| *Second series* | 68.5, 65.0, 65.7 | |
| The same prefetches | 67.4, 65.2, 64.9 | |
| Only those of the connection | 69.4, 65.6, 65.0 | |
| Reno instead of BBR on loopback | 69.4, 66.6, 67.0 | |
| No timer during a miss (incorrect) | 67.8, 67.2, 65.4 | |
| `IORING_SETUP_COOP_TASKRUN` | 68.8, 66.7, 67.0 | |

The checkpointer moved its target in every step, and so woke about once per page on a small host. Moving it
every 8 ms, with a minimum depth of 8, cut its time from 5.9, 6.4 and 5.6 to 2.5, 2.2 and 2.4 µs per request.

A finished read counts as in flight until its worker gets a CPU, so a CPU backlog sends reads through
io_uring's threads. We expected that to feed the backlog. Without those threads a saturated worker took 18.4,
18.3 and 18.1 µs per request, against 18.0, 19.2 and 18.5.

Scheduling did not help the workstation load. These runs alternated:

| Workers | Read p99.9, ms |
|---|---|
| Nice 5 (kept) | 67, 103 |
| Nice 0 | 80, 97 |
| `SCHED_BATCH`; with nice 0 | 52, 97, 105; 63, 69 |
| A 0.4 ms time slice | 80, 86 |
| Each pinned to one CPU | 88 |
| Nice 19; `SCHED_IDLE` | Over 2,000 in both |

The one large gain is to use fewer workers, as the default of one per CPU does. At the small-host rates and at the
same time, 300 workers took 63 to 64 µs per request before and 60 to 61 after these changes, and 2 workers took 35 to 36.
The supervisor could move all connections to a few workers, but then `--workers 300` would not test 300 processes.

Together the changes save about 3% of all CPU time, and do not move the tail. Medians and ranges of alternating runs:

| Load | µs per request in all processes: before | After | Read p99.9, ms: before | After |
|---|---|---|---|---|
| Small host, 2 CPUs, 16 runs | 103 (98 to 105) | 100 (89 to 104) | 3.7 (2.2 to 60) | 6.0 (1.4 to 67) |
| Workstation, 3 runs | 57 (57 to 59) | 56 (56 to 57) | 76 (37 to 86) | 73 (44 to 94) |

The final profile has the same shape: 50% in the workers, of which 23 points are the three system calls of a hit, and 18% in the
generator. The VM's host took 1.4 CPUs during that run.

## 1,500 connections on four workers

There are almost no context switches. With 14% writes, three quarters of a worker's time is in the socket calls and 18% in user space.
With reads only, pagepool served 275, 277 and 321 thousand per second and memcached 285, 274 and 259, both at 12 to
15 µs per request, while the generator used most of the other four CPUs. Prefetching the next connection's
buffers and Reno changed nothing. In the T10 run that gave 2.2 times durable Valkey, the goal of 3 times needed 267,000 requests/s, more
than pagepool or memcached then reached with reads alone.

Not tried: batching socket calls through io_uring, whose byte counts a
[successor](connection-takeover.md) cannot read, and one output buffer per worker, which the profile limits to about 5%.

## After a kill

The slowest request in 6 s of the workstation load, in ms:

| No kill | Worker | checkpointer | wal_writer |
|---|---|---|---|
| 80, 84, 117 | 86, 59, 235 | 94, 138, 172 | 159, 128, 159 |

No request waits for the checkpointer, so most of each figure is the saturated host's queue. At 40% of the
rates, a killed wal_writer was reaped after 2 to 6 ms, and the next write completed 8 to 53 ms after the kill (median 13, 30 kills).
Its successor needs 2 to 6 ms of CPU time before its first write. Small pages for its first 200 batches gave 10 to 21 ms with the
same median, which did not justify a second kind of buffer. At 115% of the rates, with the data in the pool, the next write took 7 to
64 ms (median 22, 30 kills), and 13 to 59 ms (median 29) with a short time slice for the supervisor. The rest is the time that a saturated host needs for the backlog.

## Starting 5,000 workers

1,250 workers start in 0.6 s and 5,000 in 3.4 to 5.0 s. Each of the first 2,500 takes 0.4 to 0.5 ms. Later groups
take up to 2 ms each, and the extra time is in page faults and page allocation. With 8 GiB touched just before, 5,000 took 2.6 to 3.3 s.
So the cause is memory that the VM first has to get from its host, and not a quadratic step. Leaving the 64 KiB argument
buffer untouched and binding symbols before the forks gave 3.6, 4.2 and 5.0 s against 4.6, 4.8 and 4.9 s.
