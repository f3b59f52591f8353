# Choosing a round's mode by cost

## Problem

`auto` spilled whenever the disk was busy. With a spare file of 1/64 of the data, that reached 1.35 times the writes of `in-place`
at 6,000 operations a second, but 0.46 times on an unlimited disk, and moved 17 bytes per client byte. The sweep always
rewrote gaps of up to 32 clean pages.

## The model

One formula gives the operations and pages per image, for a density of images and a largest gap. A round in place is the case
with its own density and no gap. A cycle of the sweep has the density of twice the spare file, and the cheapest gap. The density
comes from the median distance between the round's pages, so the untouched part of a large volume does not count.

| Guess | What was wrong with it |
|---|---|
| Time is operations × a + bytes × b | [Writes of 8 to 128 KiB took 12 to 16 µs](checkpoint-order.md), and cloud disks have two separate limits. The greater of the two terms fits both |
| The ratio of a to b decides | It is about 10 pages both on the unlimited disk and at 6,000 operations and 500 MiB, which need opposite modes. The CPU time per byte, and the syncs, tell them apart |
| Syncs and commits are negligible | With a 32 MiB spare file there are three per 1,000 pages. Without them `auto` reached 24,400 writes/s against 33,300 in place; with them, 39,200 against 38,000. The model then gave 26 and 35 µs per page, as measured |
| Any 10 ms with a write in flight is a sample | One small write behind a full queue made an operation cost 92 ms. With at least 16 writes, the checksum blocks of a step still gave 2 ms for 60 µs. A window now needs 256 pages |
| The time of small writes is their own | On a disk that limits only bytes, the log took most of the bandwidth beside them, and an operation seemed to cost three pages. `auto` reached 0.67 to 0.82 of `in-place`. The model now compares both sizes' bandwidth with the log included |
| Any queue depth will do | Under the delay budget, the first rounds measured latency instead of throughput, and `auto` fell to 0.7 in two cells. Once checkpoints limit the writers, the measurement now starts afresh |

A spilling round makes only large writes, and one in place only small ones. If each time were tracked alone, a disk that slows
fourfold would make the mode in use look bad, and `auto` would begin scattered writes at the worst moment. So the ratio changes
only when both were measured within 5 s, and otherwise both times move together. While checkpoints limit the writers, rounds
go in place for half a second a minute to measure it. A single round of 2,048 pages was 30% off under a rate limit.

## Measured

`python3 -m checkpoints.modes`: 300 closed-loop writers, uniform over 2 GiB, a 128 MiB log, an 8-vCPU VM. Each cell has 1,000 writes/s of
`sequential`; `auto`. They are single runs of 6 to 8 s, except for three of `auto` at 1/64. The slowest write took 0.34 s.

| Limit in each direction | `in-place` | Spare space of 1/64 | 2302c69's `auto` at 1/64 | 1/8 | 1/2 |
|---|---|---|---|---|---|
| None | 30 to 38 | 29; 36 to 38 | 14 | 37; 35 | 50; 47 |
| 6,000 operations, 500 MiB/s | 6.2 | 8.6; **6.4 to 8.1** | 7.3 | 14.8; 15.4 | 21.9; 22.6 |
| 3,000 operations, 125 MiB/s | 3.2 | 2.2; 3.2 to 3.7 | 1.9 | 3.7; 4.7 | 5.5; 6.2 |
| 250 MiB/s | 14.8 | 4.4; 14.6 to 14.7 | 3.7 | Not run; **10.1** | 10.9; 14.8 |

The bold cells miss 0.9 of the better mode. In the first the two estimates are within their noise, and `auto` alternates. A bias
of an eighth towards spilling gave 6.7 to 7.9, so it was not kept. The second was run only with that bias.

With 4 GiB of data, a 512 MiB log and 1.5 GiB of spare space under the second limit, three alternating runs gave 18.7 to 20.9 against
19.3 to 19.4 for 2302c69 with uniform writes, and 33.6 to 35.4 against 31.8 to 32.1 with Zipf writes.

On a sparse 2,000 GiB volume on XFS, where each page in place also costs a checksum block, `in-place` reached 3.4, `sequential` 49, `auto`
53 and 2302c69 62. Those single runs of 20 s ended before the sweep began.

