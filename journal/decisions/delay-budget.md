# One delay budget

## Problem

Population, wake-ups, admissions, unmapping, hole punches, the warm-up and checkpoints each had their own rate control, and
none of them measured a request. A grow took two thirds of the idle CPU time whatever that did to the latency. All figures are
from 8-vCPU VMs with 300 attached processes unless stated. The VMs need 4 to 7 s of CPU time per GiB of new memory, and share
hosts with others, so a control's p99.9 changed by up to ten times between runs.

## One unit

A job's share is a concurrency: running threads or disk requests in flight, and a duty cycle below 1. A deadline then needs no
constant, because the job's time so far and its completed share give the concurrency that meets it. The coordinator publishes one
limit per resource. A stale limit only changes a speed, so its death or pause needs no handling.

## Signals

| Signal | Why | Limit |
|---|---|---|
| The share of requests above the baseline's p99.5 | A 25 ms interval has 15 of them, but 3 above the p99.9 | A hit does not include the wait for a CPU before the call. On the cached workload, sampled hits took microseconds while the clients' p99.9 was 3 ms |
| `/proc/pressure/cpu` | It counts exactly that wait, for one read per interval | Its share was 0.65 at the workstation load and 0.77 during a grow that raised the p99.9 4.7 times. We use share / (1 - share) |
| Idle CPU time | It includes cpusets and quotas | 2.5 CPUs are idle at a load at which one more thread causes a backlog |

A job's own CPU time first counted as idle without a bound. A job that was running when other programs saturated the host then kept its
whole thread, which `test_grow_waits_for_an_idle_cpu` found. It now counts up to four times the remaining idle time.

We did not build a probe thread that measures its own wake-ups. Delays of 5 ms in a thousandth of the time would reach it once in five seconds.

## Feedback alone was not enough

The first controller could choose anything from a sixteenth of a CPU to two thirds of the idle time. Each row has one to three
resizes by 2 GiB from one run; the ratio is the read p99.9 of the worst second over the controls'.

| Workload | Limit | Grow: threads, duration, ratio | Shrink: duration, ratio |
|---|---|---|---|
| Workstation | Feedback | 0.22 to 0.29, 53 to 78 s, 0.93 to 1.75 | 15 to 16 s, 0.97 to 0.98 |
| | 0.5 | 38 s, 1.06 | 1.6 s, 0.93 |
| | 2 | 8.3 s, 4.7 | 0.5 s, 1.36 |
| Cached, 60,000 hits/s | Feedback | 1.1 to 1.35, 7 to 9 s, 3.0 to 4.3 | 0.2 s, 0.9 to 1.7 |
| | 0.5; 1; 2 | 3.2; 1.7; 2.6 | 0.8; 1.1; 1.6 |

- **A shrink always looks harmful**, because the smaller pool misses more than the baseline did. It fell to the minimum and took
  ten times as long for nothing. So a job now keeps half of its upper bound.
- **On a mostly idle host the signals are too weak.** The controller settled just above one thread, which was worse than two: the
  median 100 ms had a p99.9 of 3.2 to 3.5 ms, against 0.9 ms. We suspect that the scheduler avoids a CPU that is always busy, and
  wakes processes on one that a thread uses rarely. So work beside requests gets at most one thread.

## The rate of a grow

Whole resizes differ too much to compare. So three grows from 1 to 4 GiB at the workstation load changed their limit every second, in
a rotating order. A value is the geometric mean, over 16 to 20 seconds, of the mean read p99.9 of a second's 100 ms samples.

| Threads | 1/16 | 1/4 | 1/2 | 1 |
|---|---|---|---|---|
| Free to migrate | | 11.0 ms | 13.6 ms | 17.2 ms |
| Bound to its CPU | 11.6 ms | 13.3 ms | 12.5 ms | 17.9 ms |

