# Queues under overload

## Problem

Nothing had a queue. A write that found no frames polled every 2 ms, so one `SET` waited 15 s while 700 later
writes passed it. Every completed read resumed all waiting connections, and a new miss took the buffer of a
finished read that nobody had used yet: 1,000 scanning connections read 100 bytes per byte returned.

All figures are from 8 vCPUs and a disk that builds and other tests shared, at a load average of 6 to 55
unless stated otherwise. They compare whole builds, so they include the other changes since 327642e.

## Reads

| Option | Result |
|---|---|
| Queue the clients, and grant them the 32 buffers | Rejected by reasoning. A buffer idles from its grant until its client runs, and a stalled client's buffers must be taken back, which was the fault |
| **Queue the reads, and limit only those in flight** | A queued read has no buffer, and a finished one takes nothing from others |

The first idea was to share every read among the clients that want its page. A scan could then wait for one
foreign read after another, because none enters the pool. A client shares only a read that will be cached, and only once.

A volume read spans up to eight pages that it does not need. With every eighth page cached and another eighth in
the log, 512 pages take 32 reads of the volume file instead of 132.

## Writes

| Option | Result |
|---|---|
| Tickets that the writers advance | Rejected by reasoning, as were the next two. Each writer would have to detect a stopped predecessor |
| One queue, which small writes bypass | They can keep the budget used up, and starve bulk writes |
| One queue by virtual finish time, with a lower limit | A short stall of the log would block event loops that write single pages |
| **A budget and a queue for each of two sizes** | The wal_writer grants them. A write that does not wait makes no further store |

An expired grant stays valid. Revoking it would starve a waiter that needs over 20 ms to get a CPU.

## Measurements

RESP, 4 workers, 2 GiB of data, a 256 MiB pool, three alternating runs of 4 s. A cell is 327642e → the queues.

| | Scans of 16 pages | Reads of 128 | Writes of 128 |
|---|---|---|---|
| Requests/s, 16 clients | 3,337, 3,060, 3,648 → 3,590, 3,323, 3,550 | 572, 592, 775 → 509, 580, 600 | 426, 461, 350 → 342, 400, 469 |
| Requests/s, 300 clients | 3,743, 3,469, 4,034 → 4,508, 4,606, 4,928 | 447, 499, 561 → 703, 657, 679 | 408, 421, 364 → 409, 499, 522 |
| Their slowest over their median | 6.2, 7.3, 6.5 → 2.8, 3.5, 3.3 | 8.3, 7.3, 7.2 → 2.2, 1.9, 2.0 | 7.3, 9.5, 11.4 → 2.3, 2.2, 1.6 |
| Slowest single read beside them, ms | 268, 264, 260 → 168, 197, 128 | 344, 361, 470 → 285, 201, 176 | 1,443, 1,476, 1,342 → 428, 470, 277 |
| Median single read, ms | 43, 39, 35 → 62, 57, 59 | 40, 26, 26 → 56, 47, 51 | 69, 38, 49 → 76, 7, 10 |
| Requests/s of 9,000 or 1,400 offered, at a quieter time | 4,883, 5,802, 4,773 → 7,539, 6,842, 6,757 | 701, 738, 664 → 1,047, 1,023, 827 | |

The median single read beside bulk reads is slower, since a miss can no longer pass the queue. Reads of 128 pages
by 16 clients were slower in all three runs, by 2 to 23%; the cause was not traced.

In one run at twice the peak's rate, RESP scans kept 99% of the peak and library writes 108%. In one run under 200
bulk writers, a shrink from 1 GiB took 795 ms, against 834. Hits showed no difference within a spread of about 30%.

## Between processes

The kernel orders the reads of different processes, and not by arrival. With 200 attached processes that read 128
pages each, we varied the prefetches of a process at a busy device (load average 80 to 160):

| Prefetches | Requests/s | Slowest over median | Single reads' p99, ms |
|---|---|---|---|
| 8 (kept) | 849, 863 | 100, 82 | 1,242; 1,845 |
| 2 | 817 | 28 | 1,678 |
| 1 | 789, 738 | 14, 13 | 2,114; 638 |

This is unsolved. A limit of 1 cannot depend on the shared count of reads alone, which includes the unreaped
reads of idle and stopped handles: ten of those would slow every scan. It could also require a slow read in the process itself.
