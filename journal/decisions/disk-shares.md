# Shares of a saturated disk

## Problem

All misses waited in one queue, and all writes in another. On a disk limited to 3,000 reads a second, 100 random readers of one volume raised
the p99 of a light client on another from under 1 ms to over 3 s.

## Decision

A *flow* is one class of requests on one volume. While the disk is saturated, each flow has a clock in shared memory, which a request advances by its cost over the
flow's rate. The request then waits for that time, before it enters the [queue](disk-queue.md) or a batch. A flow below its share never waits. Nothing is released
and nobody is woken, so a dead or stopped client costs only its own flow the time that it had reserved. Reads and writes have separate instances of the same code.

| Option | Why not |
|---|---|
| Round-robin among the volumes' tickets (not built) | It orders only what has not reached the disk. A limit of a cgroup serves the reads of 100 ms in a burst, and then stops all, whatever the depth. Only a rate below the limit avoids that |
| Pacing whenever the disk is saturated | With one flow it helps nobody, and costs a tenth |
| A fixed rate as an option | Users do not know it, and it depends on the requests' sizes |

## Finding the capacity

`DiskCapacity` takes the rate of 300 ms in which requests queued, and permits 87% of it. The rate rises to 100% within 1 s, and then faster. Each time that the disk saturates at the same
rate, that takes three times as long, up to 9 s. Most rules came from a failure, first in the models of `disk_shares_test.cc` and then on a real cgroup:

| Failure | Rule |
|---|---|
| A stall of 1 s set a limit that kept a backlog of 0.8 s afterwards | A rate far below the recent peak is no capacity |
| Then a newly limited disk got no shares for 25 s | Unless the delay has lasted 2 s |
| The queue drained too slowly, and passed for the disk's own latency | Flows over their share pause for twice the mean delay |
| A short excess measured 3,700 reads a second on a disk of 3,000, because the limit had saved credit | It raises the estimate by at most 3% |
| A latency of 8 ms that no queue caused lowered the limit again and again, to a backlog of 0.5 s | If the disk keeps up and the delay neither rises nor falls, that is its base, and the limit ends |
| A server that started on a saturated disk took the delay for its base | The base starts at 0 |
| Each write of a pipeline waited for a round of its flow, so 32 took 6 s instead of 0.2; a transaction's [reservation](transactions.md) expired while its retry waited | A channel reserves for all its writes at once, and the holder does not wait |

A longest period of 27 s gave a p99 of 8 to 16 ms in the model of a cgroup, against 12 to 14 ms in the worse seeds with 9 s. We did not keep it, because a disk that recovers stays limited for that long.

**The cost.** A delay that is no queue still limits the busiest flows for a moment. In a model whose latency jumps between 0.2 and 8 ms at random, the longest backlog of a minute was under 0.3 s for four seeds of five, and 0.32 s for one.

## Results

`benchmarks/run T33` through the library. The light client's p99 is that of its median second; alone it is 0.3 ms for reads and 1.4 ms for writes.
Its slowest requests, of 0.2 to 2.3 s, come before the capacity is known. † marks a shared host with a load average of 20 to 100.

| Neighbor | Read p99, ms | Write p99, ms | 1,000 pages/s in all | 0.5.0: read p99, write p99, pages |
|---|---|---|---|---|
| 100 random readers | 6.0 | 13 | 2.87 | 3,288; 3,221; 2.94† |
| Four scans, two runs | 0.4; 0.4 | 1.7; 1.9 | 14.9; 15.0 | 478; 524; 15.8 |
| Four writers of 128 pages, two runs | 90; 61 | 164; 92 | 10.2; 9.4 | 82; 127; 11.3 |
| Four writers of 1,024 pages†, three runs | 197 to 654 | 310 to 688 | 9.9 to 10.9 | 5,704; 5,906; 11.8† |

The first runs precede the last changes to the writes' controller. **Bulk writers miss the goal,** and with 128 pages the shares gain little for a sixth of their throughput. Checkpoints take the same bandwidth in bursts that no share covers, and a write of 8 MiB is
most of a sample, so the capacity is known only to about 15%. Such a write also occupies this disk for 64 ms. The next attempt should use the segments, which write a bulk load once.

**Small background writes do not give way reliably.** With 16 normal and 16 background writers of single pages at 4 MiB/s, their ratio was 1.0 to 2.0 in six runs of eight. Presumably a lower rate only makes the batches smaller,
whose headers and commit records then fill the disk, so the delay stays and passes for the disk's own. The test first failed for that reason, and we wrongly let it accept any window within 30 s. It has its fixed window again,
as an expected failure. The batch itself should leave out background writes while the log is slow.
