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

## Writes

A rewrite used to count as a hit and to protect its page at once. Appends that were written twice then raised the misses of a cached read set
from 0% to 74%: each one entered the CLOCK and turned its hand.

About 50 variants ran in a temporary model with 32,768 frames. The first columns have Zipf readers, who get 77.7% alone, beside a loader that starts one
page per read; they give the readers' hit ratio. RMW is read-modify-write of the last page. The last three have no loader: blind writes
or RMW go to the pages that are read. The unnumbered rows branch from the row that they name.

| Variant | Written once | 8 times | RMW | RMW, 1,500 last pages | Read once, cached | Read once, evicted | Zipf, 14% writes | The same, moving | Zipf, all RMW |
|---|---|---|---|---|---|---|---|---|---|
| The old policy | 76.3 | 54.8 | 54.8 | 54.7 | 63.2 | 63.4 | 77.54 | 69.66 | 74.08 |
| 1: a rewrite inherits the count and the ring element | 76.3 | 76.3 | 63.2 | 63.2 | 63.2 | 63.4 | 77.49 | 69.38 | 77.53 |
| 2: 1, no ghost for an unread page | 76.3 | 76.3 | 63.2 | 63.2 | 63.2 | 75.3 | 77.50 | 69.16 | 77.53 |
| 3: 2, a written page's first read is like a miss | 76.3 | 76.3 | 63.2 | 63.2 | 76.3 | 75.3 | 77.49 | 69.09 | 77.53 |
| 3, a rewrite moves to the ring's head | 76.3 | 75.2 | 61.5 | 61.5 | 76.3 | 75.3 | 77.56 | 68.95 | 77.59 |
| 3, all hits within 3% of the pool's admissions are dropped | 76.2 | 76.2 | 76.2 | 63.2 | 76.2 | 75.2 | 77.48 | 68.93 | 77.54 |
| 3, the same within 5% | 76.1 | 76.1 | 76.1 | 63.2 | 76.1 | 75.2 | 77.47 | 68.83 | 77.54 |
| 3, within 3% and only for pages that a write admitted | 76.3 | 76.3 | 76.3 | 63.2 | 76.3 | 75.3 | 77.49 | 69.07 | 77.53 |
| 3, a rewrite on probation cancels one hit | 76.3 | 76.3 | 76.3 | 76.3 | 76.3 | 75.3 | 77.47 | 69.06 | 77.15 |
| 4: 3, it cancels all hits of a page that a write admitted | 76.3 | 76.3 | 76.3 | 76.3 | 76.3 | 75.3 | 77.48 | 69.07 | 77.53 |
| 4, written pages do not age the ghosts | 77.3 | 77.3 | 77.3 | 77.3 | 77.3 | 76.1 | 77.44 | 69.17 | 77.53 |

**The decision** is 3, with a window of 1/32 for pages that are written on probation, and ghosts that only pages with a read age. With the real
code, each read-only trace has exactly its old hit ratio, Zipf falls from 77.58 to 77.47, and moving Zipf from 69.55 to 69.04.

- **Cancelling hits** scores best above, but the shrink and the hot page list rank by the same counts. In a pool that is not full, all loaded pages stay on
  probation, so each write would make a hot page look cold. That is reasoned, not measured. The window clears a count once. Its limit: RMW
  still protects a page that is being filled for longer than 1/32 of the pool's admissions, which is 4,096 pages per GiB.
- **A window for all pages** was built first. It gained 0.2 to 0.4 on three trace rows, and lost 0.16 on scans. But a scan then displaced the newest 3% of a
  hot set, which a property test forbids.
- **Moving Zipf is now 0.4 below S3-FIFO,** and its check has a fixed floor; a row without writes keeps the old check. In that workload a write
  predicts reads as well as a read does, and the first write and read of a new hot page look exactly like those of an append. In the model, with 50% blind
  writes, Zipf loses 0.7, and moving Zipf with 50% RMW loses 1.2. Nothing won it back without a larger loss:

| Attempt | Moving Zipf gains | Loss |
|---|---|---|
| A write to a ghost protects it | 0.22 | 11 points beside pages that are read once and written later |
| A write counts on probation after a read | 0.07 | 13 points, likewise |
| 12.5% or 15% probation | 0.11, 0.21 | S1 misses its target |
| A returning ghost starts with one hit | 0.10 | S1 misses its target |
| Two clock turns | 0.07 | 0.05 on Zipf |
| The hand also moves once per 2 to 16 misses | 0.01 to 0.09 | 0.7 to 13 points on P3 |

**The wal_writer sets a written page's hints,** when it publishes. The writer cannot: with deferred or pipelined writes the previous version is not in the
page table yet, a rejected write would take the ring element from the version that stays, and a held frame that the ring's tail passes becomes
protected. With uniform writes over four times the pool, `EvictionPolicy` has 0.6% of the wal_writer's samples, and 0.9 to 1.2% without a prefetch
of the descriptor that leaves the window (three runs each). A hit runs the same instructions as before.

**A shrink** from 768 to 128 MiB under Zipf ended 0.1 to 1.1 points above the warm small pool, against 0.4 to 1.1 with 0.5.0, in five alternating runs. A sixth
overloaded the busy host, as further runs of both versions did.

`MiniatureCache` now runs `EvictionPolicy` on private descriptors. It equals the pool on read-only workloads, and is within 0.1 points on the others.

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
