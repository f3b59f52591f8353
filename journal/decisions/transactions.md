# Transactions

## Problem

`MULTI` was an unknown command, so the writes behind it ran one by one while the client got an error.
redis-py's default pipeline sends it, usually around a mix of `GET` and `SET`. Redis runs such a block
in isolation. Here no process may hold a lock, and the worker can die at any instruction.

## Decisions

Options without numbers were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| The queue | The commands stay in the input buffer; the state counts their bytes | A copy needs its own memory and commit protocol |
| Reads | Read first, and make the versions conditions of the one write. `WATCH` adds conditions of the same kind | Refusing reads breaks most default pipelines. Reading the old versions from the log afterwards can fail when the write has already taken effect |
| The pages that were read | A third shared buffer. A retry copies only the changed pages | The output buffer: `PAGE.SET` replies of unknown length lie between the pages, and moving them is not safe against a kill. Private memory: a successor cannot read a replaced page |
| A transaction without writes | Passes over the versions until one changes nothing, and all are below `published_lsn` | Two passes alone returned half of an `MSET` while the wal_writer was stopped in its publication |
| An error in one command | Fails the whole transaction | Redis runs the others, so a client raises an error although writes took effect |
| Plain reads | May see a batch appear page by page, as for `MSET` | Waiting for `published_lsn` makes hits on hot pages wait whenever the wal_writer is preempted |

## Version 0 recurs

`EXEC` committed although a watched page had been written: the page was unwritten at the `WATCH`, and a
truncation and an extension made it unwritten again. Every other version is an LSN, and volume ids are never
reused, so a deleted and recreated volume was already detected. A transaction's own reads had the same gap.

| Option | Result |
|---|---|
| Give the pages of an extension the LSN of its record | Breaks the documented version 0, and `IFVERSION 0` as "create if absent" |
| Fail on any truncation, as on any rename | SQLite truncates its journal at every commit, so such a watch would rarely hold |
| A condition records its volume's truncation count; the volume keeps the last eight sizes (chosen) | Exact for up to seven truncations of that volume, and only conservative beyond |

`IFVERSION 0` and the library's conditional write are unchanged. They compare one value, and version 0 always
means a page of zeros, so the write depends on exactly what the page holds. Only a watch lets a client read
the page between its two comparisons.

## Starvation

A page that always has a write in flight fails every attempt. The first two tests of that passed
without any remedy: with few writers all batches complete together, which leaves a gap. Twenty
pipelined writers left none, and `EXEC` failed after 5 s.

After a second conflict the wal_writer now holds other writes to those pages until the next attempt, or
for 20 ms after the holder has its result. Three alternating runs of 6 s with redis-py, in which each
transaction reads and writes the same page, on 8 shared cores with a load average of 26:

| Load | Reservation | Transactions | Median, ms | Slowest, ms | All writes/s |
|---|---|---|---|---|---|
| 16 such clients | No | 1,521 to 2,060 | 20 to 24 | 1,164 to 2,354 | 245 to 331 |
| | Yes | 1,475 to 1,767 | 60 to 64 | 88 to 156 | 236 to 282 |
| One, and 64 × 8 plain writes to the page | No | 122 to 145 | 25 to 36 | 233 to 280 | 48,000 to 56,800 |
| | Yes | 314 to 448 | 13 to 19 | 68 to 96 | 39,900 to 50,600 |

The change of a watched page starts no reservation, because no further attempt follows.

## Known costs

- Transactions that conflict commit one per log sync, as do consecutive ones on one connection.
- An attempt copies up to 1,024 pages in each direction in one step.
