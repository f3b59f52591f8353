# Request latency during a resize with 1,500 processes

[baseline.md](baseline.md) has the machine, the commands and the final figures. Unless stated, the
load here is 1,500 attached processes, 50 forks per second, 250,000 reads and 2,000 writes per second,
no preload, and resizes between 6.5 and 40 GiB. A latency is the read p99.9 of the worst second, one
value per resize; the control's is 0.5 to 1.0 ms. Variants alternated within one run.

## Roofline for 33.5 GiB

| Work | Lower bound | Measured |
|---|---|---|
| Grow: zero the memory | 2.5 CPU-s, so 0.6 s on 4 threads | 2.8 s |
| Grow: collapse 17,152 huge pages | 2.5 to 2.7 s on an idle host (`population_speed`), plus 1.8 CPU-s to visit 1,500 mappings | included above |
| Change of access | 1,500 x 10 µs under one lock: 15 ms | 153 ms, paced |
| Shrink: count 5.2 M and retire 4.4 M descriptors, unmap | not computed; at most 6.5 GiB of hot pages to copy | 0.45 s; 1.1 s with a fuller pool |
| Shrink: punch | 13 ms per GiB in 64 MiB slices: 0.44 s | 0.4 s; 0.6 to 1.5 s with a fuller pool |

A grow takes 3.0 s, 1.17x the time of populating alone (T6). That is with warm memory: the VM needs
30 s for the first touch of 117 GiB on 30 threads and 2.6 s for the second. The only cold grow was
interrupted after 9 s.

## The largest cause: simultaneous `mprotect` calls

Concurrent barriers alone left 170 to 230 ms in a shrink. The CPU profile showed nothing, because the
processes slept; the 100 ms series put the peak at the start of the release. Every `mprotect` takes the
segment's `i_mmap_rwsem` exclusively, and each hole punch takes it shared.

| Variant | Shrink, ms | Grow, ms |
|---|---|---|
| All processes at once | 168, 231 | 6.3, 6.4, 6.8 |
| `SCHED_IDLE` threads and no unmap round | 327, 294 | 5.8, 7.7 |
| No `mprotect`, as a bound | 0.7, 0.7 | 1.2, 1.2 |
| The same with 2 population threads and unmapping on 1 CPU | 0.6, 0.7 | 0.7, 0.6 (takes 6.9 s) |
| One process per 25 µs; 8 threads, 64 MiB chunks | 45, 7.5 | 1.7, 1.6 (2.5 s) |
| One per 50 µs; 8 threads, 16 MiB | 12.6, 1.0 | 7.5, 1.7, 3.3 (2.5 s) |
| One per 100 µs; 8 threads, 2 MiB | 1.0, 1.6 | 1.1, 1.3 (3.3 s) |
| One per 100 µs; 4 threads, 16 MiB, unmapping on 2 CPUs | 2.3, 1.0 | 1.3, 0.9 (3.2 s) |
| Chosen: 100 µs, up to 40 ms before the punch; 4 threads, 16 MiB | median of 10: 0.56 | 0.87 (3.0 s) |

Omitting `mprotect` was rejected: a stray access to a released range would silently allocate memory.

## Population

- Eight threads caused 70,000 function call interrupts per second, against 4,000 without a grow.
  Collapsing 16 MiB per call alone gives 48,000 and a prepare phase of 2.4 s instead of 3.4 s, but no
  better latency: 2.6 CPUs then run with interrupts disabled. Four threads give 25,000.
- On 2 CPUs, 16 MiB chunks gave 2.0 to 2.2 ms and 2 MiB chunks 1.0 to 1.8 ms, for a 15% longer grow.
  A single thread therefore keeps 2 MiB.
- `SCHED_IDLE` was a wrong guess: 1.2 to 1.6 ms during population, against 0.8 to 1.1 ms.
- T1 and T6 conflict. Two threads bring a grow close to the control and take 2.7x as long as
  populating alone. Four threads meet T6 and add 0.4 ms to the read p99.9.

## Barrier modes

RESP, 50,000 + 2,000 requests per second, 8 resizes between 512 and 640 MiB at intervals of 0.3 s.
Read p99.9 in ms over the whole phase, one run each; the controls are 0.75 to 1.2 ms. "Stalled" adds
`--stop worker=1 --stalled-threshold 0.7s`.

| Processes | Concurrent | Blocking | Concurrent, stalled | Blocking, stalled | Shrink duration: concurrent, blocking |
|---|---|---|---|---|---|
| 100 | 1.0 | 3.2 | 126 (p99 0.5) | 503 | 24, 14 ms |
| 300 | 1.0 | 6.8 | 1.5 | 512 | 53, 24 ms |
| 1,500 | 1.1 | 36 | 1.2 | 638 | 229, 84 ms |
| 5,000 | 1.4 | 120 | 1.5 | 520 | 808, 293 ms |

