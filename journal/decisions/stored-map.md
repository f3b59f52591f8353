# Reading and writing back the stored map

**Problem.** A first miss after a kill must take under 1 s with the map of 8 TB and a journal of 256 MiB. Any leaf can need any journal record, and
write-back must keep the journal at that size. The [format](../../spec/store-format.md) left the structures in memory and the steps open.

## Finding a leaf's entries in the journal

The records stay as they were read, each sorted by key. Microseconds for one leaf, with 256 MiB of random entries in memory, three runs on a busy host:

| Option | 8 TB, 4,370 records | 0.1 TB | 8 TB, 65,536 records of one block |
|---|---|---|---|
| A binary search per record | 1,360 to 2,320 | 1,740 to 2,720 | 16,200 to 18,900 |
| 32 searches in turns, with prefetches | 600 to 620 | 480 to 630 | 9,000 to 10,400 |
| That, after a Bloom filter per record, interleaved by 64 | 18 to 21 | 95 to 109 | 180 to 300 |

The filters take 2 bytes per entry and 65 ms to build, so the loader builds them between its reads, and drops them at its end. A range of 128 leaves needs one search
per record and no filter: 1.7 ms, against 2.6 to 3.0 ms without the turns. Merging all records into one index was not built: it takes a sort of 9.6 million entries, and a
second one after each trim.

## The start

The first design read the journal twice: in the start for the small tables, and in the checkpointer for the pages. That alone is 1 s at 500 MiB/s. Passing it on through `fork` would
have tied 256 MiB to the supervisor. Instead each step of write-back stores all small tables, so the start reads only the extents since the last step. With 100,000 volumes, that adds 31 MiB to each
step. Older records that are damaged in both copies are now found by the checkpointer, and not by the start.

## Write-back

| Question | Choice | Rejected, and why |
|---|---|---|
| Size of a step | A sixteenth of the leaves that the volumes can have | A sixteenth of the stored ones. Random writes to a new volume then leave 22 GiB to one step, at the journal's limit |
| Where it writes | New segments | Appending, which needs the end of each segment after a start, and a rule for late writes. The price is up to 16 more segments of tables |
| Position in the cycle | The part with the lowest `covered_sequence` | A cursor, which a successor would need in shared memory |
| Freeing leaves | By their segment's age | By reachability, which needs the whole directory |
| An I/O error | Bisect the range, repeat it, and count it as damage only if the index is readable | Repeating alone: a disk that fails for a second would turn the whole map into damage, and the next step would store that |

## Measurements

`map_speed DIRECTORY 8000 60000` and `100 24000` run the real committer, loader and write-back on one thread, with a full journal, small pages, and a load average of 50 to 85 on 32 CPUs.
Only the first 60,000 leaves of the 8 TB were stored; a start and a request read no others. Three runs each:

| | 8 TB | 0.1 TB |
|---|---|---|
| The start's reads | 25, 39, 164 ms | 25, 28, 37 ms |
| The checkpointer reads and parses the journal | 140, 145, 196 ms | 145, 199, 833 ms |
| The segment table, into the allocator, all of it free | 140, 301, 304 ms | 3 to 4 ms |
| The first requested leaf | 17, 29, 46 ms | 16 to 21 ms |
| 1,500 leaves requested at once | 148 to 208 ms | 400 to 440 ms |
| The loader, leaves per second | 31,000 to 37,000 | 16,000 to 18,000 |
| Write-back with an empty journal, leaves per second | 24,000 to 27,000 | 33,000 to 38,000 |

Parsing takes 20 ms of that, and the rest is the disk, which read up to 1.8 GiB/s. Other runs of the journal's read took 101 to 759 ms. At 500 MiB/s it would take 0.5 s, and the whole path 0.8 to 0.9 s; that is computed, and the real server was not timed.
If that is too slow, the segment table can be read beside the journal. The loader is bound by the CPU: a third is the searches, and a third the two compare-and-swaps per page. It loads 8 TB in about a minute.

The 1,500 requests first took 560 to 990 ms, because a step built one filter and then served 256 requests without the others. Building more filters while requests wait gave 320 to 400 ms, and pausing the
scan for 10 ms per batch while they wait gave 165 to 230 ms.

**Memory** beside the tables: the journal, plus up to 2 MiB per extent that was read at a start; the requested parts of the directory while leaves load; two segments and 6 MiB during a step.

## Checks

A plain map gets the same random commits, while freed segments are overwritten. `run_map_mutants.py` plants 18 bugs, eight of them mutants of the models. One survived at first: applying a record
to a table that already covers it. That frees a segment which write-back has filled since, and now has a test.