## Giving way

`python3 -m checkpoints.slow_period` limits the disk for 20 s to 1.25 times what the workstation load's misses and log need.

| Build | Log, GiB | Slowest request |
|---|---|---|
| 2302c69 | 6 | 8.9 s |
| Under the delay budget alone | 6 | 3.8 s, twice |
| A pause during a backlog, a minimum depth otherwise, and fewer reads of the log | 6; 2 | 285 ms; 86 ms |

We had expected the budget to suffice. It also slowed the rounds on a healthy disk, so the log was two thirds full when the limit began.
And a spilling round read its whole range of the log if an eighth of it was needed, which took all of the spare bandwidth; that
share is now a quarter. The two changes were not measured apart. The run with 285 ms also had 277 ms after the limit had ended.

## Measurements that the checkpoints disturbed

`benchmarks/run T25` has replaced the two scripts above. A trace of the model's inputs in the cells that missed showed three faults:

- At 250 MiB/s, the sweep's small writes queued behind a run's large ones, and seemed to take 168 µs against 50 for a page. They
  counted as the device's limit, so no round went in place to measure it. Now only a round in place gives that limit.
- At 125 MiB/s, large writes were measured once, before writers were throttled, when the log's bytes did not count. A page seemed to take
  238 µs instead of 64, and `auto` never spilled again. The log now counts whenever rounds are behind.
- Throttled writers keep the log just short of full, so the saturation flag toggled, and each toggle discarded the samples. It now holds for 1 s.

The three changes were not measured apart. `auto` over the better fixed mode, in one run before; in three runs after:

| Limit in each direction | Spare space of 1/64 | 1/8 | 1/2 |
|---|---|---|---|
| None | 1.04; 1.06, 1.10, 1.13 | 0.97; 0.91, **0.84**, 0.92 | 1.09; 0.99, 1.13, 0.96 |
| 6,000 operations, 500 MiB/s | 1.02; **0.72**, 1.14, 0.96 | **0.898**; 0.90, **0.89**, 1.03 | 1.06; **0.88**, 0.97, 1.02 |
| 3,000 operations, 125 MiB/s | 0.97; 1.15, 0.96, 0.99 | **0.86**; 1.03, 1.02, 1.19 | 1.06; 1.06, 1.09, 1.08 |
| 250 MiB/s | 0.98; 0.99, 1.00, 1.00 | 1.00; 0.99, 0.95, 0.95 | **0.78**; 0.96, 0.97, 0.99 |

With a 2 GiB log, the slowest request of the slow period took 214 ms (107–411), against 9.4 s for 2302c69 in three alternating runs.

## Checkpoints that slow the log

Four more runs of the slow period took 78, 688, 327 and 419 ms. A trace showed checkpoints at a depth of up to 30 with the log 35% full, while the median write took 370 ms.
Neither signal saw that. The delay budget's mean latency is that of the misses, which outnumber log batches. And with few reads queued, the read limit takes any log latency as its base.

The log now also counts as slow above twice its mean of the last minute plus 4 ms. Six runs on two VMs took 133 ms (103–176). In the traced one
the log peaked at 55%. One run of the twelve settings gave `auto` 0.89 to 1.18 of the better fixed mode, with eleven at 0.9 or above and no write over 206 ms.

## A sparse 2 TB volume

2,000 GiB on XFS in a loop device, 300 closed-loop clients with uniform writes, a 1 GiB log, and one run of 12 s each:

| Mode | Spare limit | Writes/s | Slowest, ms | Checkpoint bytes per client byte |
|---|---|---|---|---|
| `auto` | 250 GiB, the default | 35,600 | 176 | 0.93 |
| `in-place` | | 1,270 | 604 | 0.48 |
| `auto` | 512 MiB | 1,820 | 654 | 0.59 |
| `sequential` | 512 MiB | 1,040 | 1,208 | 0.90 |

The first run ended before its sweep began, because the disk below had 23 GB. The ratios exclude what was still in the log.

Forced to `sequential` with spare space of 1/64 of the data, checkpoints moved 5.2, 5.9 and 6.9 bytes per client byte in three runs. `auto` moved 3.1 in one.
