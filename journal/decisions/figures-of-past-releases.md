# Figures of releases 0.1.0 and 0.2.0

The manual of release 0.2.0 had these tables. They mix five commits, and name each figure by its target number, so
[the manual](../../docs/performance.md) now keeps only the newest figure of each kind.

## Method

`benchmarks/run Tn --scale SCALE` measures target Tn; [Benchmarking](../../docs/benchmarking.md) describes
each. Latency counts from the time at which a request was due, and every reply is checked. A figure is
the median and range of three alternating runs unless stated otherwise.

| Scale | vCPUs | Processes | Pool | Data | Reads + durable writes per second |
|---|---|---|---|---|---|
| `small-host` | 2 | 300 | 0.5 to 3 GiB | 4 GiB | 12,500 + 2,000 |
| `workstation` | 8 | 300 | 1 to 6.25 GiB | 12 GiB | 100,000 + 16,000 |
| `production` | 32 | 1,500 | 6.5 to 40 GiB | 44 GiB | 250,000 + 40,000 |

The machines are AMD EPYC VMs on shared hosts, with Linux 6.18 or 7.3, transparent huge pages and one virtio
disk. The load generator shares their CPUs. On 8 vCPUs each run has its own VM; their speeds differ by up to a
factor of two, and they give freed memory back to their host. The 32-vCPU VMs for resizes keep their memory,
which was touched beforehand; two that showed steal time in a probe were not used. Figures are for commit
784d68c unless stated otherwise. Those for 200 and 400 GB are extrapolated.

