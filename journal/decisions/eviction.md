# Eviction policy and warm-up

## Problem

T13 asks for S3-FIFO's hit ratio on six rows of the traces of Megiddo and Modha ("ARC: A Self-Tuning,
Low Overhead Replacement Cache", FAST 2003). The first policy had a probation ring of exactly a tenth
of the frames, and missed three rows. [docs/eviction.md](../../docs/eviction.md) has the final figures
beside CLOCK and SIEVE.

Our CLOCK reproduces the CLOCK figures that came with the targets. Our S3-FIFO with promotion after two
hits is within 0.5 points of five targets, and 1.4 below the sixth. That difference is unexplained, so the
benchmark checks the traces against the stated numbers and not against our S3-FIFO.

## Variants

About 150 variants ran in a temporary single-threaded model with parameters, from an empty pool. For
the chosen one, the real `FrameAllocator` is within 0.15 points of that model. The columns are the rows of
the table in the docs.

| Variant | OLTP | OLTP | P3 | P3 | S1 | S1 | Zipf | Moving | Scans |
|---|---|---|---|---|---|---|---|---|---|
| Target | 60.7 | 72.0 | 16.8 | 48.9 | 18.2 | 33.6 | | | |
| A: fixed ring, the first policy | 59.59 | 71.29 | 17.29 | 48.64 | 23.09 | 37.42 | 77.50 | 69.70 | 49.42 |
| A, unbounded clock search | 59.59 | 71.29 | 17.28 | 48.64 | 23.09 | 37.42 | 77.50 | 69.70 | 49.42 |
| A, promotion after two hits | 60.26 | 71.28 | 17.26 | 48.71 | 23.05 | 37.42 | 77.49 | 69.26 | 49.18 |
| A, ghosts of protected pages too | 60.15 | 71.52 | 17.14 | 48.13 | 22.08 | 31.60 | 77.49 | 69.87 | 49.34 |
| A, ghosts kept twice as long | 59.72 | 71.24 | 14.53 | 48.94 | 16.94 | 36.42 | 77.17 | 70.00 | 49.49 |
| A, ghosts kept half as long | 59.33 | 71.14 | 13.35 | 47.95 | 22.67 | 39.77 | 77.57 | 69.19 | 49.32 |
| A, 5% probation | 59.26 | 70.86 | 17.75 | 49.00 | 24.07 | 39.38 | 77.69 | 69.35 | 49.49 |
| A, 20% probation | 59.80 | 71.58 | 15.74 | 48.39 | 20.94 | 33.49 | 77.03 | 70.31 | 49.07 |
| A, up to seven clock turns | 59.45 | 71.22 | 17.34 | 48.86 | 23.09 | 37.42 | 77.52 | 69.55 | 49.42 |
| B: A, promotion clears the usage count | 60.73 | 71.81 | 17.36 | 48.87 | 23.08 | 37.43 | 77.51 | 69.58 | 49.42 |
| B, hits in the first 15% of probation ignored | 60.97 | 71.93 | 17.39 | 48.88 | 23.07 | 37.41 | 77.51 | 69.53 | 49.33 |
| B, a returning ghost starts with one hit | 60.77 | 71.99 | 17.18 | 48.83 | 23.12 | 36.87 | 77.19 | 69.77 | 49.42 |
| The same, up to four clock turns | 60.75 | 71.98 | 17.14 | 48.75 | 23.12 | 36.87 | 77.23 | 69.71 | 49.42 |
| The same, up to five | 60.71 | 71.98 | 17.24 | 49.22 | 23.12 | 36.87 | 77.25 | 69.71 | 49.42 |
| B, the ring may grow to half of the pool | 60.51 | 71.76 | 17.27 | 48.33 | 22.31 | 35.53 | 77.57 | 69.55 | 49.14 |
| **C: B, the ring may grow to the whole pool** | 60.79 | 72.15 | 17.40 | 49.71 | 20.91 | 34.14 | 77.56 | 69.56 | 48.86 |
| C, hits in the first 15% of probation ignored | 61.03 | 72.34 | 17.53 | 49.67 | 20.92 | 34.12 | 77.57 | 69.51 | 48.77 |
| A, second pass over the same accesses | 59.83 | 72.13 | 18.52 | 51.61 | 30.55 | 46.15 | 78.60 | 69.48 | 50.79 |
| C, second pass | 61.02 | 73.50 | 18.64 | 51.60 | 31.26 | 46.53 | 78.76 | 69.30 | 50.24 |

The first guess, that the bounded clock search costs hits, was wrong. So was the second, that a
parameter would close the gap: the fixed-ring variants that came nearest lost up to 0.3 points on Zipf,
and P3 moved by half a point between four and five clock turns, which is overfitting.

The gap was structural. While the pool filled, at a start or after a grow, the fixed ring protected nine
tenths of the pages without a hit, and the clock later evicted them without a ghost. In C they stay on
probation until protected pages displace them.

## Decision

C, with S3-FIFO's usual parameters. It also needs no reserve of free frames for rewrites, because a
rewrite now evicts from an oversized probation ring first. Its costs against A:

- 2.2 and 3.3 points on S1 from an empty pool, where keeping the first pages pays. In a second pass C is ahead.
- 0.55 points on scans and 0.15 on moving Zipf, in both passes.
- One compare-and-swap per eviction, on the cache line of the ring's head.
- The ring touches 4 bytes per frame instead of 0.4, in 4 KiB pages that a shrink does not release. By
  calculation that is 200 MB at 400 GB, and up to 400 kB of page tables per process.

## Free frames after a volume is deleted

A benchmark that deleted a cached 4 GiB volume and wrote a new one fell from 6.4 million to 60,000 reads
per second. The free ring holds 65,536 frames, and we had relied on the clock hand to find the others. But
while new pages are only on probation the hand does not move, so most of the pool stayed empty. A frame
that does not fit into the ring now moves a scan cursor back, and that scan precedes any eviction.

## Warm-up

The checkpointer runs it, because it already has the files and a reader. The frame descriptors are
scanned in steps on its main thread, since a shrink releases them; only sorting and file I/O use a thread.

- Prefetching through `PageReader` was rejected: it takes its frame when the read ends, and evicts if
  clients have filled the pool by then. The loader reads without caching and claims a free frame itself.
- The list keeps the usage counts. Without them the clock, which starts at frame 0, would evict the
  hottest pages first, and the next save would have no order.
- There is no save before the warm-up has ended, so a second restart does not get a truncated list.

Misses in the first 5 s fell from 4,619–4,640 to 1,221–1,565. The p99 latency was higher in each pair of
runs (5.0, 5.3 and 5.7 ms against 5.5, 5.6 and 6.8 ms), on a machine with a load average over 20. The read
depths of 24 and 4 were not tuned, and a throttled disk was not measured.
