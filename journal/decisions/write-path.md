# The write path

All runs are `pagepool bench` on 8-vCPU AMD EPYC VMs, three alternating runs per variant. The VMs
differed far more than the variants did: the same open loop had a read p99.9 of 0.6 ms on one and
50 ms on another, whose host took CPU time from it. So only rows of one table are comparable.

## Roofline of one durable write

| Resource | Minimum | Limit |
| --- | --- | --- |
| Disk | 8 KiB, plus a 4 KiB header and one flush per batch | About 400,000 pages/s in 1 MiB batches |
| Writer | One copy into a frame and one CRC32C | About 2 µs, on its own CPU |
| wal_writer | One copy, and about five cache misses | About 2 µs, so 500,000 pages/s |
| Wake-up of a sleeping writer | One system call and one interrupt | Measured: 10 µs, so 100,000 writers/s per thread |
| Checkpoint | One random write per page that is not rewritten in time | 30,000 to 90,000 per second |

## Who limits 300 blocking writers

`--closed-loop --transport library --clients 300 --read-rate 0`. We expected the wal_writer to lack CPU
time among its clients, and tried its scheduling first. Half of the CPUs were idle, and nothing helped:

| Variant | 1,000 writes/s |
| --- | --- |
| Unchanged | 49, 74, 89 |
| Its own autogroup | 55, 66, 69 |
| Nice -15 | 67, 71, 75 |
| `SCHED_FIFO` | 56, 65, 72 |
| 2 batches in flight instead of 4 | 54, 66, 67 |

The profile showed why: `futex_wake` took 68% of its time, the copy 7% and pinning the buffer 5%.

| Variant | 1,000 writes/s |
| --- | --- |
| It wakes the writers itself | 58, 70, 80 |
| One thread wakes them | 88, 90, 101 |
| Up to four threads | 98, 100, 101 |
| Four threads, and batch buffers in huge pages | 116, 118, 122 |

The threads cost nothing on a quiet VM at 16,000 writes/s (write p50 0.34 ms either way). With four
workers and deep pipelines they seemed to lose (380 to 423 against 383 to 485 thousand requests/s),
because most of those workers were awake anyway. Only sleeping processes are now passed to a thread.
On a VM that was short of CPU, read p99.9 was 39 to 59 ms with them and 30 to 46 ms without.

Letting woken writers wake the others would need no threads, but one stopped writer would then delay
the rest.

## Private copy or frames

The commit "Write the log from the frames, for a measurement" has the vectored write.

| Source | 300 writers, 1,000 writes/s | wal_writer, µs per write | RESP 64 x 16, 1,000 requests/s |
| --- | --- | --- | --- |
| A private copy (kept) | 97, 101, 116 | 11.1 to 12.6 | 373, 464, 510 |
| The frames | 100, 109, 114 | 10.7 to 12.0 | 396, 435, 492 |

The difference is within the noise, and a write from the frames that is stuck for 30 s would have to hold
them against a shrink.

## Batches in flight

| Depth | RESP 64 x 1, 1,000 requests/s | RESP 64 x 16 | Open loop, write p50 in ms |
| --- | --- | --- | --- |
| 1 | 188, 208, 210 | 358, 388, 412 | |
| 2 | 196, 208, 213 | 387, 395, 396 | 0.37, 0.37, 0.38 |
| 4 (kept) | 189, 200, 219 | 406, 462, 469 | 0.32, 0.34, 0.34 |

The commit "Defer a small batch while another is in flight" starts a further batch only with the pages
of 0.5 ms, and spares the writers their wake-ups until then. It halves the syncs and helps the tail of a
busy server, but costs a few synchronous writers too much:

| Load | 1,000 requests/s: at once (kept) | Deferred | p99.9 of writes, ms: at once | Deferred |
| --- | --- | --- | --- | --- |
| 4 library writers | 10.3, 10.4, 10.4 | 7.2, 7.8, 8.6 | 1.2 to 1.6 | 1.0 to 2.5 |
| 16 library writers | 26, 30, 30 | 24, 25, 25 | 2.5 to 2.9 | 2.9 to 3.3 |
| RESP 64 x 1 | 206, 219, 227 | 191, 218, 228 | 7.5 to 7.6 | 5.2 to 6.2 |
| RESP 1,500 x 1 | 190, 192, 198 | 193, 211, 217 | | |

[The order of a checkpoint](checkpoint-order.md) covers uniform writes.

## Without effect

- `IORING_SETUP_COOP_TASKRUN`: p50 and p99 within 3%.
- An autogroup or nice -15 for the wal_writer in the open loop. On the starved VM they cut the write
  p50 from 4.1 to 7.1 ms to 2.0 to 4.1 ms, but left p99.9 at 46 to 71 ms. On the quiet one the autogroup
  changed nothing, and `SCHED_FIFO` raised the read p99.9 from 0.62 to 0.79 ms.

## A backlog that fed itself

With 1,500 workers the server did not recover from a short backlog. Each connection freed its grown
buffer half a second later, and a hole punch visits all 1,500 mappings of the segment. A busy
connection now keeps its buffer for 15 s. Each blocked request also parsed the next 64 again to
prefetch them; the worker now remembers how far it got.

## Drain modes on a slow disk

125 MiB/s and 3,000 operations per second; a shrink from 1,216 to 192 MiB with 30.4% dirty, under
1,000 reads and 500 writes per second:

| Mode | Until the memory was returned | Write p50 |
| --- | --- | --- |
| `log` | 0.12, 0.14, 0.15 s | 1.8 ms |
| `checkpoint` | 14.6, 14.6, 14.7 s | 29 ms |
