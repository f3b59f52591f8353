# Faults on separate machines

All machines were AMD EPYC VMs on shared hosts. The load and its checks are `pagepool bench`.

## 200 resizes at workstation scale

30 worker kills a second, a kill of each service every 10 s, stops of every role, and changes of the
worker count. The seed was the same in all three runs, and none had a failed request or a wrong page.

| Build | VM | Slowest request | Over 2 s |
| --- | --- | --- | --- |
| Shortly before `baseline`, in its modes | A | 2.44 s | 3,327 |
| Concurrent barriers, log drain, and the [backlog fixes](write-path.md) | A | 1.76 s | 0 |
| The same | B | 1.32 s | 0 |

Nine kills of the whole instance, in all five phases, went the same way: 2.10 s and 235 slow requests
before, 0.23 s after. Both VMs were short of CPU, and the generator was up to 0.9 s late in the first
run. We did not separate the effects of the changes, so the baseline misses the 2 s bound there.

## Power loss

Two servers, one with its disk limited to 60 MiB/s and 3,000 operations a second, lost power 27 times
during 650 resizes. The clients and their records were on other machines. No page was lost or wrong.
This kind of power loss drops unsynced buffered data but keeps completed direct writes; torn sectors are
tested by the simulation and the fault file system.

The first run had 810 requests of up to 3.1 s, each time during a slow grow. We suspected the grow. But
a client on the server's own loopback saw at most 3.5 ms in a repeat, while a plain TCP echo to that VM
stalled for 0.3 to 0.4 s at a time. So the VM's network stalls, probably while its host takes freed
memory back. A user on such a VM would see the same.

## 10, 50 and 300 hosts

The first run of 300 had 42,436 resizes and broke only P4. With 10 hosts we saw that a
generator on the same two cores saturates them at the full small-host rate, so most hosts then got half
of it. The run of 50 had no violation, except for the 10 s pauses of whole hosts.

Of the 286 hosts that were not paused, six had requests over 2 s. We examined four. On three, the
wal_writer had been stopped just before: 1 s of stall, and then a backlog on a host with no idle CPU. The
wal_writer's timeout is now halved while writes wait. On the fourth the generator itself was 2 to 3 s
late throughout.

After that change T3 passed on five 8-vCPU VMs. The VM that had given 1,530, 2,474 and 3,007 ms gave
1,679 ms with the worst run's seed; its second round could not allocate the log and gave no figure. We
repeated only the 33 hosts at the full rate, not all 300. Four still exceeded 2 s, against five before,
so the timeout was not their main cause. The worst one had a median send delay of 84 ms over the whole
run.

We expected plain overload, unrelated to resizes. Two controls of 30 hosts each suggest otherwise: no host
exceeded 2 s without resizes, and none with resizes and the generator on other CPUs. They ran ten minutes
later on other VMs. So the CPU time of continuous resizing probably overloads a host that has none to
spare.

## A CPU budget for population

In the four failing records, the generator's own delay rose by 0.1 to 0.3 s per second during a long
grow, and a 1 s stall then came on top of it. `perf` on two such hosts gave the coordinator 6 and 23% of
both CPUs, four fifths of it in the kernel's zeroing of pages. These VMs return freed memory to their
host after 2 s, so every grow faults it in again. Workers had 32%, the generator 15%, and the guest's
`kdamond` 7 to 9%.

A backlog drains whenever a CPU is idle. So the harm of population is the CPU time that it takes between
two idle moments, not its share. Each thread now samples the runnable count of `/proc/loadavg` after a
slice, and has a budget until it next sees an idle CPU; beyond that it gets a sixteenth of a CPU. Each
run below is one of 14 hosts for 200 s, with a seed and fault schedule of the failed test.

| Rate | Budget | Runs | Read p99 in ms: median, worst host | Resizes, median | Grows that timed out | Slowest request |
| --- | --- | --- | --- | --- | --- | --- |
| 100% | Unlimited | 28 | 158, 419 | 65 | 0 | 1.45 s |
| 100% | 0 | 28 | 115, 277 | 11 | 31 | 1.47 s |
| 100% | 50 ms (chosen) | 14 | 123, 294 | 48 | 0 | 1.47 s |
| 100% | 150 ms | 14 | 133, 327 | 60 | 0 | 1.40 s |
| 120% | Unlimited | 28 | 202, 3,288 | 69 | 0 | 4.13 s |
| 120% | 50 ms | 28 | 170, 721 | 38 | 1 | 1.79 s |

