# Full disks on ext4, XFS and btrfs

The design assumed that allocated space stays ours, and that a start needs no new space. All tests ran on ext4 or on the
fault file system, where both hold. A probe on 400 MiB loop devices (Linux 7.3), filled until no block could be allocated:

| Operation on a full disk | ext4 | XFS | btrfs, attribute `C` |
|---|---|---|---|
| Create an empty file, bind a socket | Works | `ENOSPC` | Works |
| `fallocate` a range that is already allocated | Works | `ENOSPC` | Works |
| Overwrite, punch, truncate, unlink, rename | Works | Works | Works |
| `statvfs` shows a truncation at once | | Yes | No |

## Decisions

| Problem | Chosen | Rejected |
|---|---|---|
| Recovery repeated the `fallocate` of a logged creation | Recovery only sets sizes. One pass afterwards fills whatever holes fit, and never fails the start | Retrying only the holes: a power loss can lose the allocation, and the disk can be full by then |
| XFS needs space for the socket; after a snapshot, so do the manifest and the log | A `reserve` file, freed 256 KiB at a time when such a step gets `ENOSPC` | Freeing all of it at the start: the program that filled the disk takes it during recovery, and the next start has none. A read-only start: it cannot delete a volume |
| Overwrites on btrfs pin old extents: a file system that began 46% free ran full | `FS_NOCOW_FL` on each new file. That alone failed the test of a copy, because `cp -a` drops the flag, so a start also replaces files that lack it | The flag on directories: `--wal-dir` can be shared with other programs. Converting all volumes: it copies all data, and SQLite's locks on them outlast a restart |
| Sparse and reflinked copies | `FIEMAP` at the start. Holes are allocated, and shared blocks are read and written back | `FALLOC_FL_UNSHARE_RANGE`: btrfs lacks it. Unsharing whole volumes: a start would copy terabytes and double the cost of a snapshot |

`FIEMAP` only selects ranges for operations that keep the contents, so a wrong answer cannot lose data. Volume files are listed
only if their block count shows holes, or if the manifest, catalog or log has shared blocks; otherwise each costs one `statx`.

The first reserve was one `fallocate`, and on btrfs a single start used it up: truncating a part of an extent frees nothing. There
it is now allocated in steps.

## Without the reserve

On XFS a socket needs free blocks for its transaction, but normally keeps none. So a start without a reserve punches 1 MiB of the log after
its end, binds, and allocates that again. Serving without the socket was rejected, because the library needs it. This does not help
with a full log, a log on another file system, or a snapshot that shares the log's blocks.

## Slow writes after a restart on a full btrfs

A check saw requests of up to 2.9 s while the sweep freed none of 107 MiB of runs for 5.5 s. We reproduced that state with 12 clients that
write 32 pages each, 92% of them to a hot set, a 64 MiB log, and a disk capped at 40 MiB/s. Each figure is from one run.

The crash and btrfs are incidental. Hot writes give runs of one cell, and only a whole cycle frees the first of them. A disk that fills
lowers the limit to about the used space, which removes the slack over which the quota spreads that cycle. One or two rounds then waited for all of it,
and admitted only their own log space meanwhile. Now a round goes in place if the cost model says that the wait would take longer.

| Until the first cells are free | Before: lowest pages/s; slowest write | After |
|---|---|---|
| Full btrfs, `sequential`, `--spare-size 120MiB` | 384; 1.10 s | 1,344; 0.62 s |
| ext4 with free space, `sequential`, a restart with a lower `--spare-size` | 544; 1.00 s | 960; 0.61 s |
| Full btrfs, defaults. The limit is below the used space, so rounds already alternated with the sweep | 1,184; 0.70 s | 1,184; 0.70 s |

About 4,200 pages/s is usual there. In the regression test, with writes of 128 pages and a longer cycle, the slowest write took 4.0 s before.

Our first guess is a second, smaller effect. With no free block, btrfs tries to reserve space for each direct write that io_uring has passed to a thread, and
commits a transaction before it overwrites in place. Without a cap, that gave 170 commits a second and halved the write rate, but no write took over 0.12 s.
We left it: the remedy would be to keep writes and syncs of one file from overlapping.

A volume operation that needs the spare file's space waits for the same cycle, 2.4 s in one run, and `pagepool_wait_for_writes` waits for that operation.
This remains. A fence that cancelled the operation would fail it although the space exists, and one that passed it would not be a fence.
