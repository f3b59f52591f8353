# Latency histograms and the slow log

## Problem

Only workers recorded latency, in a segment that attached processes do not map. The library, which the
production load uses, had no metric, and nothing said why a request was slow. Each peak in
[resize-latency.md](resize-latency.md) needed a special build with timers.

## Where the counters are

A histogram per slot needs no locked instruction, but the delay controller would read
1,500 of them 40 times a second. The counters are therefore in 32 shards, selected by the slot index. A sample is two
atomic additions. We did not measure the per-slot variant.

## Sampling

Every miss, write and multi-page request is timed, because each takes microseconds anyway. Single hits are sampled, and
a sample counts with the interval as its weight. The first sample of a session is at a random call; otherwise a
process that makes 100 calls and exits would never count.

One process loaded two builds of the library, with and without the sampling, and alternated between them 401 times
in blocks of 5,000 calls. Each figure is the median ratio of such a run, on an 8-vCPU VM. Separate runs of one build
differ by up to 2x there, so `page_access_speed` cannot show a difference of 1%.

| Hit | Time without sampling | Interval | Added, three runs |
|---|---|---|---|
| Copy, 64 pages that stay in the CPU's cache | 115 to 219 ns | 61 | 2.8, 5.9, 1.4% |
| Copy, 256 MiB | 911 to 1,134 ns | 61 | 1.2, 0.5, 1.1% |
| Pin and unpin, 64 pages | 49 to 77 ns | 251 | -0.1, 0.6, 2.0% |
| Pin and unpin, 256 MiB | 267 to 390 ns | 251 | -0.4, 0.4, -0.3% |

We had assumed that a copy takes at least 400 ns, and so could be sampled four times as often as a pin. Both now use 251.
Three more runs then gave 0.4, 0.3 and 0.7% for the first row, 0.4, 0.1 and -0.4% for the second, and 0.2 to 1.0% for pins.

## The slow log

- **Attribution.** A request's timer adds each interval to the cause that it waited for, and the entry keeps the largest.
  The wait for a CPU after a wake-up counts for the event that was awaited; separating it would take a system call.
- **Pipelines.** Requests behind a waiting one were first timed from the connection's latest receive. In a run whose clients
  measured up to 441 ms, the slow log had at most 76 ms. A connection now keeps the time of each receive.
- **No lock.** A sequence lock fails if a writer is stopped for a minute and then overwrites a newer entry. Each entry
  has a checksum instead, and the reader skips one that does not match.
- **Three rings.** One stall of 20 ms at the production rates produces thousands of entries. With one ring they would displace
  the 2 s request that the operator is looking for.
- **The reply** has exactly the six fields of Redis, so the causes are among the arguments. The process is `pid:4242`, which a
  client can split like a host and a port.

## What it showed

In seven runs of four to six resizes at up to the workstation rates, at least 98% of the collected entries had waited for a log write or a
disk read, with and without a resize. These VMs had a queue for their CPUs 60 to 80% of the time at the full rates, so part of that is the
wait after the wake-up. Two mapping changes took over 10 ms: 11 and 12 ms.
