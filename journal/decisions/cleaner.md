# The store's commits and its cleaner

**Problem.** The [format](../../spec/store-format.md) says what a commit and the cleaner must do. It leaves open where their state lives, how records are divided among segments, and how
fast they run. At 80,000 writes a second the log fills 40 segments a second, and the cleaner moves about as many.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| A successor's state | It reads the tables and the journal from the root in shared memory, as a start does, and repeats steps 5 and 6 | Free lists and live counts in shared memory: each change would have to survive a kill. The price is a read of the journal, up to 256 MiB, per successor |
| Streams | A *pass* sorts the live records of its victims by version, and cuts them into up to three full segments | Three open segments with age thresholds. A slow stream holds its victims and its buffer for an unbounded time |
| Buffers | Whole outputs in chunks of 1 MiB: at most six, and three sixteenths of the pool | One buffer per output. A stuck write would hold all of it |
| A victim with an unreadable record | The pass is abandoned, and the victim waits for twice as long each time, or until that page is rewritten | Moving its other records. That takes a segment and frees none, so three such victims empty the cleaner's reserve |
| Zeros before a slot's first use | Only while the log has half of its lead | Always: a bulk load would wait for them. They still add up to one byte per client byte until the store has been filled once |
| Roots | Asynchronous writes | A blocking write in a thread, which was the first version. On FUSE a stuck one holds the inode's lock, so no other pair could be written |
| Stuck transfers | Repeated elsewhere after 1 s; the timeout doubles while they recur | A fixed timeout: a slow disk would never finish a pass |
| Free segments | Writers slow down over the last 12 slots, and the cleaner starts 14 above that; fewer in a small store | More. Each free segment is missing as garbage: at production scale 1% of the store costs about 0.08 bytes per client byte |

Sealing waits up to 100 ms for four slots, because each commit flushes the disk four times. The cleaner's share of the [delay budget](delay-budget.md) rises from nothing to all of it as the headroom falls towards the writers' limit.

## The victim's score

A simulation of the passes, with 2,783 segments of live pages in 3,691, gave these bytes written per client byte. It has no headers and no map.

| Score | Uniform | Zipf 0.99 |
|---|---|---|
| (garbage ÷ live)² × time since the segment was written | **2.24** | **1.79** |
| The same, with the age of its highest version, as first specified | 2.29 | 1.79 |
| The first, without sorting by version, or with one output per pass | 2.24 | 1.85 |
| Exponent 1; exponent 3 | 2.24 | 1.83; 1.84 |
| Garbage alone | 2.24 | 2.42 |

So the streams gain only 3%, and the age much more. The log's headers and commit records come on top, so the limits of 2.35 and 1.8 are in doubt for random pages.

## Measurements

`pagepool bench`, writes in a closed loop, on a machine with a load average of 60 to 160 on 32 CPUs. The bytes are `disk_written_bytes` over the clients', in intervals of 10 s with the cleaner running. They do not depend on that load
except through the size of the batches. The rates do, and show only that nothing stalls. No run had a wrong answer.

| Load | Data + log + spare, GiB | Disk | Bytes per client byte | The cleaner's part | Simulated at that size |
|---|---|---|---|---|---|
| Random pages, uniform, writes of 64 pages | 6 + 0.55 + 1.5 | tmpfs | 2.67 to 2.72 | 1.61 to 1.65 | 2.59 |
| Random pages, uniform, single pages, with the age of the highest version | The same | tmpfs | 3.10 to 3.16 | 1.91 to 1.97 | 2.67 |
| Random pages, Zipf 0.99 | The same | tmpfs | 1.94 to 2.15 | 0.97 to 1.09 | 2.05 |
| Database pages, Zipf 0.99 | The same | tmpfs | 1.20 to 1.38 | 0.22 to 0.30 | |
| The same | 2 + 0.19 + 0.68 | Virtual | 0.76 to 0.79 | 0.18 to 0.26 | |

The second row is further from its simulation than its headers explain; I did not find the rest. On tmpfs the log of database pages takes 1.05 instead of 0.55, presumably because batches are only a few pages there.
A small store loses more to its idle segments: about 30 of 512, against 70 of 3,761 at production scale.

Alternating with format 3, with uniform writes, 3 + 0.27 + 1 GiB on the shared virtual disk, for 32 s after the load of the data:

| | Format 3 | Segments |
|---|---|---|
| Writes a second | 16,704; 9,328; 5,959 | 7,071; 13,754; 9,553 |
| Slowest request, ms | 452; 1,481; 1,233 | 619; 554; 877 |
| Bytes per client byte in the last interval | 2.99; 3.89; 3.08 | 2.97; 2.56; 2.90 |

That resolves no difference in speed. The checkpointer took 7 to 8 µs of CPU time per client write at 2.5 bytes per byte, a quarter of it for checksums and the comparison of the read-back. That would be 0.6 CPUs at 80,000 writes a second.
Its private memory was at most 149 MiB. The highest rates with the cleaner running were 67,000 Zipf and 43,000 uniform writes a second, on tmpfs. **80,000 has not been shown.**

### Reads

At production scale the cleaner's reads filled the disk and delayed the log. It merged gaps of up to 64 KiB, which is nearly every gap of a victim with compressed records. With 16 KiB, and 4 MiB instead of 8 in flight, the checkpointer read
0.57 to 0.73 bytes per client byte instead of 0.73 to 0.86, read-back included, in the last load of the first table. Both ran at the same time, once, at the same rate. Their effect on the log's latency is not measured.
A disk that charges by the operation may need the larger gap; the next step is to derive it from the disk's measured costs.

## Where the first version was wrong

| Found by | Mistake | Now |
|---|---|---|
| The simulation | A summary's footer had the tail of its commit, so a successor wrote other bytes beside its predecessor's write | It has the slot's end |
| The simulation | A replacement had the floor of a control slot, while empty slots held all segments above it. Writes stayed stopped | It has the cleaner's floor, since it frees as many as it takes |
| The simulation, in one seed of 3,000 | A replacement took a segment of `wal_segments` that a commit in progress was assigning, so two slots shared it and acknowledged writes were lost | The segments of that commit count as taken |
| A bad sector | The lowest free segment was taken again after each failure, which stopped all writes | A failed segment is allocated last, until the checkpointer is replaced |
| Reading | A replacement read the unwritten blocks between batches, and wrote into `wal_segments` before it raised the generation | Both are fixed. An unreadable block inside an acknowledged batch of that slot still keeps the log stopped |

The simulation finds 13 of 14 planted bugs of these rules within 204 seeds. It missed a root without a read-back in 1,000, because one copy hides the loss of the other; a fault test drops both.
Sealing writes no entries of the tables of terms and of the group, which the commit record has.