Our first design was the budget of 0. It starved grows on exactly the hosts that need memory, and it
would have passed the test by hardly resizing. None of these 14 VMs was slow enough to fail at 100%, so
we reproduced the failure at 120%. In the last row, the wait for an idle CPU also extends the default
timeout.

On 8 vCPUs at the workstation rates, through the library, the budget and 2 MiB chunks together took a
grow's read p99.9 from 3.9 and 4.7 times the control to 1.0 and 0.5 on one VM, and its duration from 5 s
to 9 and 14 s. On a slower VM they did not help: 2.6 and 2.4 before, 4.6 in one run after, and 36 s
instead of 4.5 and 9.5 s. The controls varied from 13 to 63 ms, so these ratios are rough.

The budget caused a regression that only T3 showed. A replacement coordinator released all that its
predecessor had populated. With a kill or stop every 5 s and grows of 50 s, every grow that we saw timed
out. A successor now keeps the complete extents, and the same scenario commits.

## A budget of idle time

The runnable count was the wrong signal. It exceeds the CPU count on hosts that have idle CPUs, and it
ignores cpusets and quotas. The 50 ms are now a token bucket, which the idle time of the usable CPUs refills.
Each of 14 small hosts ran each variant for 90 s at 120% of the rates, with kills and stops of every role.
The first two alternated; the third ran last.

| Budget | Read p99 in ms: median, worst host | Resizes, median | Hosts without a commit | Slowest request |
| --- | --- | --- | --- | --- |
| Runnable count | 399, 638 | 13 | 0 | 1.43 s |
| Two thirds of the idle time (chosen) | 458, 738 | 15.5 | 0 | 1.65 s |
| One third | 344, 528 | 3 | 4 | 1.30 s |

On three 8-vCPU VMs at the workstation rates, with 8 GiB of data and one grow into cold memory per run:

| Budget | RESP: duration; read p99.9 of the worst second | Library |
| --- | --- | --- |
| Runnable count | 75 to 82 s; 134 to 189 ms | 23 to 73 s; 40 to 103 ms |
| Two thirds | 14.0 and 14.7 s; 107 and 302 ms | 8 to 16 s; 17 to 120 ms |
| One third | Not run | 11 to 34 s; 27 to 113 ms |

The last two rows of both tables also have the cheaper population of
[unmapped extents](resize-latency.md#unmapping-instead-of-protecting). The quota is covered only by unit tests.

## The second run of 300 hosts

It ran d35598b, and replayed each host's rate, seed and schedule of process faults from the first run's
records. The first run had not recorded its disk throttle or the times of its network faults, so we chose
those again. [Performance](../../docs/performance.md#faults) has the result. None of the 33 saturated hosts
exceeded 2 s, against five and four before.

One host at half of the rates did: for 19 s it served about half of its load, and the backlog reached
8.2 s. That began 3 s before the only resize in the interval, a shrink by 64 MiB, and went on for 15 s
after it. The generator sent 7.8 s late; on no other such host was it over 0.3 s late. We did not repeat
the run. We injected three candidates for 19 s instead, with that host's seed and faults:

| Injected | Read median | Median send delay |
| --- | --- | --- |
| Two processes in an endless loop, as a bug of ours could be | 1 to 3 ms | 1 ms at most |
| A disk limited to 800 operations a second | Up to 10.5 s | 0 |
| 60% of both CPUs taken at real-time priority | 21 to 235 ms | 12 to 164 ms |
| 80% taken | 0.7 to 2.4 s | 0.6 to 2.3 s |

Only the last matches, so we infer that the VM lost over 80% of its CPUs. Its total steal time, 24 s, was
within the range of other hosts (6 to 39 s) and proves nothing. Reports now have the steal time of each
second.

We stopped five of the twelve power-loss servers before their clients had finished the last read-back, and
so lost those reports. A separate run of all twelve, with 36 power losses, read every page back without a
violation.

The first run's T17 compared different VMs, whose speeds differ by a factor of two. The second compares
three VMs with themselves.

## Two failures that only the slower VMs showed

A write that failed on a full log could name the wrong cause, because the cause was looked up after the
failure. It is now stored in the write's result.

`pagepool_attach` aborted with "slot_index is not reserved". We looked for a race in the supervisor, and
75,000 attachments did not reproduce it. The cause was the build: the `benchmarks` target did not rebuild
the library, and `ControlHeader` had grown with no new layout version. A library from before that change
aborts on each attach. The target now builds the library, and the header's size has a `static_assert`.

## Memory overhead

The first T14 experiment extrapolated to 11.4%. Its base case had no misses and a nearly empty log, so
the log index and each process's read buffers were counted as a cost per byte of data, 240 times over.
Every variant now has both.
