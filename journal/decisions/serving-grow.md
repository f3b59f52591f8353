# A grow that serves before it commits

## Problem

A grow helped nobody until all of its memory was populated, which took 10 to 75 s on a busy or cold host.

## Decisions

Options without numbers were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| When to commit | Last, as before, with a separate usable size | A generation per increment, or a commit first: a timeout, a cancellation or a crash would leave a third size |
| The phase's name | `prepare`, now after the barriers | A new name breaks scripts that wait for `prepare` |
| Increments | 64 MiB, doubling up to one chunk | One per extent: each costs every busy process an `mprotect`, since `mlockall` would allocate an accessible hole |
| Descriptors | Populated with their extent | All first, as before: 1.5 GB for 336 GB, before the first frame |
| Attached processes at a grow's barriers | Not waited for | The former 200 ms per barrier let one stopped process use up the 500 ms target |
| A busy host | The grow speeds up to end within half of its timeout | Extending the timeout needed a controller of its own |

**The price is the rollback.** It now needs a drain and a barrier, so it kills a process that stays inside a library
call for 2 s. The simulation's rule that only a shrink kills failed for 2 of 2,000 seeds, and now includes this case. If the kill is
not permitted, the rollback first waited without bound. Releasing everything is wrong: a released descriptor reads as a free
frame, which the stalled process would claim. `-DWITHOUT_ROLLBACK_WAIT` in the Spin model shows that.

It now releases the retired frames, which nobody can claim, and keeps the usable size, the descriptors and the held frames. The next
resize takes that range over. We rejected finishing the removal between resizes: that needs a second state machine, for 0.44% of
the memory. Unit tests and one fault test cover this path; the model and the simulation can kill every process.

**The probation ring** was indexed modulo the pool size, so each increment emptied it. We guessed that this was
harmless; one such reset adds 0.2 points of misses for several seconds. The ring now keeps its size until the pool is five
times as large. Miss ratios of the real allocator during a grow from 1 to 6.25 GiB, with Zipf 0.99 over 12 GiB:

| Requests per 64 MiB populated | 232,000 | 58,000 | 14,500 |
|---|---|---|---|
| Emptied | 13.54% | 14.90% | 17.72% |
| Kept | 13.44% | 14.75% | 17.72% |

## Results

The workstation load through the library, with 4 GiB of spare space, on an 8-vCPU VM with cold memory; three
alternating runs. The default timeout was then 68 s, which kept about one thread busy.

| 1 to 6.25 GiB | First new frames, s | A tenth fewer misses, s | Commit, s |
|---|---|---|---|
| 2302c69 | 21.5, 26.5, 25.2 | 24.3, 28.9, 27.6 | 21.4 to 26.4 |
| Serving | 0.60, 0.50, 0.54 | 4.8, 6.4, 5.5 | 33.7 to 34.3 |

With 1,500 processes and warm memory on 32 vCPUs, the first frames were usable after 0.39 to 0.46 s.

### Latency against the rate

One run of the same load with 45 grows by 0.75 GiB, whose fixed concurrencies took turns; medians of nine.

| Threads | GiB/s | Read T1 (range) | Ratio between controls | First frames, s | A tenth fewer misses, s |
|---|---|---|---|---|---|
| 1/8 | 0.015 | 0.88 (0.39 to 2.3) | 1.00 | 3.6 | 34 |
| 1/4 | 0.034 | 1.22 (0.48 to 2.5) | 1.48: inconclusive | 1.8 | 22 |
| 1/2 | 0.068 | 1.83 (0.41 to 40) | 0.94 | 0.98 | 12 |
| 1 | 0.17 | 2.35 (0.88 to 3.5) | 0.91 | 0.58 | 5.7 |
| 2 | 0.29 | 2.67 (1.07 to 7.5) | 0.96 | 0.41 | 4.4 |

On such memory no rate meets both a T1 of 1.25 and a tenth fewer misses within 6 s. The 45 shrinks had a T1 of 1.04.

The VM was noisy, with a median control p99.9 of 80 ms. For two minutes its host took up to 2.9 CPUs, throughput fell
to 63% of the load, and the backlog reached 18.5 s. So the run failed its 2 s limit, with no wrong reply.

## Checks

Spin finds four planted bugs of this protocol, and the simulation five. Random cancellations rarely meet the
milliseconds in which a simulated grow serves, so half of them now wait for that: 33,699 did in 20,000 seeds.
