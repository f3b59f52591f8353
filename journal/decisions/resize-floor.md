# What a resize costs without pagepool

## Problem

Grows missed T1, paced shrinks had single peaks of about 6 ms, and pacing made resizes 3 to 8 times slower. We did not know which of
these costs belong to pagepool.

## Why population delays requests

A separate program populated cold memory beside a load without resizes, on 8-vCPU VMs, and changed its method every second. A cell
is the median, over nine or six such seconds, of the mean read p99.9 of their 100 ms samples, and the GiB/s.

| One thread | Workstation load | 60,000 hits/s of 1,500 processes |
|---|---|---|
| None | 30 ms | 2.2 ms |
| **An empty loop in user mode**, with a pause every 8 ms | 46 | 4.4 |
| Collapse with pauses of 20 µs, as in pagepool | 38; 0.08 | 4.4; 0.15 |
| Without pauses, as in the following rows | 39; 0.09 | 3.5; 0.19 |
| Bound to one CPU | 41; 0.11 | 3.0; 0.20 |
| `SCHED_IDLE` | 33; 0.06 | 3.7; 0.16 |
| The same after touching an anonymous huge page | 36; 0.05 | 4.0; 0.15 |
| The same with 4 KiB faults, and no collapse | 40; 0.10 | 3.3; 0.47 |
| Nice -15 | 66; 0.14 | 4.7; 0.19 |
| `SCHED_FIFO` | 99; 0.19 | 8.9; 0.19 |

A cold collapse stays in the kernel for 11 ms, so we expected its non-preemptible time to be the cause. But an empty loop does as much harm:
the cost is the CPU time, 5 s per cold GiB. `SCHED_IDLE` gains about what a lower rate does. We did not adopt it, because on a saturated
host such a thread could neither meet a timeout nor exit promptly. No variant is both fast and invisible, so the default is unchanged.

## The bare program

`resize_floor 1500 250000 2 24 6 3 6 3 6`, then the `cached` variant of T1, on one 32-vCPU VM with warm memory and Linux 6.18.
The worst second's p99.9, in ms:

| | Grows | Shrinks | Controls |
|---|---|---|---|
| Bare, at 3 or 6 GiB/s | 0.22 to 0.40 | 0.22 to 0.57 | 0.22 to 0.62, and **6.5** |
| pagepool, growing at 5 to 6 GiB/s | 0.80, 0.59, 0.47 | 4.5, 0.69, 5.4 | 0.32 to 0.36 |
| 0.2.0 | 206 | 15.5 | 0.36 to 0.56 |

- The bare program shows a peak of the same size, in the control that followed a shrink. One of pagepool's two was in the release, and the
  other over 3 s after the reply. Nearly all of both is send delay, before the library call. We suspect the guest's reporting of
  free pages to its host, but did not trace it.
- The bare program does not explain a grow's remaining 0.2 ms. It changes no mappings.

`resize_floor 300 100000 1 1 0.03 0.06 0.12 1`, with the rates repeated three times on each of two 8-vCPU VMs, reached only 0.2 to 0.3 GiB/s.
At 0.03 GiB/s its grows had 0.9 to 2.1 times their controls' p99.9.

## Fewer mapping changes

In a traced grow with 1,500 processes, `mprotect` was the most frequent contended call and the slowest: 22,491 calls, with a p99 of
341 µs and a maximum of 7.2 ms. The 11,998 `shmat` calls had 150 µs and 1.4 ms. Now the descriptors become accessible once per grow.
Unit tests count the calls. We did not measure the gain in latency by itself.

Increments within a chunk also waited until pages had filled half of the earlier ones. A paced grow could then need over 30 s for its second increment, and
`test_serving_grow.py` timed out. We first gave that test a fixed CPU limit, which was wrong. The test is restored, and the wait, whose gain was never measured, is removed.

## Workstation scale

```sh
pagepool bench --preset workstation --transport library --spare-size 4GiB --no-read-back --ramp-up --warmup 15 --control 15 --resize-interval 5 --resizes 6
```

