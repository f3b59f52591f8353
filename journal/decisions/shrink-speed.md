# A shrink that is fast when hurried, and quiet otherwise

## Problem

With 1,500 processes that had touched the pool, a shrink from 40 GiB took 6 to 12 s. The drain was one thread, and busy
processes dropped their own page table entries in slices of 100 µs, each inside a request. Three controllers paced this.

## Roofline

| Phase | Cost | 33.5 GiB | Parallel over |
|---|---|---|---|
| Drain, estimated | 50 ns per frame, 1.5 µs per moved page | 1.5 CPU-s | Frames |
| Hole punch | 0.27 µs per entry, 2.7 µs per mapping and call | 7.5 CPU-s in punches of 256 MiB | Chunks only: a punch holds the inode's lock |

## Who drops the page table entries

An earlier comparison had credited the unmap round with a shorter release. But its owner needs 0.5 to 1 µs for an entry, and the
punch 0.27 µs. Idle processes never took part, so the punch had to meet the target by itself anyway. The round is deleted.
Processes detach the chunks after the release, when their page tables are empty.

On an 8-vCPU VM with noisy neighbours, 10 GiB to 1.6 GiB, full, touched by 1,500 processes, 30,000 reads/s, three alternating runs:

```sh
pagepool bench --preset workstation --transport library --processes 1500 --data-size 10GiB --spare-size 64MiB \
  --small-pool 1664MiB --large-pool 10GiB --read-rate 30000 --write-rate 0 --no-read-back --touch-pool \
  --shrink-first --resizes 1 --warmup 3 --control 3 --resize-timeout 1s
```

| Seconds | Whole shrink | Until the barriers | Release |
|---|---|---|---|
| Busy: 0.2.0 | 4.09, 3.16, 5.13 | 3.55, 2.74, 4.14 | 0.53, 0.41, 0.98 |
| Busy: now | 0.80, 0.67, 0.86 | 0.13, 0.25, 0.26 | 0.65, 0.40, 0.58 |
| Idle: 0.2.0 | 2.05, 1.87, 3.87 | 0.46, 0.43, 0.90 | 1.57, 1.43, 2.94 |
| Idle: now | 0.58, 0.67, 0.78 | 0.10, 0.24, 0.26 | 0.48, 0.42, 0.51 |

The release's roofline on 8 CPUs is 0.24 s. The first new run had neither the latency controller nor the large punches; with the
controller, the drain takes the quarter of the timeout that it is given. Release 0.2.0 ran with its default timeout, which does not hurry it. "Idle" is `--processes 16 --idle-processes 1484`.

## Each change by itself

The same load, busy, one run each. The latency is the median read p99.9 of the release's 100 ms samples, beside that before the shrink.

| Variant | Drain, s | Release, s | Latency, ms |
|---|---|---|---|
| One thread, 64 MiB punches | 0.36 | 2.2 | 1.23 beside 1.02 |
| The same with `SCHED_IDLE` | 0.35 | 2.5 | 1.34 beside 0.59 |
| Eight threads | 0.13 | 0.65 | 7.0 beside 0.27 |
| Eight threads, 256 MiB punches, on a busier host | 0.26 | 0.79 | 4.1 beside 0.67 |
| A quarter of a thread | 0.97 | 11.2 | 1.90 beside 0.48 |
| The same with `SCHED_IDLE` | 1.07 | 12.5 | 1.64 beside 1.08 |
| The same with 8 MiB punches | 1.02 | 26.0 | 1.95 beside 0.74 |
| The delay budget's own choice | 4.7 | 30.8 | 0.84 beside 0.39 |

- The level before the shrink drifted fourfold, and the smaller pool's own is 0.7 to 1.6 ms. So these runs show no gain from
  `SCHED_IDLE` or from small punches, our two guesses for a quieter release. Neither is kept.
- The 8 MiB run gives 3.9 ms per call, a fifth of a 64 MiB punch. So an unthrottled thread punches 256 MiB, except in the chunk
  that attaching processes map. The 14% that this should gain is below the noise here. Fixed sizes replace the adaptive slice.
- Without entries, one thread frees tens of GiB/s, and on a 32-vCPU VM the steal time doubled meanwhile. A throttled thread is
  therefore charged 8 ms per 64 MiB. That was not measured by itself.
- Releasing the descriptors first, on the first thread, was a mistake: the budget saw no progress, and kept the others parked.

## Unhurried shrinks at workstation scale

`pagepool bench --preset workstation --spare-size 3GiB --ramp-up --warmup 15 --control 8 --resize-interval 6`, one run each, one value per shrink:

| Load | Duration, s | Read p99.9 over the controls' | Control over control | Hit ratio in the next 5 s; warm, % |
|---|---|---|---|---|
| Library | 5.4, 4.1, 2.3 | 1.45, 1.32, 0.43 | 0.71, 1.41, 0.44 | 79.9, 80.2, 80.3; 80.3 |
| Library, filled | 3.6, 1.8 | 1.50, 0.85 | 1.06, 0.31 | 80.0, 80.3; 80.2 |
| RESP at half the rates, filled | 2.9, 3.2 | 0.75, 2.64 | 0.42, 0.90 | 79.5, 80.7; 79.9 |

The controls were at 19 to 176 ms and differ too much to decide the limit of 1.25. The median 100 ms sample was 1.2 to 3.8 times
the small pool's during the drain, and 1.3 to 1.7 times during the release, so the shrink is probably not invisible yet.

## Threads that write shared state

A slot stands for one thread, and only the supervisor reserves slots.

| Option | Result |
|---|---|
| A slot per drain thread | A new request to the supervisor, and more participants at each barrier and in the watchdog |
| Threads only copy; the main thread makes the transitions | A late copy into a reclaimed frame is just as wrong, and the transitions stay serial |
| A robust mutex per thread | A thread that has not locked it yet is invisible to the successor |
| A list of held frames per thread, which the successor reclaims once it has the predecessor's file lock | Chosen. Until then the resize waits, but no request does |

The threads share one move plan, and take targets and quota in batches of up to 64. The simulation finds a missing reclamation, and
a forgotten list of skipped frames, within 20 seeds.
