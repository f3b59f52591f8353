# The packed log and the store at production scale

Where the time goes with the first complete versions of both, before any tuning. Each row is one run through the library on a 32-vCPU VM with one virtio disk: 1,500 processes,
44 GiB of data, 250,000 reads and 40,000 writes a second at Zipf 1.1 unless noted, and 15 to 48 s after a warm-up. No reply was wrong, and none failed; there was no final read-back.
The rows of one table share an instance, in their order. None is known to be in the steady state.

The limit is the floor's write median, which a bare program measured after each group of runs, on 8 GiB. The device moves 1.1 to 1.6 GiB/s in all.

## The packed log on the store of format 3 (b7da5a3)

| Log, random pages | Write median, ms | Over the floor's 1.27 | Write p99 | Slowest | MiB/s read + written |
|---|---|---|---|---|---|
| Format 3 | 2.9; 3.1 | 2.3; 2.5 | 6.8; 14 | 176; 222 | 481 + 386; 491 + 402 |
| Twice the rates | 23 | | 201 | 453 | 890 + 744 |
| Packed | 3.3; 2.8 | 2.6; 2.2 | 38; 319 | 130; 1,510 | 428 + 342; 474 + 383 |
| Twice the rates | 14 | | 66 | 210 | 760 + 601 |
| `--wal-verification off` | 1.2 | 0.98 | 3.2 | 78 | 172 + 364 |

Omitting superseded records saves 5 to 19% of the written bytes, and most when batches are large. It does not show in the median at the single rates. The request of 1.5 s waited for log space.
The runs with database pages do not count: up to 6 CPUs were stolen.

## Segments (13216be), with `--wal-size 4GiB --spare-size 11GiB`

| Load | Write median, ms | Write p99 | Slowest | MiB/s read + written | Flushes a second | Idle CPUs |
|---|---|---|---|---|---|---|
| Database pages; the floor was 1.39 ms | 3.6 | 16 | 201 | 309 + 473 | 883 | 12 |
| Twice the rates, with a grow that timed out and a shrink | 1,141 | 3,758 | 5,906 | 719 + 306 | 236 | 15 |
| Uniform writes | 8.9 | 361 | 906 | 689 + 330 | 527 | 16 |
| The first load again | 2.9 | 18 | 101 | 556 + 283 | 942 | 13 |
| Random pages; the floor was 1.65 ms | 5.6 | 51 | 248 | 421 + 546 | 638 | 13 |
| Uniform writes at 80% of the rates | 11 | 3,490 | 4,966 | 778 + 396 | 535 | 20 |
| The first load again | 16 | 2,282 | 3,490 | 1,120 + 502 | 324 | 19 |

Of the slow requests, 94% or more waited for a log write, except with uniform random writes, where 45% waited for space. Clients used 10 to 16 CPUs, the wal_writer under 2, and the checkpointer at most 0.3.

## What stands in the way

- **The cleaner's reads.** Misses take 140 to 250 MiB/s and the log's read-back about as much as the log writes, so we attribute 250 to 650 MiB/s to the cleaner. The log's operations queue behind them.
- **The first fill.** A new instance wrote about 300 MiB/s beside its log, presumably the zeros that precede a segment's first use as a slot.

Both follow from the device's counters alone; no run has separated them. The [cleaner](cleaner.md) has since skipped garbage and limited its depth, which these runs lack.
