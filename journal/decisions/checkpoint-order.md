# The order of a checkpoint's reads and writes

## Problem

With uniform writes (T12: 4 GiB of data, a 2 GiB log and a 1 GiB pool), the log stays full and the
checkpointer sets the rate. More than half of the CPUs were idle. Per client write, the disk did 0.42 random
reads of evicted pages from the log and 0.64 random writes; `O_DSYNC` does one write.

## Roofline

One io_uring thread on the same virtio disk, with 8 vCPUs:

| Access | Depth | µs per operation |
|---|---|---|
| Scattered writes of 8; 16; 32; 128 KiB | 32 | 12.4; 12.9; 14.0; 16.4 |
| Scattered writes of 8 KiB | 128 | 8.3 |
| Random reads of 8 KiB | 24 | 10.3 |
| Sequential reads of 128 KiB | 16 | 19.4, or 1.2 per page |
| Durable sequential writes of 1 MiB | 4 | 169, or 1.3 per page |

Operations cost time, and bytes almost none. One log write, one sequential read and 0.64 scattered writes take
7.8 to 10.4 µs, depending on the depth, which allows 96,000 to 128,000 writes per second. In the same minutes
pagepool reached 66,000 and `O_DSYNC` 45,000. The VM's speed changed by a third within the hour, so only the rows of a series are comparable.

## Attempts

| Variant | 1,000 writes/s |
|---|---|
| Before | 58 |
| Evicted pages in LSN order, read sequentially | 58 |
| Depth 64 instead of 32 | 54 |
| Both | 63 |
| *Second series:* before | 58, 52 |
| Submit after every 8 writes, from huge pages | 62, 60 |
| *Third series,* all with that: LSN order, depth 32 | 64, 62 |
| Page order, depth 64 | 56, 61 |
| LSN order, depth 64 | 73, 71 |
| *Fourth series:* `O_DSYNC` | 35, 33, 34, 36 |
| Before | 46, 44, 40, 42 |
| **LSN order, neighbors, depth 48 (chosen)** | 62, 65, 60, 60 |
| Without the neighbors | 53, 59, 55, 53 |
| Without LSN order | 49, 52, 58, 50 |

The write p99.9 fell from 43 to 54 ms to 13 to 24 ms. A last series gave 64, 60 and 59 against 46, 48 and 45 before and
38, 36 and 37 for `O_DSYNC`. That is 1.6 to 2.0 times `O_DSYNC` over both series, so the goal of 2 is missed. Zipf writes
ran at 132, 115 and 108 against 116, 113 and 102.

Removing five sixths of the reads at first gained nothing. The checkpointer copied a whole queue of pages while the
disk was idle, and then waited for the disk. Also, GCC 12 compiled `std::ranges::copy` of the image to a slow loop, which took a fifth of its time.

*Neighbors:* a write also takes up to two cached dirty pages on each side that later rounds would write by themselves.
A private bitmap lets those rounds skip them. Two such writes of one page could reach the disk in the wrong order, so a
round writes no page twice. The simulation finds the removal of that check at seed 30, and a bitmap that is never cleared at seed 2.

Depth 48 is the most that fits a device queue of 128 beside the log, the read-ahead and the 64 reads that processes submit directly.
With a full queue, a stalled device would block workers. Depths of 112 and 128 were no faster than 64.

## Costs

LSN order reads superseded and cached images too: 2.4 times the bytes here. It is used only if at least a quarter of the
round's log is needed. A neighbor is written in vain if it is replaced before it is due. Both assume that an operation
costs as much as four more pages; they were not measured on a disk that is limited by bandwidth.

With 20,000 Zipf reads and 20,000 uniform writes per second, the read p50 was 0.34 to 0.46 ms before and 0.39 to 0.45 ms after, and
the p99.9 16 to 36 and 12 to 37 ms.

## What limits it

At depth 64 and without neighbors, a round took about 400 ms: 140 for the pages in page order, 240 for those in LSN order, and 25 for sorting,
checksum blocks and syncs. The checkpointer was on a CPU for half of that, most of it in `io_uring_enter`, and otherwise waited for
the disk, whose one queue it shares with the log. Half of the CPUs stay idle.

| Not built | Why |
|---|---|
| Sweeping all dirty pages in page order | By calculation it merges more writes, but needs as many more random reads |
| Filling gaps with clean pages | A torn write could damage a page that the log does not hold |
| Pausing for the log or for misses | The depth is already low until the checkpointer falls behind, and then it is what the writers wait for |
