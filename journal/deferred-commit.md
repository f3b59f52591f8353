# Deferred commit

A page latch that is held across a sync limits a hot page to one change per sync.

## Where uncommitted versions live

The first design installed them in the page table. Reading the checkpointer showed the cost: rounds, the sweep, checksum
snapshots and backups all take the table's newest version as the truth, and a failed log would need a rollback. It was not built.

A side index has them instead: hash chains through a ring that is indexed by LSN. One watermark removes a page from
every chain, so a kill leaves nothing to repair. Other readers wait for the commit, and then read the page table.

## Measurements

`benchmarks/run T20` at 677ed5f on an 8-vCPU VM, three alternating runs of 10 s, in commits per second:

| Backends | Deferred | Durable | Shared memory with a redo log |
|---|---|---|---|
| 1 | 2,996 (2,597–3,011) | 2,884 (2,580–2,989) | 6,433 (6,227–6,862) |
| 64 | 9,558 (7,784–9,766) | 2,474 (2,393–2,557) | 104,366 (96,045–105,523) |

Deferring gains 3.9x, but reaches only 0.09x of the comparison, where the goal is 1x. There is no profile yet. The two suspects:

- All branches share one page, whose latch is held for a round trip to the wal_writer. That thread also copies and submits batches.
- A commit logs four whole pages, where the comparison logs 128 bytes. At its rate that would be 3.4 GB/s, so parity needs smaller log records.

## What failed

- Each start skips the versions that a lost write may have shown. A fixed 16 MiB took half of a 33 MiB log, and a restore could no
  longer roll forward across two restarts. The window is now at most 1/32 of the log. It follows the new log's size, which is wrong if that was just lowered.
- Read-ahead first began at the second consecutive miss, and fetched pages that nobody scanned. It now takes three.