The 126 ms probably come from the stopped workers' own clients: each is 1% of the load, and a delay
below the threshold is not reported separately.

## Page sizes

6.25 to 1 GiB and back, 1,500 attached processes with `--touch-pool`, 100,000 + 2,000 requests per
second, data on tmpfs, 8 population threads, one run each. "Idle" has 16 busy processes.

| Pages | Shrink, busy | Shrink, idle | Grow | Read p99.9: busy, idle (controls 0.2 to 0.45 ms) |
|---|---|---|---|---|
| Transparent huge | 1.07 s | 3.16 s | 0.49 s | 0.59, 1.2 ms |
| hugetlb, unmapping on 8 CPUs | 0.69 s | 0.60 s | 0.32 s | 90, 2.8 ms |
| hugetlb, on 1 CPU (chosen; 4 population threads) | 1.30 s | not run | 0.40 s | 0.80 ms |
| 4 KiB | 6.6 s | 14.5 s | 1.5 s | 4.9, 42 ms |

Unmapping hugetlb pages takes the same lock exclusively, hence the single CPU. Scaled linearly, which
overstates the fixed costs, that shrink would take 83 s from 400 to 64 GB and miss T5's 30 s.

## Drain modes

With 34.6% of 40 GiB dirty, the log drain returns the memory in 2.65 s through RESP, which extrapolates
to 27 s for 400 to 64 GB. The later cost: 84,861 reads from the log by the end of the run, 12 s later,
and 14.3 GiB still to checkpoint. Two checkpoint drain runs were interrupted without a figure. Under
16,000 skewed writes per second, a shrink takes 0.93 s against the baseline's 3.7 s.

## The preloaded workload

A preloaded run at 40% of the rates gave 6.6x for a shrink and 12.5x for a grow. We suspected the misses
after a shrink, which was wrong: the hit ratio is then 0.2 to 0.6 points above the control's. From here
on, a latency is the median read p99.9 of the 100 ms samples, grouped by `resize_activity`.

| Three runs, ms | Control | Grow | Shrink |
|---|---|---|---|
| Library | 7.1 to 14 | 7.9 to 8.9 | 6.9 to 8.3 |
| RESP | 6.3 to 10 | 7.2 to 9.4 | 7.5 to 8.9 |
| `baseline`, RESP | 7.7 to 12 | 3,087 to 3,691 | 1,342 to 3,758 |

The checkpointer's writes set the latency. In alternating runs without resizes, the whole run's p99.9 was
4.5 and 1.6 ms with the checkpointer idle, and 570 and 1,309 ms with it active. The old control ended
about when the checkpointer starts. With the checkpointer active in both phases, T1 ranges from 0.07 to
5.3, depending on where the stalls fall.

A first fio test on a 4 GiB file seemed to rule out scattered writes. On 24 GiB, 2,000 to 12,000 of
them per second raise the read p99.9 from 1 to 3 ms to 5 to 15 ms. fio did not reproduce the stalls of
seconds, which had [other causes](disk-delays.md). The 37 s grow matches memory that the VM had not touched, which takes 1.05 to 1.14 s per GiB.

## Population, second attempt

No preload; two grows per variant, alternating in one run. RESP runs at 100,000 + 2,000 per second.

| Variant | Grow | Library, ms (control 0.27) | RESP, ms (control 0.69) |
|---|---|---|---|
| 4 threads, 16 MiB (kept) | 2.5 s | 0.40 | 0.95 |
| `SCHED_IDLE` | 2.6 s | 0.48 | 1.11 |
| Nice 19 | 2.6 s | 0.40 | 0.84 |
| Pinned to 5 CPUs, with and without pauses | 3.8, 3.6 s | 0.38, 0.39 | 0.98, 1.03 |
| 2 MiB | 3.6 s | 0.37 | 0.95 |
| 2 threads | 3.8 s | 0.39 | 0.75 |

In a second run the default gave 0.84 through RESP, and nice 5, nice 10, `SCHED_BATCH` and a 100 ms time
slice gained nothing. The delay follows the rate at which memory is zeroed, whatever the scheduling:

| Library, 1, 2 and 4 threads | Grow | Latency (controls 0.30 to 0.34) |
|---|---|---|
| `shmem_enabled=advise`, which needed `MADV_HUGEPAGE` | 3.2, 1.8, 1.3 s | 0.41, 0.42, 0.50 ms |
| hugetlb, with 0.8 CPUs stolen; 2 threads chosen | 4.4, 2.6, 1.6 s | 0.46, 0.59, 1.47 ms |

