# Packed batches, and the log in slots

## Problem

At the production load the commit path waits for the disk's bytes: each page is written and read back whole, and the [commit cycle](commit-cycle.md) queues behind them.
Real pages halve under LZ4, and a hot page is often written several times within one batch. The [format](../../spec/store-format.md#log) keeps every LSN and writes fewer bytes.

## Results

One server per variant, with 100 attached processes that write 256 MiB in a closed loop at Zipf 1.1, for 2 s. The figures are the wal_writer's bytes per written page of 8,192,
from `/proc/PID/io`, with headers and commit records. One run each.

| Pages | Format 3 | Packed, `--compression none` | Packed, LZ4 |
|---|---|---|---|
| `database`: written; read back | 8,619; 8,393 | 6,789; 6,547 | 3,801; 3,552 |
| `random` | 8,619; 8,385 | 6,783; 6,542 | 6,720; 6,477 |

So omitted records save a fifth here, and depend on the batch's size. The host had a load average of 70 on 32 CPUs, so these runs say nothing about latency.

The price is the writers' CPU time. On tmpfs, where the disk costs nothing, four RESP connections wrote uniformly to two workers, 32 deep. Three alternating runs on the same busy host:

| Pages | Format 3 | Packed, `none` | Packed, LZ4 |
|---|---|---|---|
| `database`: µs of the workers per page | 6.8, 6.3, 5.9 | 5.6, 6.3, 5.9 | 27.6, 24.1, 29.8 |
| Thousand pages a second | 38, 42, 40 | 42, 36, 43 | 16, 20, 16 |
| `random`: µs | 5.8, 5.2, 6.9 | 6.0, 6.3, 6.1 | 6.7, 6.3, 6.6 |
| Thousand pages a second | 46, 50, 56 | 43, 44, 74 | 39, 53, 79 |

A load that one or two writers limit, on a fast disk, is therefore better off with `--compression none`. We expected 2 to 11 µs per page, and a loop over 64 pages gave 9.
Over 1,280 pages it gave 16, presumably because the branch predictor had learned the 64.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Where a record waits | A second frame of the write, which its other records share. The writer compresses into private memory first, so a plain page takes none | One frame per record doubles the frames of a bulk write. An arena per channel needs its own rules for kills; frames have them |
| When there is no such frame | All plain frames come first. Records get frames only while at most a quarter of the pool is unpublished | Waiting for one could starve the write that would free it |
| LZ4's acceleration | 1: 15.5 µs | 2 and 3 took as long, for 8% and 13% more bytes. 8 took 10.7 µs, but then many pages miss the limit of 7/8 |
| Random pages | Count the distinct values of 128 sampled bytes. Of the pages that look random, try one in up to 65: 0.1 to 0.24 µs | Always trying costs 1.2 to 2.1 µs. Backing off alone skips the compressible pages of a mixed load. The count alone never finds repeated random bytes |
| Pages per grouped batch | 104, so that the header has one block and a parity | 120 fit the block, but leave no parity. Clients order deferred writes themselves, which needs a header of a fixed size |
| The log index | A record's distance from its version's position, its size and its checksum | An address changes when a slot gets another segment |
| A miss | Reads whole blocks, and decompresses behind them. Consecutive pages share a read if their records are within 8 pages of each other, in any order | Decoding in place needs a copy, and a record can span one block more than its page |
| A standby | Stores the primary's records unchanged, and decompresses each once: 0.9 to 2.4 µs | Without that it would confirm bytes that it has not checked, and a failover would start with a cold cache of exactly the pages that are written |

## Superseded pages

A page whose key occurs again later in its batch gets a version, but no record. Nobody can need that record:

- **Recovery, a backup and a standby** apply whole batches, so the later version always follows. A header in which it does not is invalid.
- **A miss** needs an evicted version. The omitted one enters the page table in its turn, but its frame stays held, and is freed when its write completes. By then the later version has replaced it.
- **The checkpointer** learns of pages from the log index, which never has it.
- **A salvage** would have nothing but a stale page in it.

We first meant to skip its publication, as for two pages of one write. That is wrong for deferred writes. Publishing a later page of the batch ends the earlier
deferred versions, so until the superseding page is published, a client could read the version before its own write. Keeping the frame held changes nothing that a reader sees.

The wal_writer decides when it closes the batch, and not when it adds the later write. A kill in between would drop that write from the batch, and keep the omission.

## Slots

- **No interim ring.** With segments, the wal_writer writes to the slot table's segments from the first day. `LogRing` and `SlotFiles` find an LSN's file and offset.
- **One open file description per slot** holds the segment's lock, for as long as any request has it. A stuck write therefore delays only that segment's reuse, and no range of the log is excluded.
- **A successor still needs to know of its predecessor's I/O,** because a sync whose result nobody gets can discard its writes. Segment locks do not say whose they are, so each wal_writer also holds one of 64 locks of its own through every file.
- **A sync covers one file.** Batches in another `store.N` wait for their own.
- **Abandoning waits for no write of a batch.** On the ring, a stuck write stopped all writes until it ended.

## Checks

The simulation's pages have records of every size, about a third of them plain. It checks each written batch, and that no frame leaks. A reader in the tests is written from the format.
Running the older tests with `PAGEPOOL_TEST_FEATURES=packed_log` and `PAGEPOOL_TEST_COMPRESSIBLE_PAGES=1` found one bug: the fillers of a replaced log precede its tag, and the second start refused them.

Each mutant of `store_log.pml` was planted in the code, and fails a test of `tests/fault/test_log_slots.py`. Two other planted bugs escaped 100 s of the simulation. An evictable page without a record
now has a fault test. A wal_writer that ignores its predecessor's I/O on slots has none.

If both copies of a header below the abandoned batches are damaged, the slot cannot be copied, and writes stay stopped.
