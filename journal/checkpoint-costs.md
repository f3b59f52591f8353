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
