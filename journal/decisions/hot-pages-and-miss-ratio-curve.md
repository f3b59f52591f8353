# Keeping the hot pages in a shrink, and predicting its miss ratio

## Problem

A frame's index says nothing about its page's value, so cutting off 84% of the frames would drop 84%
of the hot pages. And an autoscaler needs the miss ratio of sizes that the pool does not have.

## The drain

One pass builds a histogram of usage counts for each range. The two give a boundary count: removed
pages above it replace retained frames below it. Sorting would be exact too, but needs memory per
frame. Swapping instead of overwriting would make a rollback lossless, at twice the copies; it was
not built. Instead, the two likely causes of a rollback, the checkpoint and long pins, come first.

Counts saturate at 15, and only evictions lower them. A pool that holds all of its data would end up
with every count at 15. So when a tenth are saturated, a sweep halves the part above 3, which the
eviction policy ignores. Its gain has not been measured: it needs a long run.

The test of the curve was always close to its limit, and we blamed the estimate. But the estimate was
right: the pool itself missed 16.5% of the first 15,000 reads after a shrink, and reached 12.4% only after
100,000. Every retained page had a high count, so the first misses turned the clock until all were 0, and
then evicted a tenth of the pool at random to fill the probation queue. The drain now subtracts the boundary
count from the retained frames. The same first reads miss 11.8, 12.1 and 11.8% in three runs.

## The curve

A stack-distance method such as SHARDS gives all sizes at once, but for LRU, which is not our policy.
So each size has a miniature copy of the policy with at most 4,096 frames. A unit test holds the copy
within 3 points of the real allocator. Misses are divided by the expected number of sampled reads,
since with Zipf traffic the actual number depends on whether the hottest page is in the sample.

The first version sampled only reads. A run on a real server showed the error: pages that a write had
made resident counted as misses.

Setup: 1 GiB of data, 32 attached processes, 40,000 requests/s, page rank distributed as 1/rank,
768 MiB shrunk to 128 MiB. One run each, on a shared 8-vCPU AMD EPYC VM. Both runs wrote every page
first; the second also had 5% writes in its load.

| Miss ratio, % | Reads sampled: estimate | Measured | Writes too: estimate | Measured |
|---|---|---|---|---|
| 768 MiB | 6.8 | 3.7 | 4.1 | 3.8 |
| 128 MiB, predicted from 768 MiB, against 13 to 18 s after the shrink | 20.4 | 20.1 | 20.1 | 20.1 |
| First 0.5 s after the shrink | | 21.0 | | 20.8 |
| The next 4.5 s | | 20.7 | | 20.7 |

So T8 holds here with 0.7 points. The coordinator used 1.0 to 1.1% of one core in these runs, and
0.27% when idle beside 1,500 workers. It consumes at most 512 samples per step and suspends sampling
while it is behind, so that neither its cost nor the contention on the sample ring grows with the load.

## Cost

The VM has no instruction counters. One process therefore loaded three copies of the library: the normal
one, and two with an empty `sample_access()`. It alternated between them in 600 batches of a few
milliseconds each and took the thread's CPU time. The pool had 1 GiB, which gives the highest sampling
rate, 1/8; the data had 512 MiB, read with Zipf 0.99. Mean nanoseconds per hit, in three runs:

| | With sampling | Without | Without, second copy |
|---|---|---|---|
| Copy | 684.3, 618.4, 589.6 | 691.0, 619.4, 591.4 | 687.8, 619.9, 585.8 |
| Pin | 220.5, 204.8, 204.3 | 222.2, 203.9, 204.7 | 221.6, 204.2, 205.6 |

The difference is -1.0% to +0.5%, and that between the identical copies -0.9% to +0.5%. The coordinator used
1.62 to 1.73% of a core in these runs and 0.21% when idle: 0.19% of 8 cores for the curve, or 0.75% of two.
Contention between many readers for the sample ring was not measured.