On untouched memory, 16 MiB, 2 MiB and 2 MiB with `SCHED_IDLE` all gave 0.41 to 0.61 ms.

## Unmapping and release, second attempt

One call per GiB instead of per 64 MiB cut the unmap round from 0.2 s to under 0.1 s, but only because
the page tables were almost empty. With `--touch-pool` on 16 GiB (controls 0.23 to 0.31 ms, one run each):

| Size of a call, CPUs | Shrink | Latency while unmapping |
|---|---|---|
| 64 MiB, 8 | 2.1 s | 0.70 ms |
| 256 MiB, 8 | 1.7 s | 0.95 ms |
| 1 GiB, on 8, 4 and 2 | 1.2, 1.8, 2.5 s | 3.2, 1.28, 0.79 ms |
| Doubling within 100 µs, on 8 (chosen) and 3 | 2.0, 4.2 s | 0.82, 0.50 ms |

On a host that stole 10 to 16 CPUs, a release took 7 s and once 57 s. By our reading every punch seemed
slow, so the slices fell to 2 MiB, where visiting 1,500 mappings dominates, and one 10 ms stall ended the
unmap round. The smallest slice now grows with the process count, and the round's window with the
remaining work. The 16 MiB minimum costs nothing on a quiet host; neither change was measured again on
such a busy one. Work slices of 100 µs lowered the release's latency by up to 0.1 ms for a 50% longer
shrink, and were rejected.

A rollback after the switch now admits one process per 100 µs before it releases or restores anything.
The model covers this; its latency is not measured.

## The isolated slow samples of a shrink

This and the next four sections use Linux 7.3 on a 32-vCPU VM that returns freed memory to its host. It had 22 GiB of
data on tmpfs, a 4 GiB log, a pool of 3.25 to 20 GiB, and 1,500 attached processes at the full rates.
Variants alternated within a run, and a latency is again the read p99.9 of a resize's worst second.
None of five VMs was quiet. In one control, 1,066 timers per second fired over 1.5 ms late, which is 0.4% of
the requests. On another VM, the late timers with the most frequent stacks all interrupted a halted vCPU.

CPU and off-CPU profiles did not show the cause. Timing each part of `allocate_frame` did. When the drain
lowers the allocation limit, the probation ring's 426,000 elements are stale. Each allocation skipped up to
4,096 of them with one compare-and-swap each, on a cache line that all CPUs contended for.

| Variant, two resizes each (control 7.1 ms) | Shrink, ms | Probation searches over 200 µs, in total | Uninterruptible sleeps in a warm grow and the next 3 s |
|---|---|---|---|
| Before | 37, 37 | 7.3, 7.3 s | 36,600 |
| A new limit empties the ring (kept) | 5.9, 5.6 | 3, 1 ms | 32,200, 31,000 |
| The clock hand advances in batches | 40, 29 | 7.4, 5.6 s | 35,400, 30,000 |
| Consecutive allocations in different huge pages (kept) | 39, 33 | 7.9, 6.2 s | 19,900, 18,900 |
| All three | 5.4, 7.2 | 6, 5 ms | 18,700, 17,800 |

- Our first suspect, long sweeps of the clock hand over hot frames, was wrong: its slow searches total under 8 ms.
- Nearly all of the sleeps are page faults that wait for the lock of a huge page. Interleaving brings them to
  the control's 2,000 per second. It made no measurable difference to the latency on this VM.
- Through RESP at the full rates, emptying the ring took a shrink from 101 and 378 ms to 20 and 88 ms (control 28 ms).
- The stale ring also evicted hot pages. In an end-to-end test, the miss ratio after a shrink fell from 0.167
  to 0.122. That test then failed, because its curve came from cold simulations; it now warms them.

## Unmapping instead of protecting

The release's profile was `unmap_mapping_range`: every punch visits the 1,500 inaccessible mappings, even
without page table entries. Processes now map a reservation over the removed range. A System V segment has
no descriptor, so a grow extends a duplicate of the last mapped page with `mremap`, which hugetlb does not allow.
By itself, this took the release phase from 1.8 to 2.5 s to 0.45 to 0.52 s.

