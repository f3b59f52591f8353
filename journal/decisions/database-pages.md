# Benchmark pages that compress and change in part

## Problem

Every page of `pagepool bench` was incompressible, and a rewrite changed every word. Such a load cannot show what compression or deltas gain,
and it never runs a decompressor. The new pages had to stay checkable byte by byte, at 580,000 requests per second,
with [concurrent and killed writers](bench-checker.md).

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Half random bytes, half zeros | LZ4 sees one match, where a real page has 300 to 430, so its CPU time would be far too low |
| Apply an edit to the previous version | A writer does not know that version while another write is in flight or unanswered |
| One region of 200 bytes names the write | A page that is torn anywhere else equals one of its versions, so 14 of 15 torn pages would pass |
| A stamp in every sector, at fixed offsets | Finds every torn page. But all versions then have the same other bytes, so a delta gives the right page on any base, and a standby with the wrong base would pass |
| A 4-byte stamp in every sector, and one row whose position depends on the write | Chosen |

A page is one of 64 templates of rows, XOR a hash of its number, with the stamps and the row XOR a hash of the write id.
It depends on no other version, and holds the whole write id, so the rule for stale reads is that of random pages.
The check counts the 4-byte fields that differ from the template in one vector pass, and then looks at the about 34 that must.

| ns per 8 KiB page in a loop, four runs on a busy host | Fill | Check |
|---|---|---|
| `random` | 87 to 198 | 133 to 180 |
| `database` | 117 to 210 | 150 to 214 |

Within each run, the difference was at most 35 ns, or 2% of one CPU at 580,000 requests per second. The templates take 512 KiB,
and a process that has just woken up finds them in a slower cache than the one template of 8 KiB. With 3 MiB read between two calls, the medians of three runs were
240 to 260 ns for either operation on `random` pages, and 420 to 520 ns for a check and 1,160 to 1,610 ns for a fill of `database` pages. At 500,000 reads and 80,000 writes
per second, that would add a quarter of one CPU at most.

## Against real pages

An `LD_PRELOAD` library sampled one in 256 page writes, with the page's previous contents, of:

- PostgreSQL 15 with a TPC-C-like load on 8 warehouses and 8 MB of buffers, for 60 s (3,000 of the samples);
- PostgreSQL 15 with `pgbench -s 60` and 1 MB of buffers, for 30 s (896);
- SQLite with small transactions on rows of text from Debian's package index, for 30 s (1,639).

Each cell is the mean, and then the 10th, 50th and 90th percentile. Pages have 8 KiB. Times are each page's best of five passes
over all pages, with LZ4 1.9.4, in one process on a busy AMD EPYC.

| | TPC-C | pgbench | SQLite | `database` |
|---|---|---|---|---|
| LZ4, bytes | 5,248; 2,550, 5,865, 7,252 | 2,175; 882, 909, 4,238 | 4,314; 1,787, 4,586, 6,023 | 4,155; 2,672, 4,122, 5,673 |
| LZ4 with the previous version as its dictionary, bytes | 234; 66, 107, 262 | 150; 74, 76, 147 | 175; 55, 79, 99 | 333; 254, 323, 426 |
| Changed bytes | 1,084; 4, 225, 4,250 | 212; 17, 103, 317 | 341; 4, 31, 531 | 195; 128, 196, 264 |
| LZ4 sequences | 301; 113, 140, 737 | 342; 131, 136, 682 | 431; 218, 450, 561 | 322; 251, 318, 417 |
| Encode, µs | 7.6; 5.8, 7.8, 9.2 | 3.9; 2.0, 2.2, 6.7 | 10.9; 5.3, 11.5, 14.5 | 12.2; 10.8, 12.2, 13.6 |
| Decode, µs | 1.5; 0.9, 1.2, 2.8 | 1.3; 0.6, 0.7, 2.4 | 2.3; 1.1, 2.4, 3.0 | 2.5; 2.2, 2.5, 2.9 |
| Encode with the dictionary, µs | 4.0; 3.0, 3.4, 4.6 | 3.3; 2.8, 3.0, 3.4 | 3.7; 2.8, 3.1, 3.4 | 5.2; 4.6, 5.1, 5.8 |

The size is that of SQLite's pages, and **a fifth below TPC-C's,** so disk traffic is higher for such an engine. Deltas are 1.4 to 2.2 times the real means,
and encoding takes 1.1 to 3.1 times as long, so those figures do not flatter the server. What the generated pages lack:

- **The extremes.** Real pages shrink to anything from 43 to 7,758 bytes, and the largest real deltas have 5,000 to 7,700. Only `random` pages reach a server's path for incompressible data.
- **Moved bytes.** PostgreSQL compacts its pages, which is why TPC-C changes 1,084 bytes for a delta of 234. An encoder of changed ranges would look too good on generated pages.
- **Zeros.** The hash of the page number removes them.

Over 300 seeds, pages of 4, 8 and 32 KiB shrank to between 25.7 and 76.2%, with means of 52, 51 and 50%. The mean delta is 241, 333, 532 and 1,191 bytes at 4, 8, 16 and 32 KiB.
The 64 stamps of a 32 KiB page make a rewrite change 290 bytes; detecting every torn sector was worth more than that figure.

## Wrong guesses

- The first templates allowed two matches without a literal between them. They merged, and some pages shrank to 7%.
- With that fixed, the smallest page had 35% instead of the intended 26%: LZ4's greedy search splits matches. The generator's estimates are therefore calibrated, and a unit test holds the range.
- Longer matches (286 sequences) or copies from nearer rows did not bring the encode time down to TPC-C's: it stayed 1.4 to 1.7 times that.
