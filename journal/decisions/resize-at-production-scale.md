# The new resize at production scale

All runs are on 32-vCPU VMs with 128 GiB, whose memory was touched once beforehand. Release 0.2.0 was built with the
[current load generator](measuring-resizes.md). On two of the VMs, 5 to 20 CPUs were stolen for minutes, and their ratios decide nothing.

## The production load through the library

```sh
pagepool bench --preset production --zipf-exponent 1.1 --transport library --no-read-back --ramp-up --warmup 30 --control 8 --resizes 6
```

Runs alternated, and 0.2.0 had two resizes each. The new build still ran the wal_writer 15 nice levels higher instead of 5, and
preceded the last two changes to the delay controller. A cell is the worst second's p99.9 over the controls', in ms.

| Run | Grows: reads | Shrinks: reads | Grows: writes | Shrinks: writes | Between controls: reads |
|---|---|---|---|---|---|
| New 1 | 2.6/6.2, 2.2/6.2, 2.6/1.9 | 2.4/6.2, 2.6/6.2, 2.1/1.9 | 5.5/12.8, 4.1/12.8, 9.7/4.3 | 6.7/12.8, 6.3/12.8, 5.0/4.3 | 0.69, 0.31, 0.90 |
| New 2 | 19.9/2.7, 2.3/2.7, 6.0/2.3 | 2.5/2.7, 6.0/2.7, 1.8/2.3 | 25.7/9.4, 5.4/9.4, 12.8/6.8 | 6.3/9.4, 9.2/9.4, 4.5/6.8 | 0.29, 0.85, 0.94 |
| New 3 | 2.9/2.6, 5.6/2.6, 7.0/2.6 | 2.9/2.6, 11.5/2.6, 2.4/2.6 | 5.2/5.6, 12.3/5.6, 12.3/10.2 | 5.6/5.6, 16.8/5.6, 5.1/10.2 | 0.87, 0.72, 1.28 |
| 0.2.0, three runs | 11.8/3.8, 4.6/2.6, 5.0/5.1 | 5.0/3.8, 3.2/2.4, 5.1/3.8 | 18.9/8.6, 8.4/5.0, 8.9/12.1 | 8.7/8.0, 5.8/5.0, 10.2/7.7 | 0.90, 0.85, 1.46 |

- The medians are 1.35 and 0.93 for reads. Run 1 is inconclusive by itself; without it they are 2.4 and 1.0. Those for writes, 1.21
  and 0.67, are inconclusive, with 0.72 between the controls. The generator's share was 8 to 26%, and the slowest request 129 ms.
- The usual second has a read p99.9 of 1.5 to 2.4 ms, in a resize and outside one. The ratios are decided by single seconds of 6 to 20 ms, which
  we did not trace. They occurred in four of nine grows, two of nine shrinks and some controls, so a grow may cause some.
- The README's plot is the first shrink of run 1 and the grow after it, which are among the quieter ones.
- The first control's read p99.9 was 2.4 to 2.5 ms, against 2.2 to 3.5 ms for 0.2.0, and the median write 1.1 to 1.2 ms against 1.5 to 1.7 ms.

## Steps on the way

The `cached` variant of `benchmarks/run T1`. Worst second's read p99.9 in ms, with controls of 0.24 to 0.45 ms:

| Build | Grows | Shrinks |
|---|---|---|
| 0.2.0, three runs | 147 to 201 | 10 to 22 |
| Few chunks, one mapping change at a time; alternating with those | 0.50 to 0.66 | 0.44 to 0.77 |
| With the delay controller, one run | 0.74, 0.48 | 0.36, 0.34 |
| The same with half a CPU; with two | 6.6; 0.72 | 0.29; 0.42 |
| With the throttled release, one run | 1.0, 0.69 | 6.0, 0.39 |

Our guess for the 6.6 ms, that many processes map a chunk on demand at once, was wrong: a counter showed none doing so. A peak of 117 ms
at a commit led to a needless hole punch in the descriptors, now removed. An attempt to profile the other peaks met a VM with stolen CPUs.

With steal time, and before the delay controller, a pool of 100 GiB that held all 44 GiB and that 1,500 busy processes had touched shrank to
16 GiB in 2.7 s. One of 40 GiB with 36% dirty took 4.5 s, in a run whose slowest request took 3.5 s.

## Single runs of 1f49914

All have `--preset production --no-read-back --ramp-up`.

| Load | Result |
|---|---|
| Library, Zipf 0.99, 8 resizes in 135 s | All requests served; slowest 137 ms |
| RESP, the same, 4 resizes in 100 s | Slowest 359 ms; the median read took 9 ms |
| Library, Zipf 1.1, 4 resizes, `--exit-rate 25 --pin-holders 50 --kill attached=25`, and 30 kills and 48 stops of server processes | All committed; slowest 301 ms, with 45 s stolen |
| Library, `--fill-before-shrink`, one shrink | 12.1 ms over 3.7 ms; inconclusive, with 0.08 between the controls |
| Library, `--touch-pool --pattern uniform-writes --dirty-ratio 30% --resize-timeout 2s --wal-size 20GiB --spare-size 2GiB` | Memory back after 1.73 s; **slowest request 2.9 s**, which fails the run |

In the last run the p99.9 was 0.5 s during the release, and the slowest requests came at the small size, with 98% of the load served. We suspect
that the disk cannot deliver 40,000 scattered writes per second beside the misses with so little spare space, but recorded no disk figures.

## Only hits, at e21d7aa

Three alternating runs of the `cached` variant, with nine resizes each way. The third pair had 365 and 507 s of steal time; it is included, and has the new build's maxima.

| | Worst second's p99.9, ms | Over the controls | Between controls | Duration, s |
|---|---|---|---|---|
| Grow, 0.2.0 | 168 (147 to 386) | 340 (10 to 819) | 0.82 | 4.7 |
| Grow, new | 1.02 (0.51 to 16) | 2.5 (0.12 to 20) | 0.62 | 17.2 |
| Shrink, 0.2.0 | 17 (0.56 to 66) | 7.1 (1.2 to 85) | 0.98 | 1.5 |
| Shrink, new | 0.56 (0.30 to 11) | 1.6 (0.07 to 13) | 0.62 | 11.8 |

Both miss 0.5 ms. The grow is worse than the 0.50 to 0.66 ms that another VM showed before the delay controller, so we suspected that pacing
does not pay here. A quiet VM then alternated both speeds at d56652b, in three runs with six resizes each way:

| | Grow, ms | Shrink, ms | Control, ms | Durations, s |
|---|---|---|---|---|
| `--resize-cpu-percent 400` | 0.59 (0.52 to 0.66) | 0.66 (0.43 to 0.93) | 0.37 | 4.4; 3.1 |
| Default pacing | 0.49 (0.42 to 0.66) | 0.45 (0.35 to 6.6) | 0.25 | 14.5; 11.5 |

So pacing does no harm, and there its medians are just below 0.5 ms. It gains at most 0.1 to 0.2 ms for over three times the duration: the controls
differed by 0.12 ms as well. The peak of about 6 ms in a paced shrink has now appeared twice, and is the next thing to trace.
