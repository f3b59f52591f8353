# The read path: a hit against its roofline

## Problem

A library hit with a copy reached 78% of `memcpy` from shared memory; T11 asks for 90%. `perf` put
most samples of `PageReader::read_page` on the loads of the frame descriptor and the page table entry.

All figures are from 8 shared vCPUs (AMD EPYC) at a load average of 30 to 55. No other processor was measured.

## Roofline

| Operation | Unavoidable work | Bound |
|---|---|---|
| Hit with a copy | One fence, a miss on the entry, then 128 source lines; the descriptor's miss overlaps them. No system call | One memory latency (about 180 ns) plus the copy. With glibc's 730 ns that is 80%, so only a faster copy reaches 90% |
| Hit with a pin | Two fences, a miss on the entry, then the descriptor and the caller's lines at once | Two memory latencies, about 360 ns |
| Miss | One 8 KiB `O_DIRECT` read, a system call to submit it and one to wait, a CRC32C, two copies and an eviction | The device's latency. The copies and the CRC are about 2 µs by estimate; this was not measured |

The latency is the time that one dependent load added to a prefetched copy in a stand-alone loop.

## Attempts

One process switched between the variants of `pagepool_read_page` in 31 shuffled rounds of 6,000 reads
from 1 GiB of pages, and checked each page. A cell is the median thread CPU time of `memcpy` from the
same frames (510 to 1,100 ns), over that of the variant, in three runs. Each row is by itself unless it says otherwise.

| Variant | Uniform, % | Zipf 0.99, % |
|---|---|---|
| glibc's `memcpy`, as before | 78, 78, 75 | 77, 79, 82 |
| Prefetch the descriptor, and load its LSN after the copy | 77, 77, 76 | 76, 78, 81 |
| Prefetch 4 lines of each half | 79, 81, 76 | 79, 80, 85 |
| Prefetch all 128 lines, non-temporal | 79, 85, 76 | 82, 84, 87 |
| AVX2 loop, one stream | 76, 85, 75 | 86, 86, 89 |
| AVX2, the two halves in alternating lines | 86, 92, 83 | 94, 91, 97 |
| AVX2, four streams | 83, 88, 81 | 91, 89, 93 |
| Two streams and the late descriptor | 85, 91, 83 | 95, 95, 96 |
| *Second series:* two streams | 86, 88, 78 | 84, 91, 88 |
| Two streams with SSE2 | 70, 76, 67 | 71, 78, 76 |
| Two streams with AVX-512 | 80, 82, 76 | 81, 86, 84 |
| Two streams after a prefetch of all lines | 77, 82, 74 | 76, 84, 85 |
| Two streams, non-temporal prefetch 1 KiB ahead | 86, 96, 90 | 85, 96, 96 |
| *Third series:* glibc's `memcpy` | 78, 78, 65 | 77, 80, 82 |
| Two streams, non-temporal prefetch 512 bytes ahead | 96, 94, 78 | 94, 97, 99 |
| The same, 1 KiB | 98, 97, 82 | 93, 97, 100 |
| The same, 2 KiB | 98, 99, 81 | 94, 103, 100 |
| The same, 1 KiB, to an unaligned destination | 97, 96, 80 | 91, 96, 98 |
| Two streams, ordinary prefetch 1 KiB ahead | 98, 98, 78 | 95, 99, 99 |

The profile was misleading: the descriptor's load collects samples but already overlaps the copy. The ordinary
prefetch seemed as fast as the non-temporal one.
SSE2 loses to glibc, so a processor without AVX2 keeps `memcpy`, and `target_clones` is not used.
The cause of the slow third run with uniform reads, in which every variant lost 13 to 20 points, is unknown.

By wall time with 8 processes, `benchmarks/run T11 --scale small-host` then gave 88% (83 to 90%) for the copy, which misses
the target, and 2.7 (1.4 to 3.2) times LMDB for a pin, in three rounds at a load average near 40.

On a quiet VM, 8 processes on 4 GiB switched together between the variants every 20 ms. That resolves 1%:

| Percent of `memcpy`, by wall time | Uniform | Zipf 0.99 | 16 MiB; 128 MiB, one run |
|---|---|---|---|
| Ordinary prefetch | 92.2, 88.9, 88.7 | 95.1, 94.4, 93.0 | 95.3; 102.9 |
| **Non-temporal prefetch (chosen)** | 93.4, 90.1, 89.7 | 97.5, 96.5, 94.4 | 98.0; 104.7 |
| Ordinary prefetch and the late descriptor | 92.9, 89.4, 88.6 | 96.4, 94.9, 93.3 | 95.5; 103.7 |

`memcpy` then moves 50 to 57 GB/s, at 1.15 to 1.3 µs per page. The remaining 80 to 140 ns are less than one memory latency, which the entry costs.

Not tried: a shorter radix walk, whose lines and translations every read reuses,
and a usage count in the entry, which could only remove the descriptor's miss.

## Pins

The same method with 20,000 reads per round, in ns. A pin is at its roofline and 2.0 to 2.6 times as
fast as LMDB, so nothing was changed.

| Variant | Uniform | Zipf 0.99 |
|---|---|---|
| LMDB, zero-copy get with a new snapshot | 864, 1,153, 909 | 718, 664, 698 |
| Pin and unpin | 352, 574, 362 | 294, 269, 270 |
| Prefetch the descriptor before the fence | 352, 573, 364 | 290, 265, 267 |
| Prefetch the page's last line | 356, 579, 359 | 291, 268, 271 |
| No fence after the pin (incorrect) | 348, 571, 363 | 283, 259, 270 |
