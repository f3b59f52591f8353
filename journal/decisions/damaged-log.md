# A failing log disk, and what a checkpoint promises

## A sync that fails beside one that succeeds

Up to 16 batches were in flight, each as one write with `RWF_DSYNC`. We knew that a failed sync may discard any unsynced
write, and rewrote every unpublished batch after a failure. But B's sync can fail and discard A, A's own sync can then
succeed with nothing to flush, and A's completion can be reaped first. The simulation never produced that order, because
its sync and its completion were one event. With two, the old code failed one of the first 1,500 seeds with a corrupt page.

| Option | Cost | |
|---|---|---|
| Acknowledge A once every write that overlapped it has ended | Most of another write's latency under load. A stuck write blocks earlier batches | Rejected by reasoning |
| Read back each batch that overlapped another | The log's whole bandwidth again, in reads | Kept for the rare overlap |
| Many writes, but one sync in flight | One more wake-up of the wal_writer for a batch that is not alone | Kept |

A batch that is alone is still one durable write. We expected no cost, because the block layer has one flush in flight
anyway. That was wrong: on 32 vCPUs the median write at 40,000 a second takes 0.88 ms instead of 0.66, and 300 closed-loop
writers reach 142,000 a second instead of 192,000. Reading back is no better. Whole builds on one 8-vCPU VM, 64 RESP
connections with 14% writes, three alternating runs:

| Build | 1,000 requests/s | Write p50, ms |
|---|---|---|
| 327642e | 157, 163, 172 | 1.00, 0.98, 0.93 |
| One sync in flight | 175, 180, 154 | 0.93, 1.08, 1.34 |
| Every write syncs, and overlaps are read back | 148, 160, 162 | 1.64, 1.51, 1.44 |

On three other VMs, one pair each, the kept build had 87, 88 and 97% of 327642e's throughput.

The same order exists in the manifest, where the coordinator and the checkpointer sync one file. Its records are now read back.

A read-back has one gap, which needs three faults: a write is stuck, its repetition is discarded by a failed sync whose
result is also stuck, and the first write then lands between the next sync and its read-back. The batch is acknowledged
and stays unsynced until the next sync, which an idle log issues after 20 ms.

## An unreadable sector

A round failed on the first unreadable image, so the tail never moved, the log filled, and the write that would have
repaired the page failed like all others.

Treating `EIO` like a checksum mismatch is one line, but a ten-second outage of the log's disk would then destroy every
evicted dirty page. So an image is given up only when two thirds of the log are in use, and only after 32 failed reads
that were each followed by a successful read of another block. We first planned five. The simulation fails up to 20% of
all requests at random, which would have given up one healthy image in 10,000.

## A page that is always being rewritten

A round skips an image that a later one has superseded. `POOL.CHECKPOINT` only waited for the tail, so a hot page's volume
file could lack every version of it.

The log index erased the key of a superseded image; it now keeps it and sets a bit. While a request is pending, a round
writes the newest version of each such page. Taking the goal from the requester was our first design and is wrong: between
its load of the published LSN and its store, a round can skip a page for a version beyond that LSN. The checkpointer
therefore chooses the goal when it notices the request, and includes a batch that is half published.
