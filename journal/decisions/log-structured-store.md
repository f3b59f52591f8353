# The log-structured store's format

**Problem.** Format 3 writes a page to the log, to a sorted run and, with its clean neighbours, to a flat file: up to six times its bytes. A start reads
16 bytes per page before it answers, which took 15 s at 2 TB. The plan is to keep the log's filled slots as the store, with one cleaner. That cleaner moves the only copy
of cold pages, so the [format](../../spec/store-format.md) and its models came before the code. Nothing here was measured on a disk; the sizes are computed.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Segment size | 2,048 pages and 256 KiB | 16 MiB for all page sizes cannot hold 1,024 pages of 16 KiB with a header. Exactly 2,048 pages hold only one largest batch, so a bulk load would leave every segment half empty |
| Commit point | A root in the manifest, after every journal record | The journal's own end. A damaged last record looks torn, and by then its victims may be reused. The price is two more syncs per commit, a few times a second |
| Place of map, journal and tables | In segments, out of place | Files of their own, with two cells per leaf and a ring. Each needs its own rule against late writes, and a stuck write blocks it |
| Writes in flight | A file lock per segment | A list in shared memory that a successor quarantines. It needs the lock anyway, and the lock alone says the same |
| A stuck root write | Four pairs of blocks; the highest sequence number counts | One pair: a stuck write would stop all commits |
| Source of a written leaf | The stored leaf and the journal | The page table. It has no version or checksum of the sealed page once a newer one is in the log, and it races the wal_writer. The price is one read of the map per cycle |
| Which leaves are written | All, once per cycle | Only dirty ones. Then leaf segments need a cleaner, and their space has no simple bound. The format allows it; it would help a bulk load into a large store |
| What is live | What the stored map names | What the page table names. The stored map would then name freed segments, and a lost log would turn old pages into damaged ones |
| Live counts | Hints, stored 16 times per cycle and recounted after a start | Exact ones in the journal. Sealing would need every old location and so every leaf, and deleting 2 TB would read 5.5 GiB first. A segment is freed on the evidence of its summary and the leaves, never of a count |
| Catalog, terms, members | Tables under the same root | Their own files. Each has another commit point and its own check for older copies |
| Abandoned batches | The slot gets another segment and tag | Erasing them, which a stuck write undoes |
| Directory | Parts that load lazily, under an index of 0.1 MiB at 8 TB | One array: 44 MiB at 8 TB for each start and each step |
| Leaf | 12 KiB for 512 pages | 32-byte records take a third more. 16 bytes leave 45 bits for address and size |
| Old log and runs in the upgrade | Imported files | Copying them takes as long as they are large, and merging them keeps the sweep alive |
| Backups | Only their rules for reading the store | Their own format belongs with incremental backups |

## The weak point: the journal's limit

A start reads the whole journal, so it has at most 256 MiB, which takes 0.5 s at 500 MiB/s. But each time it fills, the whole map is rewritten.
With 2.1 entries per client write, as simulated for uniform writes and 35% of spare space, that adds these bytes per client byte, each written and read:

| 0.1 TB | 2 TB | 8 TB |
|---|---|---|
| 0.01 | 0.16 | 0.63 |

The earlier estimates of write traffic leave this out. If the start is too slow or 8 TB too costly, the next step is to read the journal lazily too: its records are
sorted, so a leaf needs one block of each. That needs a list of first keys per record, and changes no other structure. It is not specified, because nothing has been measured yet.

Three smaller costs: a segment is zeroed before its first use as a slot, which doubles the writes of the first fill. The smallest instance needs about 300 MiB of spare space with 8 KiB pages, and about
1 GiB with 32 KiB. A volume with one written page takes a whole leaf.

## The models

| Model | Subject | Invariants |
|---|---|---|
| `store_device.pml` | Log, sealer, cleaner and write-back, with dropped, stuck and late writes, failed flushes, wrong reads, kills and power losses | 3, 4, 6 |
| `store_map.pml` | A miss beside writes, truncations, moves, reuse, write-back, lazy loading and kills | 1, 2, 3, 4, 5 |
| `store_log.pml` | Abandoned batches, the commit record and the witness | 4 |
| `store_space.pml` | The reserves | 7 |
| `store_backup.pml` | An increment beside the cleaner | 8 |

1. A stored record is a whole page, and a miss is one read. The models assume the first, and assert that one read returns the page.
2. The log index locates versions from the tail on, and the map the others. Only the checkpointer writes locations.
3. The order is data, journal, root, memory. A successor completes a recorded commit. A move keeps the version.
4. A segment is reused only when no map names it, and no write to it is in flight.
5. A miss that races a move is repeated, and is never damage.
6. The cleaner verifies each record, and frees no segment with an unreadable one.
7. The reserves keep writers, starts and deletions going.
8. A backup that reads segments in physical order is complete and current.

Each of the format's 53 named rules has a mutant, and the test requires its counterexample. A test also checks that the format and the models name the same rules.
Four losses that reasoning had found in a first draft are among them:

| Sequence | Mutants |
|---|---|
| A leaf's write is dropped, the journal is trimmed, and the older leaf names an intact older record | `LEAF_READ_BACK` alone gives an error; with `LEAF_CHECKSUM`, a stale page |
| A truncation lowers a version below the backup's LSN, or a record moves behind the backup's scan | `DIFFERENCE`; `COMPLETENESS_CHECK` |
| The witness keeps an abandoned batch, or another file's failed flush discards the cleaner's copies | `LOWERING_WITNESS`; `COPY_READ_BACK`, without dropped writes |
| A batch exceeds a slot, needs twice the frames, or takes the last segments while the map loads | `BATCH_FITTING_SLOT`; `PLAIN_FALLBACK`; `RESERVE_WHILE_LOADING` |