The typical second passes 1.25 times the lowest value between a half and one thread, so we first allowed 0.3 to 0.6 threads at this
load. The worst second is stricter: three such grows had ratios of 1.14 to 1.85, and [nine grows at each fixed rate](serving-grow.md) met
1.25 only up to a quarter of a thread. On the mostly idle cached workload, one thread was no worse than half of one (0.8 to 1.4 against
0.95 to 1.2, with controls of 7 ms). So the bound is 0.4 times the idle CPUs times their share of all CPUs, which is 0.3 here.
This gives up T6's 6 s until a tenth of the misses are gone, which needs a whole thread. At that rate 5 GiB take over two minutes, and the
default timeout of 68 s would have forced 1.25 threads; it now grows with the size.

**Binding the thread** to a CPU was a wrong guess. A bare program with 300 sleeping processes had favoured it in all eight comparisons
(median p99.9 of nine periods of 0.6 s each), but the table above shows no gain in pagepool, and we removed it.

| Work per wake-up | No population | 1/16 | 1/4 | 1 | 2 threads |
|---|---|---|---|---|---|
| 5 µs: free, bound | 1.8 ms | 1.8, 1.7 | 1.7, 1.5 | 2.3, 1.5 | 2.7, 2.1 |
| 40 µs | 1.7 ms | 2.2, 1.9 | 2.7, 2.0 | 3.8, 2.4 | 4.8, 3.7 |
| GiB/s | | 0.013 | 0.05 | 0.22 | 0.43 |

## Result

Three alternating runs of `pagepool bench --preset workstation --transport library --data-size 8GiB --wal-size 4GiB --spare-size 4GiB
--large-pool 1792MiB --warmup 12 --ramp-up --control 6 --resize-interval 5 --resizes 6 --no-read-back`; medians of nine resizes:

| | Grow: ratio; duration; first use | Shrink: ratio; duration | The grows' control, by run |
|---|---|---|---|
| 2302c69 | 1.67 (0.91 to 3.08); 2 to 4 s; the same | 1.20 (0.38 to 4.21); 0.5 s | 109, 55, 23 ms |
| The delay budget | 1.20 (0.79 to 1.85); 20 to 52 s; 0.3 to 1.1 s | 0.90 (0.24 to 1.68); 1 to 15 s | 88, 113, 96 ms |

This VM was close to saturation, so the ratios are weak evidence. Five of the budget's six series were conclusive, and one of 2302c69's.
The timeout, not the controller, set the speed of most grows. A longer control has a worse worst second, but that does not explain the
last pair: its shrinks' controls had 73 against 20 ms. We did not find out whether the VM or the newer build caused that.

## Other traffic

One run each between 1 and 2 GiB, with the earlier bound of a quarter of the idle time. The controls differed from each other by more than
T1 permits in every run, so none decides anything.

| Traffic | Grows | Shrinks | Between controls |
|---|---|---|---|
| RESP, half of the rates | 1.38, 0.88, 1.00 | 1.24, 0.35, 1.81 | 0.63 to 0.79 |
| Library, 70% of the rates, write bursts | 1.14, 0.88 | 1.20, 0.95 | 1.7 to 1.9 |
| With a scan of 10,000 pages/s | 0.95, 0.98 | 1.03, 1.39 | 1.4 to 1.6 |
| With a hot set that moves every 3 s | 1.80, 2.87 | 1.84, 1.45 | 1.4 to 2.3 |

The RESP control's p99.9 was 193 and 419 ms in two further runs on that VM, and 277 and 336 ms with 2302c69.

## Backup

A backup maps no shared memory, and must work without a server. It reports its read time through `POOL.PACE` every 10 ms, and gets its
pause as the reply. Without a reply in 50 ms it continues, because it must keep following the log.

## The warm-up throttled itself

In a full test run, loading 9,500 pages without any client took over 30 s. The warm-up's own reads were recorded as requests,
so on a disk that other tests kept busy it lowered its own limit. When the budget made it wait, it also slept until the
checkpointer's next periodic step. Only clients' reads are now recorded, and it sleeps for the time that the budget returns.
