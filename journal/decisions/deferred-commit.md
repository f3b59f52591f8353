# Deferred commit

A page latch that is held across a sync limits a hot page to one change per sync.

## Where uncommitted versions live

The first design installed them in the page table. Reading the checkpointer showed the cost: rounds, the sweep, checksum
snapshots and backups all take the table's newest version as the truth, and a failed log would need a rollback. It was not built.

A side index has them instead: hash chains through a ring that is indexed by LSN. One watermark removes a page from
every chain, so a kill leaves nothing to repair. Other readers wait for the commit, and then read the page table.

## Who orders a write

At first the wal_writer did, and T20 reached 0.09x (9,558 against 104,366 commits per second). The profile was 72% idle. All branches share
one page, whose latch was held for a round trip to a thread that was asleep, waking other clients at 14 µs each, or submitting I/O.

We bounded each remedy before building it, with 64 backends on an 8-vCPU VM of a busy host, in two runs of 4 s:

| Variant | Commits per second |
|---|---|
| Unchanged | 3,200; 3,100 |
| The wal_writer polls for 2 ms, and a client for 0.5 ms | 8,400; 8,900 |
| The same, with all wake-ups and I/O submissions in other threads | 8,600; 11,100 |
| The client does not wait at all, which gives wrong results | 15,900; 18,900 |
| Shared memory with a redo log | 38,800; 40,100 |

So clients order their writes themselves. The wal_writer offers the rest of its open batch, and a client links its submitted write into a list with one
compare-and-swap, which also gives its versions. Nobody holds anything, so a stopped client or wal_writer delays no other append. The wal_writer
closes the list before it assigns an LSN, and reopens it before it copies the batch's images. A write that has a condition, needs a page table leaf or meets a closed
list takes the old path. The client does not wake the wal_writer; its flush does.

By itself that gained 3.6 to 4.0 times: 32,600 and 24,800, against 8,200 and 6,900 in alternating runs.

## What limits T20 now

The disk. A commit logs four pages, 33 KB, where the comparison logs 128 bytes. `fio` wrote 1.1 GB/s sequentially on that VM, which is
33,000 commits per second without checkpoints; the runs wrote 1.0 to 1.7 GB/s. Parity would need 3 GB/s.

Whole runs differed twofold, so one server switched its variant every 100 ms, in two runs of 25 s. The times are means of the second:

| Variant | Commits per second | Until latched, µs | Write, µs | Flush, µs |
|---|---|---|---|---|
| Kept | 23,900; 26,500 | 750 | 15 | 1,640 |
| A client waits for a closed list to reopen | 23,700; 25,900 | 730 | 15 | 1,730 |
| Also, the wal_writer takes most writes before it closes the list | 23,500; 26,500 | 640 | 14 | 1,770 |
| That, and latches spin ten times as long | 23,900; 27,000 | 450 | 16 | 1,900 |
| That, and one partial batch in flight | 24,400; 27,900 | 640 | 14 | 1,630 |
| That, and no direct wake-ups | 23,100; 25,800 | 810 | 16 | 1,660 |
| That, and neither hot page is written, which gives wrong results | 33,700; 38,100 | 390 | 9 | 1,280 |
| That, and only one page is written | 38,000; 44,400 | 280 | 7 | 1,140 |

Waiting for the list cut the writes on the old path from 7% to 1%, and gained nothing: time saved at the latch is spent in the flush.

Omitting an image that the same batch supersedes would gain less than the 1.43 times of the row without hot pages, so T20 would stay near 0.5x. It was not built.
A version is its image's position, and is returned before anybody knows that the image will be superseded. The only design that we found within format 3 gives the
superseded position to another page of the superseding write. Then a write's versions are neither consecutive nor above all earlier ones, on which the
index, its watermarks and the simulation's checker rely. Parity needs log records of changed bytes, and then a page can no longer be evicted and read back from the log.

## Results

`benchmarks/run T20`, three alternating runs of 10 s on a busy host, per second:

| | Deferred | Durable | Shared memory with a redo log |
|---|---|---|---|
| Commits of 1 backend | 2,250 (2,040–3,130) | 2,470 (2,160–2,810) | 5,760 (5,740–6,330) |
| Of 64 backends | 27,100 (26,200–30,300) | 1,820 (1,690–1,970) | 69,600 (57,700–76,000) |
| Single pages from one writer | 71,500 (63,700–75,900) | 2,120 (2,050–2,300) | |

With 1,500 backends the engine kept its balances and its 2.0 million flushed commits. A run of 90 s had 20 committed resizes, 109 kills of 30 backends, 41 of the wal_writer,
13 stops of it, 21 kills of other services and 4 of the instance. Three shorter ones with the same faults ended in a power loss of the VM's data disk.

## What failed

- Each start skips the versions that a lost write may have shown. A fixed 16 MiB took half of a 33 MiB log, and a restore could no
  longer roll forward across two restarts. The window is now at most 1/32 of the log. That made it too short after `--wal-size` was lowered, so a smaller
  log now starts beyond the difference. Raising the tail before the log's replacement commits would leave a gap in the old log, so it follows that commit and is repeated after a crash.
- A flush waited only for versions from the side index. A handle could read the first page of a durable write during its installation, flush, and then miss the write's
  other pages. The simulation found it in one of about 2,000 seeds. A flush now waits until the whole batch is published.
- Read-ahead first began at the second consecutive miss, and fetched pages that nobody scanned. It now takes three.
- That trace also showed an older fault: a write that repeats a page published both values in turn, and the checker accepted a read of the first.
- The simulation did not find a mutant whose readers skip the check that the list is still the same, in seeds 1 to 7,125. Their later check that the version is
  pending hides all cases but a `list_lsn` of the next list.