### Where the design was wrong or silent

Spin found the first in what I took for the correct model. I suspected the others while writing it, and their mutants confirmed them. The traces are the shortest ones, except the first.

| Trace | Effect | Rule |
|---|---|---|
| A truncation is logged and sealed before it has cleared the page table. A miss that is under way has the old version, and finds no location | A false report of damage | The tail does not pass a truncation until its versions are cleared |
| A miss finds location A. The record moves to B, and A is freed. The miss loads A's new generation, and reads other bytes. The record moves back to A. Version, location and generation all match afterwards | A false report of damage | Checking all three after the read is not enough. The location is found again between the generation and the read |
| A leaf's read is submitted. A write-back replaces the leaf and trims the journal. The read returns the old leaf, whose checksum is the one that was asked for | An old location, and the cleaner frees the current record | The loader checks the directory again after the read |
| A truncation is logged, and the leaf loads with its old location. Sealing leaves that. The cleaner moves the record, and journals it behind the truncation | The truncated page returns after a start | Locations change exactly as the journal says, for truncations too |
| A move's root is written but not synced, and the server is killed. The start reads that root, and reuses the victim. A power loss brings back the previous root | A lost page | A start verifies the root again before it writes to any segment |
| A root write is stuck, and the server is killed. The next start commits another root with that sequence number | A start that finds the wrong root | A start still waits for the previous server's writes; the locks per segment do not replace that |

### Searches

All are exhaustive within their bounds, and found no error. The times are from a shared machine.

| Model | Bounds | States | |
|---|---|---|---|
| Device | 2 faults, 4 commits | 3,356,034 | In the tests |
| | 1 fault, 6 commits | 1,839,395 | In the tests |
| | 3 faults, 2 commits | 895,296 | In the tests |
| | 2 faults, 6 commits | 57,806,036 | Once: 87 s, 7.5 GiB |
| | 1 fault, 9 commits | 41,622,889 | Once: 64 s, 5.7 GiB |
| | 3 faults, 4 commits | 40,966,873 | Once: 90 s, 5.6 GiB |
| Map | 2 writes or truncations, 2 segments | 679,845 | In the tests |
| | 1 write or truncation, 3 segments | 751,644 | In the tests |
| | 2, and 3 segments | 13,869,462 | Once: 29 s |
| | 4, and 2 segments | 34,483,980 | Once: 62 s, 2.6 GiB |
| Space | 8 segments; the same overfull | 3,641; 310,981 | In the tests |
| | 14 segments, overfull | 6,589,881 | Once: 32 s |
| Log; backup | 3 batches; 4 writes or truncations | 242; 716 | In the tests |

The map model first counted generations, moves and kills, and did not end in 50 s. With one bit for "the generation has changed", moves and kills need no bound.

**Not modelled.** There is one page, so no victim is partly moved outside the space model, and no part is split. A segment holds one item, so nothing is appended to a journal segment. The device model takes the lowest free
segment. The models are checked separately, and each assumes what the others show. Also left out are misplaced writes, damage at rest, imported files, the upgrade, `--wal-dir`, a standby's copy, the takeover of cached frames, and
timing. The simulation and the fault tests must cover those. The group record and the group's fields in the commit record follow the state that [majority commits](majority-commit.md) need, and are in no model here.

## Pieces of the implementation

The pieces of one stage are independent. Each has its own files and tests, and a test switch creates such an instance until stage 3 is complete.

| Stage | Piece | Module | Checked by |
|---|---|---|---|
| 1 | A. Records, locations and packed batches; compression in the writers | `storage`, `access`, `wal` | Fuzzers; a reader written from the format |
| 1 | B. Encoders and decoders of summaries, leaves, parts, the index, the journal and the root | `storage` | The same |
| 1 | C. Segment files: allocation, locks, verified writes, punching; the shares and floors | `storage` | Dropped, stuck and late writes on a faulty file system |
| 1 | D. Locations, generations and unloaded entries in shared memory; the miss | `layout`, `pool`, `access` | The simulation, with the mutants of the map model |
| 2 | E. The commit and its successor; sealing by copy, as with `--wal-dir` (B, C, D) | `checkpoint` | A kill at each step; the mutants of the device model |
| 2 | F. The stored map as a library: journal lookup, leaf merge; the loader and write-back (B, D) | `storage`, `checkpoint` | A comparison with a plain map under random commits |
| 2 | G. The cleaner, and the writers' throttle (C, E's interface) | `checkpoint`, `wal` | The simulation; bytes written per client byte |
| 2 | H. The start, and the offline reader (A, B, F's library) | `recovery` | Its time with a sparse map of 8 TB |
| 3 | I. Slots without a copy; abandoning; the commit record | `wal` | The mutants of the log model |
| 3 | J. Volume operations as batches and accounting | Its own | Full disks; 100,000 volumes |
| 3 | K. Imported files, `volume adopt` and the upgrade | `recovery`, `offline` | Directories of all releases, with a kill at each step |
| 3 | L. Backup, restore, salvage, verify, export; a standby's copy; `check-host` | `offline`, `replication` | The existing tests, on format 4 |

E's interface should land first in stage 2: a commit is a journal record and the segments that it fills and frees. F, G, J and K only submit those.
