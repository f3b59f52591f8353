# Refilling the pool

**Problem.** The frames of a grow filled one miss at a time, although the disk was idle. The warm-up after a start read single pages, and saturated a limited disk.

## Decision

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the evicted keys stay | In their page table entries: 16 values of the eviction stamp hold the usage count | A list, which takes memory when the pool has just given some up, and is lost with its process. The saved list can be 33 minutes old |
| Order | Ranges of up to 16 pages, by hits per cost of their read | Strictly hottest first, which leaves few neighbors to merge |
| Admission after a grow | On probation, so that pages which are no longer hot leave first | Protected, with the old count. One run took 62 s with a moved hot set; the others did not resolve a difference |
| Pace | A rate that falls by 30% after two delayed intervals of three, and returns within 3.6 s | Only the delay budget's depth (not measured alone). A throttled disk serves any depth at once, and then stops everybody |

The rate is at least 70% of the clients' own misses, so that delays which the refill does not cause cannot stop it.

## Measurements

`benchmarks/warm_up.py`: 512 MiB of data, Zipf 0.99 at 3,000 reads a second, a pool of 64 and 256 MiB, and a disk limited to 3,000 reads and 125 MiB a second.
Seconds until 90% of the lost hit ratio is back. The load average was 45 to 155 on 32 CPUs, and other programs shared the disk.

| | Grow | Grow, other hot pages | Cold start |
|---|---|---|---|
| 0.5.0 | 45 to 54 | 43 to 51 | 5 to 12 |
| The rate alone | 7, 10, 20, 22, 24, 32 | 44 to 62 | 4 to 18 |
| With the floor, and a depth of at least 1 | 6, 8, 25 | 48, 64, 91 | 3, 8, 9 |

Then three alternating runs of 6be2926 on an idle 32-vCPU VM, with the three scenarios side by side in their own cgroups:

| | Grow | Grow, other hot pages | Cold start |
|---|---|---|---|
| Seconds, 0.5.0 | 53, 51, 45 | 49, 45, 48 | 8, 8, 8 |
| Seconds, now | 8, 5, 7 | 62, 52, 55 | 4, 3, 4 |
| Clients' p99 meanwhile in ms, 0.5.0 | 0.8, 1.1, 1.3 | 0.8, 1.1, 1.4 | 2,236, 2,083, 1,917 |
| Now | 48, 32, 33 | 29, 2.2, 1.8 | 93, 45, 40 |

The target is a third of 0.5.0's time, with the clients' p99 within twice its value. **A grow meets the time and misses the p99,** presumably because the rate finds the disk's limit by exceeding it.
With other hot pages, the hit ratio returns 15 to 27% later than without a refill.
In the model of a throttled disk in `refill_test.cc`, the refill takes over 55% of the capacity and stalls it for under 4% of the time.

A cold start misses the target. The clients' own misses fill this disk at first, and the hottest pages, which restore most of the ratio, are scattered.

**Not done.** With segments, only consecutive pages whose records are near each other share a read; the plan should order by location there. The saved list omits what a shrink has evicted.