From 1 to 6.25 GiB, on three 8-vCPU VMs per transport, each of which ran the builds in turn. Medians of the read ratio over nine resizes (six for 0.2.0's library):

| | Grow | Shrink | Between controls: grow, shrink | Grow, s: first frames; a tenth fewer misses; commit |
|---|---|---|---|---|
| Library | 0.87 (0.66 to 1.3) | 1.63 (0.41 to 2.2) | 0.68, 0.67 | 0.65; 17; 130 |
| `--resize-cpu-percent 100` | 2.0 (0.84 to 2.7) | 1.38 (0.62 to 5.3) | 1.05, 0.90 | 0.50; 5.8; 33 |
| 0.2.0 | 3.3 (2.1 to 4.3) | 1.08 (0.62 to 1.8) | 0.80, 0.79 | 15; 19; 15 |
| RESP at half the rates | 1.12 (0.42 to 2.1) | 1.34 (0.31 to 1.8) | 0.65, 0.63 | 0.43; 18; 171 |
| 0.2.0 | 1.77 (0.60 to 8.1) | 1.04 (0.64 to 1.7) | 0.95, 0.80 | 12; mostly not reached; 12 |

The default's rows are inconclusive, but give no sign that pacing helps a shrink. Through RESP the generator's share was also over half.

One run each, the last two at 70% of the rates: filled shrinks 1.6, 0.98, 0.66. Write bursts: grows 1.3, 0.49, 0.39; shrinks 2.0, 0.36, 3.0. A scan of
10,000 pages/s: grows 0.59, 1.2, 1.2; shrinks 0.21, 0.90, 1.9. **The moving hot set failed** with a request of 16 s in its last control, and of 20 s
with 0.2.0. That VM had 628 s of steal time.

## Production scale

One run each on the 32-vCPU VM, with `--preset production --zipf-exponent 1.1 --transport library --no-read-back --ramp-up`:

- `--warmup 25 --control 8 --resizes 6`: grows 2.4, 1.35, 3.2; shrinks 1.1, 5.9, 0.97. Inconclusive: 138 s were stolen, and the controls fell from 9.4 to 1.9 ms.
- `--touch-pool --shrink-first --small-pool 16GiB --large-pool 100GiB --resizes 2 --resize-timeout 20s`: the memory was back after 10.6 s, and
  the grow took 10.2 s, with its first frames after 0.44 s. The slowest request took 173 ms.
- The run that had a request of 2.9 s did not finish within 300 s on another VM. At workstation scale it had at most 90 ms in two runs. There the
  shrink raised the disk's load from 7,000 to 30,000 operations per second, which extrapolates to 75,000. That supports an overload, but does not prove it.

### The RESP generator

It spends 43% of its time in `_raw_spin_unlock_irqrestore`, probably waking workers, and its 16 threads get only 8.7 CPUs while a fifth of the host is idle.
With 8 GiB of data, 3 to 4 s each, in ms:

| Variant | Send delay: p50, p99.9 | Read: p50, p99.9 |
|---|---|---|
| As it is | 6.8, 19 | 8.9, 26 |
| Unix sockets | 2.4, 16 | 7.6, 99 |
| The server under `SCHED_BATCH` | 5.5, 20 | 7.3, 30 |
| The generator under `SCHED_FIFO` | 0.02, 5.6 | 872, 2,013 |
| 64 workers | 0.04, 23 | 0.52, 46 |
| 12 threads on 12 CPUs, and the server on the other 20 (`taskset`) | 0.03, 13 | 0.34, 21 |

Separate CPUs lower the generator's share of the median from 76 to 10%, but that of the p99.9 only from 72 to 61%.

## Requests over 2 s under steal time

These runs, at fed1d55 on 8-vCPU VMs, recorded `/proc/stat` and the disk's counters every 100 ms. The workstation command above failed once
with each build:

| | Stolen CPUs | The disk's mean read, ms | Reads served per second | Slowest request |
|---|---|---|---|---|
| A usual second | 0.0 to 0.1 | 0.1 to 0.3 | 100,000 | |
| 0.2.0, in a control | 4.1 to 4.4 | 1.3 to 2.0 | 49,000 to 71,000 | 8.0 s |
| fed1d55, in the warm-up and the first control | 2.5 to 5.0 | 1.4 to 2.8 | 33,000 to 111,000 | 6.8 s |

Neither had a resize running. The load needs six of the eight CPUs, so the open loop's backlog grows while the host takes more than two. The
median request was as late as the slowest, and the backlog vanished during the following grow, once the steal time fell.

The moving hot set, which had a request of 16 s beside 628 s of steal time, passed on two VMs with 0.0 and 0.5 stolen CPUs on average. Its slowest
requests took 239 and 312 ms, in ten resizes. So we attribute the 16 s to the same overload, although that run has no series to prove it.

With grows hurried to 35 s by `--resize-timeout 70s`, at 70% of the rates, one run each:

| Traffic | Grows | Shrinks | Between controls | Slowest request | Stolen CPUs |
|---|---|---|---|---|---|
| Write bursts | 1.4, 0.46 | 1.5, 1.2 | 0.89 to 1.8 | 1.9 s, in a burst with 2.6 CPUs stolen | 1.5 |
| A scan | 2.8, 0.56 | 1.3, 0.51 | 0.16 to 1.0 | 283 ms | 0.8 |
| The moving hot set | 0.90, 0.71 | 0.94, 2.1 | 0.46 to 5.7 | 312 ms | 0.5 |

## Workstation scale at fed1d55

Three runs of the workstation command, alternating with 0.2.0 on one VM; the third was ended after four resizes. Read ratios:

| Run | Grows | Shrinks | Between controls, grows | 0.2.0: grow; shrink |
|---|---|---|---|---|
| 1 | 0.77, 1.75, 0.79 | 0.72, 2.4, 1.17 | 0.48, 0.80, 0.98 | 0.29; 7.6 |
| 2, with the overloads above | 47, 0.29, 0.45 | 2.7, 0.54, 0.89 | 0.02, 0.35, 2.1 | 0.02; 0.28 |
| 3 | 0.50, 0.68 | 1.5, 0.62 | 7.3 | 5.1; 0.93 |

The medians are 0.72 and 1.03, but only run 1 is conclusive. Grows took 99 to 190 s, had their first frames after 0.57 s (0.40 to 1.5), and a tenth
fewer misses after 15 s (10 to 21). In the 5 s after a shrink the hit ratio was 80.0 to 80.3%, against 80.4 to 80.6% in the warm pool.

## What the slow requests wait for

At the full workstation rates without steal time, such hurried grows had ratios of 1.4, 1.9 and 1.7, and a tenth fewer misses after 5.0 to 7.2 s.
The shrinks had 2.1, 1.5 and 1.2, with 1.4 to 2.2 between the controls. In nearly every second the read p99.9 is just below the write p99.9, because a
process's reads queue behind its write. The slow log names `log_write` for 97 of 132 entries, while the disk's mean write takes 0.1 to 0.2 ms and
two CPUs are idle. So the tail is probably the wal_writer's wait for a CPU, which any further running thread lengthens.

## The CPU that completes disk requests

On an almost idle host, `pagepool bench --transport library --resizes 6` had grows with 2 to 3 times the controls' read p99.9, in samples with
a normal send delay. `resize_floor 8 5000 0.0625 0.32 0.2`, which uses no disk, had 1.0 to 1.25 on the same VM. Its virtio disk has one queue, and
`/proc/softirqs` shows every completion on CPU 7, where the block layer's kernel threads then run. The kernel does not preempt a collapse, which
takes 11 ms on cold memory. With `--resize-cpu-percent 100` and the coordinator bound by `taskset`, on another VM:

| CPUs | Grows: worst second's read p99.9, ms | Controls |
|---|---|---|
| All | 3.5, 2.2, 1.8 | 2.8 to 4.6 |
| 0 to 6 | 0.9, 5.2, 2.0 | 0.7 to 1.6 |
| 7 | 9.4, 12, 17 | 1.0 to 1.2 |

Two more alternating pairs had ratios of 0.16 to 2.1 on all CPUs and 0.46 to 1.5 on CPUs 0 to 6, so the gain in the median is below the noise.
But a grow causes such a peak whenever the scheduler puts it there. Population and release threads now leave the CPU that has completed most disk requests.

## Single runs at production scale

One 32-vCPU VM, with that change. No run of 0.2.0 alternated with these.
All but the last have `--preset production --zipf-exponent 1.1 --no-read-back --ramp-up`.

- **`--transport library --warmup 20 --control 8 --resizes 6`.** Reads, in ms over the controls: grows 18/13, 25/17, 14/17; shrinks 18/18, 20/17, 4.3/17.
  Inconclusive, with 0.69, 0.97 and 0.22 between the controls. Four of the six worst samples had 5 to 8 CPUs stolen. The second grow's had 0.7: it was the grow's
  first 100 ms, mostly send delay, and is not traced. Grows took 8.6 to 12.6 s, with their first frames after 0.21 to 0.30 s.
- **`--reserve-cpus --threads 13 --warmup 20 --control 6 --resizes 2`,** ended after 110 s. The send delay's p99.9 was 2.4 ms, under 1% of the latency. But a
  backlog began in the first control, with 3 to 4 CPUs idle and a disk latency of 0.3 to 0.6 ms, reached 4.3 s in the grow, and vanished at 94.5% hits.
  The slow log names `log_write`. The next attempt should use lower rates, or a generator on another machine.
- **The hurried shrink** of the run that had 2.9 s: memory back after 1.67 s with 36% dirty, and a slowest request of **23.7 s**.

  | Second | Phase | Reads per second | Read p99.9, s | Disk: MiB/s; mean read and write, ms |
  |---|---|---|---|---|
  | 8 | `--dirty-ratio` writes beside the load | 250,000 | 0.014 | 1,604; 0.8, 1.1 |
  | 32 | The same | 177,000 | 5.6 | 655; 1.0, 1.1 |
  | 48 | After the shrink | 26,000 | 8.1 | 390; 11, 11 |
  | 68 | | 83,000 | 23.6 | 893; 5.1, 5.6 |

  No CPU was stolen, and 27 to 30 were idle. 380 of 384 slow log entries waited for `log_space`, and reads queued behind their process's write.
  So the delay begins before the shrink, with a full log and a disk that is the bottleneck. We did not check whether
  checkpoints could do that work with fewer bytes: the disk read and wrote about 420 MiB/s each, for a third of the load.
- **The `cached` variant,** ended in its third shrink: grows 235, 9.7 and 0.77 ms; shrinks 1.9 and 0.67 ms; controls 5.4 and 0.57 ms. The 235 ms were all send delay, at the
  end of the first grow, whose last memory may have been cold. The report counted **one failed request or violation**, whose message we did not keep.

At 5% of the workstation rates, 1,584 of 1,584 resizes with `--resize-timeout 10s` committed in ten minutes, beside 50 pins and 50 forks per second.

## The cached workload before release 0.4.0

30c4b77 alternated three times with 2302c69 on one 32-vCPU VM, with two grows and two shrinks per run; docs/performance.md has the figures. Its grows had ratios of
1.76, 1.03 and 1.16, and its shrinks 1.19, 0.98 and 1.30. All are inconclusive, because the generator's share was 82 to 91%, and both builds' controls were about ten times as slow as on earlier VMs.
The slowest requests took 11 to 21 ms, against 315 to 338 ms. No run had a failed request or a violation, so the one of the interrupted run above did not recur, and stays unexplained.
