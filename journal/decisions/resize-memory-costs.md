# What the kernel charges for a resize with 1,500 processes

## Problem

Every process keeps the whole System V segment mapped, with `PROT_NONE` beyond the pool. So every
operation on a range visits 1,500 mappings, even where no process has a page table entry.

## Measurements

A small C program, 1 GiB on transparent huge pages, thread CPU time, on an 8-vCPU AMD EPYC VM with
Linux 7.3. The other processes never touched the range. Ranges are over two or three runs.

| CPU ms per GiB | 0 other processes | 300 | 1,500 |
|---|---|---|---|
| Touch one byte, `MADV_COLLAPSE` | 101 to 107 | 141 to 151 | 304 to 320 |
| The same with `MADV_DONTNEED` of that byte in between | 106 to 113 | 116 to 129 | 165 to 185 |
| Hole punch in 2 MiB slices | 10 | 37 to 38 | 132 to 158 |
| In 16 MiB slices | 8 | 12 | 26 to 27 |
| In 64 MiB slices | 8 | 9 | 13 to 14 |

The first population of each column is left out: it took 4,628, 303 and 466 ms.
In one process, `mprotect` costs 0.07 to 0.15 ms per GiB that has entries and about 0.015 ms when it
has none; dropping the entries costs 0.25 to 0.5 ms per GiB.

## Decisions

- **Unmap the first small page before the collapse.** It gains 1.8x at 1,500 processes and costs 5%
  with none. The remaining 1.7x over populating alone misses T6 per thread. Replacing the inaccessible
  part with an anonymous mapping should remove it, but adds several system calls under one global
  lock to each process's switch. That was not tried.
- **Adaptive punch slices.** Fixed 2 MiB slices were the plan, and cost 11x more than 64 MiB ones
  here. With idle processes that still have entries, a 64 MiB slice would block every attach and exit
  for about 30 ms, by extrapolation. So the slice doubles while it takes less than 400 µs more than
  the cheapest one, and halves otherwise.
- **Processes unmap before the barriers, not during the release.** Otherwise all of them run
  `mprotect` over populated tables at the same moment: about 3 ms each for 33.5 GiB, or 4 CPU-seconds.
  The coordinator hands out single 100 µs slices at a fixed total rate. The first plan, a few
  processes at a time until each is done, bounds nothing: a worker would spin while a backend with
  200 steps per second would use 2% of its turn.
- **Population runs at normal priority on a quarter of the CPUs.** `SCHED_IDLE` was rejected
  unmeasured: a starved thread that holds the segment's mapping lock would block every other process.

Shrinking 4 GiB to 640 MiB with 600 attached processes that had touched all of it, three alternating
runs: the release took 452 to 889 ms with the unmap round and 1,539 to 4,471 ms without. The whole
resize took 4.2 to 4.9 s both ways. That comparison says little, because other jobs saturated the
machine (load average 25 to 190), the load ended before the resize did, and p99.9 was above 27 ms
before the resize began. It did expose that a request budget per poll collapses when polls come late;
the budget now follows elapsed time. [resize-latency.md](resize-latency.md) has the later
measurements on 32 CPUs, and the pacing that replaced the one described here.

With 1,500 idle workers, a paced barrier takes 31 to 38 ms and a blocking one 12 to 33 ms. The first
one after a start takes 45 to 71 ms, while the coordinator opens the wake pipes.