With these three changes and the [CPU budget](separate-machines.md#a-budget-of-idle-time), in three alternating runs of six resizes:

| | Shrink | Grow into warm memory | T1, shrink: read; write | T1, grow: read; write |
|---|---|---|---|---|
| dbaf179 | 1.8 to 2.7 s | 4.5 to 6.6 s | 1.49, 1.00, 0.98; 1.77, 1.09, 1.06 | 1.09, 1.09, 1.04; 1.00, 1.10, 1.04 |
| 56dcb06 | 0.8 to 1.0 s | 2.1 to 2.6 s | 0.94, 1.00, 0.94; 1.00, 1.06, 0.98 | 1.08, 1.06, 1.00; 1.09, 1.08, 1.00 |

The controls were then at 13 to 15 ms, so these ratios do not show that T1 is met.

We tried `SCHED_IDLE` population again. Waits of over 1.5 ms behind its threads fell from 206 to 280 per second
to 41 to 55, for a 45% longer grow and the same p99.9. Chunks of 2 MiB changed neither. We kept neither.

## Backpressure for changes of access

A fixed admission rate forms a queue whenever a change takes over 100 µs. That happened in the first shrink
of a hugetlb pool that had started at 20 GiB. With transparent huge pages, up to 1,100 changes per resize took over
1 ms, probably while the guest's `kdamond` scanned the mappings. A process now announces its change in
shared memory.

| Variant | hugetlb, first shrink, 40% of the rates (controls 7 to 9 ms) | Transparent huge pages, from 8 GiB (control 16 ms): latency; duration |
|---|---|---|
| None | 115, 172, 134 ms | 15 to 19 ms; 1.0 s |
| The coordinator pauses its admissions | 26, 9.2 ms | 14 to 40 ms; 1.3 s |
| Attached processes also defer their change (kept) | 6.7, 8.9, 7.6 ms | 14 to 21 ms; 1.9 s |

The pauses end after 500 µs per process. In the first version (5f7a092) the deferral outlasted them, and
its backlog arrived at once: 32 to 302 ms against 20 to 151 ms. We reverted it, and restored the bounded
version when we found the hugetlb case. The rows of the hugetlb column did not alternate with its first row.

## Unmapping hugetlb

The profile of a call is its TLB flush and the wait for the segment's lock. With 1,500 workers, uniform
traffic at 40% of the rates, and a control of 3.6 ms:

| Size of a call | Until the commit, s | Latency, ms |
|---|---|---|
| 1 GiB | 1.44, 1.39, 1.35 | 6.4, 18, 5.1 |
| 8 GiB | 0.93, 0.93, 0.93 | 33, 45, 39 |
| 8 GiB; calls in progress count against the rate (kept) | 0.98, 0.91, 0.96 | 7.3, 3.1, 8.0 |

## Periodic peaks on 8 vCPUs

These guests run DAMON, whose `kdamond` visits every mapping of each sampled page. In six runs without a
resize on three VMs, it ran for 20 to 25% of the time, with a period of 0.67 to 0.71 s. The median sample's p99.9
was 1.3 to 2.0 times as high while it ran.

Some runs also have single slow samples every 1.05 s, like the plot that raised the question. That is the
period of the sizing monitor. But profiles at 1 kHz show no such periodic burst of 5 ms in the coordinator, and
independent disk and timer probes saw none either. We did not run without the monitor.

## Idle processes in the release

With unmapping, we let the smallest punch ignore the process count. But idle attached processes still map the range.
With 1,500 of them, a shrink from 40 GiB took 22.1 and 25.8 s. Counting them again gives 11.8 to 13.2 s on another VM.

## Open problems

- **The full production rates are not sustained on this disk**, even with [`rq_affinity=2`](disk-delays.md). They need
  370 MiB/s of reads and 330 MiB/s of log writes before checkpoints; the library served 220,000 reads per second.
- At 40% of the rates, five of six runs had a slowest request of 560 to 585 ms, three of them in the control. That is close
  to our 500 ms before an I/O is repeated, and to the read deadline of `mq-deadline`. It is not traced.
- **One run on 8 vCPUs had requests of 7.4 s** with no fault, steal time or full log. For 8.5 s, all 300 clients'
  writes completed together about every 180 ms. No timer of the write path has that period, so we suspect the VM's disk,
  but its counters were not recorded.
- **RESP reads miss T1**, at 1.4 to 1.5 on tmpfs and 2.0 to 2.5 on the disk.
- **On 8 vCPUs, a grow into cold memory misses T1** at 1.6 to 3.2. The budget of idle time made such a grow several times
  faster, and probably raised this ratio: the library's was 1.09 on other VMs before.
- On 8 vCPUs, `kdamond` explains the peaks every 0.7 s, but not a weaker one every 1.05 s.
- The drain is one thread.
- `test_death_on_a_busy_instance[coordinator.after_punch]` failed once with a write of 2.01 s, while an unrelated fio run with
  600 threads saturated the disk. Beside that load it failed again in one of five runs, with 2.94 s. Fifteen runs without
  it passed.