Outside [the production load](#the-production-load), the 32-vCPU runs of T1 to T3 use 40% of the rates, in-place checkpoints and
[`rq_affinity=2`](../../docs/installation.md). Their slowest request without faults took 585 ms. **One of
the 12 runs of T1 on 8 vCPUs had requests of 7.4 s**, in an episode that began outside a resize;
[its cause is not proven](resize-latency.md#open-problems).

The 32-vCPU runs share one preload. On the disk their log does not wrap:

```sh
P="--preset production --no-read-back --instance-dir DIR --rate-percent 40"    # --transport library
S=wal_writer=0.1,checkpointer=0.1,coordinator=0.1
pagepool bench $P --wal-size 20GiB --warmup 20 --control 25 --resizes 20 --resize-interval 3.1 -- --checkpoint-start-percent 10
pagepool bench $P --wal-size 20GiB --control 0 --resizes 8 --resize-interval 1 --kill worker=50,$S --stop worker=0.2,$S --change-workers-every 5
pagepool bench $P --wal-size 8GiB --warmup 18 --control 12 --resizes 10 --resize-interval 3.1    # on tmpfs
```

## The production load

250,000 reads and 40,000 durable writes per second from 1,500 processes, on 32 vCPUs and one virtio queue, with the
host's default settings, at commit fd106a6. The pool alternates between 6.5 and 40 GiB. Each row is one run.

```sh
P="--preset production --no-read-back --instance-dir DIR --warmup 30 --ramp-up --control 40"
pagepool bench $P --transport library --resizes 40 --resize-interval 13
pagepool bench $P --resizes 12 --resize-interval 10
```

| Run | Seconds; resizes | Share of the rates | p50, ms: read; write | p99.9 | Slowest request | Stolen CPUs |
|---|---|---|---|---|---|---|
| Library | 642; 40 | 100% | 0.10; 2.9 | 453; 478 | 1.05 s | 0.1 |
| RESP, spare file full | 141; 12 | 100% | 9.2; 13 | 47; 64 | 0.18 s | 0.0 |
| RESP, release 0.1.0 with a 20 GiB log | 30; 0 | 75% | 7,400; 7,400 | 13,200; 13,200 | 14.6 s | 0.5 |
| Library on a second VM, only the control | 40; 0 | 100% | 0.21; 7.0 | 621; 638 | 0.85 s | 0.2 |
| RESP on that VM | 181; 12 | 98% | 654; 688 | 7,400; 7,400 | **8.8 s** | 0.1 |

The seconds and quantiles exclude the warm-up and the control; the slowest request includes them. No reply was wrong
and no request failed. The library's median second had a read p99.9 of 4 to 12 ms, except in one minute. Its overall
p99.9 comes from episodes in which the device's reads were slow, whose cause is unknown.

**The disk has little headroom, and on the second VM RESP exceeded 2 s.** A bare program with the same I/O and no cache logic
had delays of 3.4 s on the first VM and 17 s on the second, so neither gives a floor for T2.

**A step from idle to the full rates on an empty pool exceeds 2 s:** requests took up to 4.6 s through the library and
9.6 s through RESP, while the host took 4 to 5 CPUs.

| Cost of [sorted runs](../../docs/architecture.md) at this load | |
|---|---|
| Bytes written, including the log | 580 MB/s, or 1.77 per client byte |
| Bytes read by checkpoints | About 230 MB/s |
| Disk space beside 44 GiB of data | 4 GiB of log, 22 GiB of spare file and 353 MiB for its index |
| The checkpointer's private memory | 482 MiB |
| First answer after SIGKILL with a full spare file | 0.88 s |
| Cold scan by one connection, one `MGET` of 128 pages at a time | 541 to 671 MiB/s, with 7 to 51 disk reads per MiB; `dd` reads 3.3 GB/s |

The log has one sync in flight. While no checkpoint runs, 300 blocking writers reach 142,000 writes per second (135,000
to 143,000), against 192,000 (169,000 to 203,000) with the concurrent syncs of release 0.1.0.

## Latency during a resize

T1 is the p99.9 of the worst second of a resize, divided by the same statistic of a control without
resizes. The goal is 1.25. **Most loads miss it**, grows by more than shrinks. The library's medians meet it at the
production rates on tmpfs. "40%" is `--bench-flags=--rate-percent=40`, and `baseline` is the tag of the blocking design.

| vCPUs | Load | Shrink, read | Shrink, write | Grow, read | Grow, write | Control p99.9: read, write |
|---|---|---|---|---|---|---|
| 8 | Library, 40% | 1.41 (1.02 to 1.56) | 1.25 (0.91 to 1.53) | 1.91 (1.85 to 2.3) | 1.60 (1.32 to 2.1) | 3.4, 6.4 ms |
| 8 | Library, 100% | 1.01 (0.53 to 2.5) | 0.97 (0.59 to 2.0) | 3.15 (0.94 to 3.17) | 2.75 (0.89 to 3.1) | 24, 31 ms |
| 8 | RESP, 40% | 1.60 (0.83 to 1.97) | 1.69 (0.83 to 1.71) | 1.82 (1.52 to 2.4) | 1.76 (1.57 to 2.3) | 20, 23 ms |
| 8 | RESP, 40%, `baseline` | 0.90 (0.74 to 2.2) | 0.92 (0.73 to 2.1) | 1.75 (1.24 to 3.6) | 2.07 (1.10 to 3.5) | 16, 19 ms |
| 8 | RESP, 100% | 1.19 (0.81 to 1.22) | 1.11 (0.79 to 1.14) | 1.56 (0.78 to 1.70) | 1.42 (0.78 to 1.59) | 96, 109 ms |
| 32 | Library, 40% | 0.21 (0.09 to 2.25) | 0.26 (0.12 to 2.2) | 0.33 (0.13 to 1.21) | 0.39 (0.16 to 1.28) | 277, 327 ms |
| 32 | RESP, 40% | 2.5 (2.3 to 4.1) | 2.1 (1.75 to 2.4) | 2.0 (1.5 to 3.3) | 1.5 (1.4 to 2.3) | 27, 52 ms |
| 32 | RESP, 40%, `baseline`; 2 resizes | 43 (12 to 81) | 20 (7.6 to 35) | 13 (2.9 to 19) | 6.3 (1.6 to 7.7) | |
| 32 | Library, 100%, tmpfs; 10 resizes | 0.89 (0.29 to 1.30) | 0.82 (0.24 to 1.30) | 0.81 (0.49 to 1.72) | 0.42 (0.38 to 1.68) | 1.0, 6.2 ms |
| 32 | RESP, 40%, tmpfs; 10 resizes | 1.48 (1.47 to 1.55) | 0.70 (0.49 to 0.91) | 1.38 (1.30 to 2.9) | 0.65 (0.54 to 1.64) | 0.90, 4.3 ms |

A ratio below 1 shows only that the control had slow seconds of its own. On 8 vCPUs `baseline` has the lower
latency, 14 against 24 ms in a shrink, which takes it 1.6 s instead of 0.27 s. On 32 vCPUs its control ended
before a checkpoint had. There, the median of the read p99.9 in each 100 ms is more stable:

| 1,500 processes | Control, ms | During a shrink | During a grow | Shrink; grow, s |
|---|---|---|---|---|
| Library, 40% | 9.4 (9.2 to 9.7) | 9.4 (8.3 to 9.6) | 10.2 (10.2 to 10.5) | 0.82; 1.9 |
| RESP, 40% | 5.6 (3.7 to 5.8) | 8.7 (7.2 to 8.9) | 8.9 (7.7 to 8.9) | 0.86; 2.05 |
| RESP, 40%, `baseline` | 3.1 (1.9 to 7.9) | 15 (11 to 17) | 27 (8.5 to 35) | 15.8; 4.2 |
| Library, 100%, tmpfs | 0.87 (0.77 to 7.2) | 0.98 (0.80 to 5.6) | 2.0 (1.3 to 7.4) | 1.15; 2.2 |
| RESP, 40%, tmpfs | 0.85 (0.82 to 0.92) | 0.98 (0.90 to 0.98) | 1.25 (1.08 to 2.5) | 0.76; 1.9 |

A grow costs the CPU time that the kernel needs to zero huge pages, so T1 and T6 conflict. On a
[saturated host](../../docs/resize.md) pagepool slows the grow.

## Resizes and faults

| | Measure | Goal | 8 vCPUs | 32 vCPUs, 40% | Met |
|---|---|---|---|---|---|
| T2 | Control p99.9 over the bare disk's, library: read; write | 3 | 5.3 (4.8 to 32); 6.3 (4.7 to 20). At 40%: 7.2 (4.5 to 9.5); 6.2 (5.0 to 7.4) | 90 (44 to 256); 59 (27 to 178) | No |
| T2 | The same through RESP | 3 | 41 (36 to 54); 31 (30 to 32). At 40%: 11 (4.1 to 18); 9.0 (4.2 to 9.7) | 28 (2.7 to 609); 14 (2.6 to 427) | No |
| T3 | Slowest request with stalls, kills, forks and exits: library; RESP | 2 s | 0.66 s (0.62 to 0.88); 1.41 s (1.35 to 1.47) | 0.70 s (0.67 to 0.79); 1.11 s (1.05 to 1.14) | Yes |
| T4 | Other clients' p99.9 with a worker stopped, over the control: read; write | 1.25 | At 40%: 0.80 (0.73 to 1.85); 0.86 (0.78 to 1.71) | 1.10; 0.67 | At 40% |
| T4 | Slowest request after a kill: worker; `wal_writer` | 100 ms | 189 ms (147 to 277); 214 ms (201 to 352). At 40%: 39 ms (33 to 62); 60 ms (33 to 69) | 23 ms; 30 ms | At 40% |
| T5 | Shrink by 84% with 30% dirty, ms per GiB: workers; busy; idle attached processes | | 243 (96 to 271); 320 (220 to 361); 397 (210 to 411) | [Below](#extrapolation-to-400-gb) | |
| T5 | Speedup over `--drain-mode checkpoint` | 10 | 9.2 (8.0 to 12); 7.6 (5.8 to 7.8); 5.7 (5.4 to 5.9) | Over 14.9 with workers at 15%; one run at d35598b | Not on 8 |
| T5 | Speedup over MariaDB, whose load is SQL | 2 | 12.5 (11 to 35); 9.5 (8.1 to 15); 16 (7.1 to 16) | MariaDB takes 1,819 ms per GiB (1,607 to 1,838), on another VM | Yes |
| T6 | Grow under load, over populating alone | 1.25 | RESP, which saturates the CPUs: 13 (10 to 22), or 5.7 s | Library 0.76 (0.73 to 0.78); RESP 0.82 (0.82 to 0.83) | On 32 |
| T7 | Resizes that commit, with 50 forks and 50 exits per second | 99.9% | All 3,000 in six runs, no healthy process killed | All of 1,600, none killed | Yes |
| T8 | Points of hit ratio lost by a shrink; by a refusal | 2 | 0.34 (0 to 0.39); 0.01 (0 to 0.04) | At most 0.18 in 3 s; none, in one run with a pool that was still filling | Yes |
| T9 | Highest rate that holds T1 to T3 | 500,000 + 80,000 | Neither 40 nor 100% | None on the disk. On tmpfs the library sustains the goal's rates, with a read T1 of 1.42 in a shrink and 2.5 in a grow | No |

On 32 vCPUs, T4 and T9 are single runs with the data on tmpfs. The bare disk of T2 has no checkpoint traffic.

### Extrapolation to 400 GB

On 32 vCPUs with 1,500 processes at 40% of the rates and the data on tmpfs. Each value is one run, except the
ranges, which are from cd5d8bf. In runs with an asterisk, the host took 62 to 536 CPU-seconds. The last column
scales the time at 40 GiB.

| Seconds, with a large pool of | 10 GiB | 20 GiB | 40 GiB | Between 400 and 64 GB |
|---|---|---|---|---|
| Shrink, hugetlb, idle attached processes | 1.62 | 1.95 | 3.08 (2.83 to 3.39) | 29 s (26 to 32); T5's goal is 30 s |
| Shrink, hugetlb, busy | | | 3.68, 12.2\* | 34, 114 s |
| Shrink, hugetlb, workers | | | 4.04\*, 9.14\* (with a request of 2.3 s) | 38, 85 s |
| Shrink, transparent huge pages, idle | | | 12.4 (11.8 to 13.2) | 116 s |
| Shrink, transparent huge pages, busy | 2.07 | 3.15 | 5.75, 6.65\* | 54, 62 s |
| Shrink, transparent huge pages, workers | | | 7.24\* | 68 s |
| Grow, transparent huge pages | 0.61 | 0.99 | 1.80, 2.23\* | 17, 21 s |
| Grow, hugetlb | 0.91 | 1.39 | 2.20, 2.45 | 21, 23 s |

Shortly before d35598b, each process added 0.82 ms to the shrink from 20 GiB in the first row, and 1.6 ms in the
fifth. A grow into memory that the VM has never touched takes 1.1 s per GiB.

## Serving

| | Measure | Goal | 8 vCPUs | 32 vCPUs | Met |
|---|---|---|---|---|---|
| T10 | RESP with 14% writes, over durable Valkey: 64 connections | 3x | 222,000/s, 8.4x (7.5 to 8.9) | 311,000/s, 8.9x (8.3 to 14) | Yes |
| | 64 connections, 16 pipelined | 3x | 461,000/s, 4.7x (3.6 to 5.6) | 552,000/s, 5.2x (5.1 to 6.3) | Yes |
| | 1,500 connections | 3x | 204,000/s, 2.5x (2.5 to 2.8) | 1,145,000/s, 10.0x (9.7 to 10.5) | On 32 |
| T10 | RESP reads, over the better of memcached and Valkey: 64 connections | 1x | 348,000/s, 1.13x (1.08 to 1.14) | 1,006,000/s, 1.06x (0.99 to 1.26) | Yes |
| | 64 connections, 16 pipelined | 1x | 1,215,000/s, 1.21x (1.04 to 1.22) | 4,512,000/s, 1.19x (1.10 to 1.29) | Yes |
| | 1,500 connections | 1x | 267,000/s, 1.01x (0.95 to 1.11) | 1,282,000/s, 1.08x (1.04 to 1.08) | Yes |
| T11 | Library hit with a copy, over `memcpy` | 0.9x | 0.79x (0.73 to 0.94); with 12 further runs, 0.91x (0.73 to 1.14) | 0.91x (0.90 to 0.92) | On 32 |
| | With a pin, over LMDB | 2x | 2.8x (2.0 to 3.1) | 2.15x (1.99 to 2.6) | Yes |
| T12 | Durable writes from 300 processes, over `O_DSYNC`: Zipf | 2x | 118,000/s, 3.3x (3.2 to 3.5) | 144,000/s, 5.0x (3.7 to 5.5) | Yes |
| | Uniform | 2x | 59,000/s, 1.94x (1.76 to 1.97) | 78,000/s, 2.9x (2.8 to 2.9) | On 32 |
| T13 | Hit ratio on six traces | S3-FIFO's | See [Eviction](../../docs/eviction.md) | | Yes |
| T14 | [Memory beyond the frames](metadata-memory.md), for 200 GB, 1,500 processes and 2 TB | 4% | 3.79% (3.21 to 3.87), extrapolated | | Yes |
| T15 | First answer after SIGKILL with a full log, against Valkey's restart | 2x | 173 ms, 36x (36 to 41) | 200 ms, 33x (24 to 44) | Yes |

On 32 vCPUs, a run lasts 3 s in T10, which does not fill the log, and 15 s in T12.
[SQLite](../../docs/sqlite.md) has its own comparison.

T12 with sorted runs (eb78a9f), on 8 vCPUs with a disk capped at 6,000 IOPS and 500 MiB/s. The log has 512 MiB and the
spare file 1.5 GiB; release 0.1.0 has a 2 GiB log.

| Writes per second | Goal | Sorted runs | Release 0.1.0 | Met |
|---|---|---|---|---|
| Uniform | 18,000 | 19,040 to 19,090 | 10,290 to 10,400 | Yes |
| Zipf | 33,000 | 32,370 to 32,410 | 19,100 to 19,290 | No |

Without the cap, with a 2 GiB log and the default spare file, the ratio to that release is 1.02 (0.95 to 1.56) for
uniform writes and 0.93 (0.85 to 1.00) for Zipf.

Under [overload](overload-queues.md) (T18), on 8 vCPUs that other jobs shared, 300 RESP clients of
multi-page requests get at least the throughput of 16, and their slowest request takes 1.6 to 3.5 times
the median. Bulk reads by 200 attached processes miss the goal of 10 times: theirs takes 80 to 100 times.

## Rooflines

| | Limit | Our share of it | Profile |
|---|---|---|---|
| T1, T2 | On an idle 8-vCPU VM, a timer's p99.9 is 0.5 to 2.1 ms late, and 6.2 to 6.6 ms beside a bare population. A 300-process server that returns a constant page has a p99.9 of 11 to 19 ms at the workstation rates | That server uses 79% of a worker's CPU time per hit | [Request cost](request-cost.md), [resize latency](resize-latency.md) |
| T3 | The stall timeout, 1 s | 71% through RESP on 8 vCPUs | [Watchdog](watchdog.md) |
| T4 | Reaping and starting a `wal_writer`, 4 to 12 ms | About 60% for the median kill at 40%, at d35598b; the slowest request also waits for the backlog | [Request cost](request-cost.md) |
| T5 | The bare hole punch, 13 ms per GiB | 14% on hugetlb with idle processes, and 4 to 12% otherwise; the drain and the unmapping take most of the rest | [Resize latency](resize-latency.md) |
| T6 | Zeroing 33.5 GiB on four threads, 0.6 s | About 30% | The same |
| T9 | With one disk queue and the default `rq_affinity`, a bare program that polls completes 76,000 misses per second | 60 to 85% through the library, and about 65% through RESP, at fd106a6 | [Disk delays](disk-delays.md) |
| T10 | The socket calls | 76% of a worker's time | [Request cost](request-cost.md) |
| T11 | `memcpy` | 91% | [Read path](read-path.md) |
| T12 | The disk operations of uniform writes allow 96,000 to 128,000/s | 46 to 61% | [Checkpoint order](checkpoint-order.md) |
| T15 | Populating the 1 GiB pool, 47 ms | 24% | [Restart time](restart-time.md) |

## Other operations

`benchmarks/run operations`, medians on 8 vCPUs.

| Operation | Usual size | Result | At ten times the size |
|---|---|---|---|
| Start; status | 150 workers | 160 ms; 0.6 ms | 986 ms; 1.0 ms |
| Fork and first read; attach | 150 processes | 5.9 ms; 0.21 ms | 10.7 ms; 0.30 ms |
| Scan; `verify`; `dd` of the same file | 512 MiB | 2.1; 1.7; 1.4 GB/s | 1.7; 2.9; 2.1 GB/s |
| Create; delete a volume | 1 GiB | 12 ms; 7.5 ms | 45 ms; 19 ms |
| Create one volume; list; restart | 10,000 volumes | 1.9 ms; 23 ms; 0.43 s | 1.6 ms; 195 ms; 2.7 s |

## Fleet

These figures are for commit d35598b.

T16 is a [soak test](../../docs/fleet.md) of 300 `small-host` VMs for 480 s under two competing
autoscalers. Its goal is 30,000 resizes with no broken promise. A generator at the full rates saturates
the two vCPUs that it shares with the server, so 33 hosts ran at the full rates, 12 had a remote
generator at 10%, and the others ran at 50%. Five of those 12 gave no report, and were
[run again](separate-machines.md#the-second-run-of-300-hosts) without a violation.

| | |
|---|---|
| Work | 39,048 resizes and 1.13 billion requests, in the 295 reports |
| Faults | 55,917 kills and 9,848 stops, 36 power losses, 14 throttled and full disks, 14 hosts paused for 10 s, a partition and 200 ms of delay |
| P1, P2, P3, P5 | Held, and no request failed |
| P4 | Held on 280 of the 281 hosts that were not paused. Their slowest request took 1.90 s |
| The other host | Requests took up to 8.2 s during 19 s that began outside a resize. Its generator was 7.8 s late too. That matches a VM that lost most of its CPU time, but there is no direct evidence |

| | Measure | Goal | Result | Met |
|---|---|---|---|---|
| T17 | Throughput of three hosts among 300, over the same hosts alone | 95% | 103% (92 to 126); the median of all is 19,100/s | Yes |
| T17 | `fleet status` with 10% of the hosts unreachable | One timeout (3 s) | 3.10 s (3.08 to 3.13) | Yes, plus 0.1 s |

The throughput is that of `pagepool bench --preset small-host --closed-loop --data-size 1GiB --duration 12s`.

## Replacing processes

On an 8-vCPU VM that other jobs kept at a load average of 30 to 70, with `pagepool serve --workers N` and
one redis-py client process:

| Measure | Result |
|---|---|
| `kill -9` of one of 4 workers, then a `GET` on each worker's connection (200 kills) | Median 3 ms, maximum 11 ms |
| The same with `SET` | Median 12 ms, maximum 152 ms |
| The same after `kill -9` of the `wal_writer` | Median 16 ms, maximum 132 ms |
| The same four `SET` commands without a kill | Median 8 ms, maximum 197 ms |
| SIGSTOP of a worker and, 0.98 s later, of the `wal_writer` (3 runs) | 1.22 to 1.32 s |
| CPU time of an idle instance with 1,500 workers, from `/proc/PID/schedstat` | 0.75% of a core; 1.03% with 1,500 idle connections |
| Start and stop with 1,500 workers | 2.3 s and 1.3 s |
| Start and stop with 5,000 workers | 16 to 18 s and 2.6 s |

## SQLite

`benchmarks/sqlite_speed.py --seconds 1`: Python with SQLite 3.40.1, rows of 200 bytes, Zipf 0.99. `WAL` and
`DELETE` are journal modes on pagepool. The peer is stock SQLite with `journal_mode=WAL` and
`synchronous=FULL` on the same disk. Each cell is pagepool's rate over the peer's: the median and range of three VMs with
8 vCPUs (AMD EPYC). `--rows` sets the size.

Single-row reads in WAL mode are about twice as fast as stock SQLite's. Single-row updates are about half as fast
in both modes.

| Transactions | WAL, 500,000 rows | DELETE | WAL, 5,000,000 rows | DELETE |
|---|---|---|---|---|
| Update 1 row, 1 process | 0.56 (0.38 to 0.68) | 0.55 (0.47 to 0.67) | 0.58 (0.35 to 0.64) | 0.56 (0.26 to 0.68) |
| Update 1 row, 64 processes | 0.54 (0.46 to 0.69) | 0.64 (0.45 to 0.7) | 0.57 (0.53 to 0.6) | 0.53 (0.35 to 0.59) |
| Update 1,000 rows | 0.86 (0.77 to 1.01) | 1.42 (1.14 to 1.46) | 0.93 (0.82 to 0.95) | 1.29 (1.11 to 1.35) |
| Update every row | 1.14 (0.96 to 1.16) | 1.29 (1.15 to 1.35) | 1.96 (1.44 to 2.12) | 2.21 (1.67 to 2.73) |
| Read 1 row, 1 process | 1.85 (1.73 to 1.92) | 1.07 (0.86 to 1.23) | 1.92 (1.45 to 2.37) | 0.95 (0.74 to 1.2) |
| Read 1 row, 4 processes | 2.45 (2.32 to 2.67) | 0.94 (0.8 to 0.98) | 2.19 (2.02 to 2.39) | 0.82 (0.74 to 0.95) |
| Read 1,000 rows | 1.13 (1.01 to 1.21) | 1.17 (1.16 to 1.23) | 1.33 (1.28 to 1.41) | 1.48 (1.14 to 1.59) |
| Read 1 row, 4 processes beside a writer | 2.64 (1.94 to 2.68) | 0.13 (0.1 to 0.13) | 2.21 (2.13 to 2.38) | 0.13 (0.12 to 0.14) |
| Update 1 row beside 4 reading processes | 0.6 (0.59 to 0.65) | 0.32 (0.31 to 0.38) | 0.58 (0.47 to 0.7) | 0.29 (0.21 to 0.39) |

With `--idle-processes 1500`, each of which has the databases open, in three runs on one busy VM:

| Transactions per second | WAL | DELETE | Stock WAL | WAL ratio | DELETE ratio |
|---|---|---|---|---|---|
| Update 1 row, 1 process | 2,379 (1,602 to 2,656) | 1,887 (1,801 to 2,195) | 2,359 (2,127 to 3,286) | 1.01 | 0.80 |
| Read 1 row, 1 process | 302,055 (276,614 to 314,740) | 82,953 (74,922 to 83,597) | 27,443 (25,438 to 29,418) | 11.01 | 3.02 |

## Memory saved over a simulated day

`python3 benchmarks/autoscale_day.py` gives one autoscaled instance and four fixed ones the same
reads. The working set falls from 1 GiB to 160 MiB and rises again; each simulated hour has 240,000
reads with Zipf 0.99. The target is 5%. Two runs on an 8-core AMD EPYC virtual machine gave:

| Pool | GiB-hours | Miss ratio over the day | In the worst hour |
|---|---|---|---|
| Autoscaled (17 and 16 resizes) | 10.5, 10.6 | 3.6%, 3.6% | 5.5%, 5.3% |
| Fixed 448 MiB | 10.5 | 3.8%, 3.8% | 8.8%, 8.9% |
| Fixed 576 MiB | 13.5 | 2.4%, 2.4% | 6.3%, 6.4% |
| Fixed 704 MiB | 16.5 | 1.4%, 1.4% | 4.2%, 4.3% |
| Fixed 832 MiB | 19.5 | 0.7%, 0.7% | 2.4%, 2.4% |

Autoscaling saves 28 to 29% of the memory-hours of a fixed pool with the same miss ratio in the
worst hour (625 and 642 MiB, interpolated). Against a fixed pool with the same miss ratio over the
whole day it saves 3%, because that pool misses rarely at night and often at the peak.

## Warm-up

After a restart of a 512 MiB pool over 1 GiB of data, with 2,000 Zipf 0.99 reads/s in requests of four
pages (`PYTHONPATH=tests python3 benchmarks/warm_up.py`; range of three alternating runs on an 8-vCPU VM
that was busy with other work):

| | Hit ratio in second 1 | In second 5 | Misses in 5 s | p50 | p99 |
|---|---|---|---|---|---|
| Without the list | 41% | 59 to 62% | 4,619 to 4,640 | 0.38 to 0.42 ms | 5.0 to 5.7 ms |
| With the list | 69 to 77% | 91 to 92% | 1,221 to 1,565 | 0.28 to 0.34 ms | 5.5 to 6.8 ms |

The pool was full after 2.2 to 3.6 s.
