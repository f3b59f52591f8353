# Volume operations as log records

## Problem

A volume operation synced both of its files, their directory and both catalogs before its reply, and the log did not know of it.
So a backup needed a moment without one, and `restore --wal-dir` had to guess them from the page writes. It could not see a
truncation, and brought the truncated pages back. A volume also had six truncation marks. With sorted runs a mark lasts for a whole
sweep, which the seventh truncation at a rising size then had to wait for.

## Decisions

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Contents of a record | The resulting state, with a sequence number per volume in place of the truncation sequence | A change, which `salvage` cannot apply after a gap. An LSN in the catalog entry, which has no free byte |
| Who publishes it | The wal_writer, so that a write's rejection and the new size become visible in log order. A truncation needs no write fence | The checkpointer: a client could have a write rejected and then read that page |
| Disk space | Allocated before the record, without a sync; recovery allocates it again | Allocated at the checkpoint, where a full disk cannot be reported |
| New checksum blocks | Written from the page table when the catalog is updated, or at once if there are more than 64 | Written unsynced before the record: a failed sync of the checkpoint can discard them, and the next sync succeeds |
| Freeing space | Before the reply, as before | After the catalog update. It is faster and spares `salvage` the missing files, but a deletion would no longer make room for the next creation |
| Truncations below the tail | In the index of the run that covers their LSN, which outlives every older run | More marks in the catalog, which only moves the limit. Tombstones in the checksum files, which every checksum writer would have to keep |
| Refusal by release 0.1.0 | Every start writes version 2 to the manifest and the log; backups keep version 1 | Only at the first operation, which needs a second upgrade path in a running server |

A deletion used to work with a full log, and it is the remedy for a volume whose checkpoints fail. So the last 1/256 of the log is
reserved for deletions and truncations.

## Results

Syncs per operation, counted by the fault file system, for 32 volumes of 64 KiB. The new version adds one durable log write to each.
The latencies are medians of 100 in three alternating runs on a host with a load average of 25 to 40 on 8 cores, so they mostly show
scheduling delays; a `SET` took 3.6 to 8.0 ms there.

| Operation | Syncs in 0.1.0 | Now, before the reply | Now, in all | Latency in 0.1.0, ms | Now, ms |
|---|---|---|---|---|---|
| Create | 4.2 | 0.2 | 2.4 | 20.0, 24.2, 20.3 | 10.0, 11.9, 5.7 |
| Extend | 4 | 0 | 2.3 | 16.7, 16.1, 16.0 | 8.3, 11.8, 6.5 |
| Truncate | 2 | 0 | 0.3 | 24.0, 23.9, 16.2 | 15.5, 15.9, 9.4 |
| Delete | 2 | 0 | 0.3 | 21.3, 24.0, 16.2 | 13.6, 15.7, 11.7 |
| All four in turn on one volume | 3 | 0.02 | 0.03 | | |

The costs: a lost log now takes about the last second of volume operations with it, a volume operation fails once the log cannot be
written, and `volume adopt` has to recover the instance first.

## What went wrong

- A free catalog entry has sequence 0, so the first replay took a deletion for an old record and kept the volume, without files. A
  power-loss test found it and 400 simulation seeds did not: their client created the volume again at once. It now pauses there, and
  a checker knows the last acknowledged operation. With that bug planted, one of the first 8 seeds fails.
- The first design let the catalog update wait for the operation in progress. That deadlocks: the operation waits for log space, the
  log for the tail, and the tail for the catalog. The update now waits only for a record that is already durable.
- Recovery is circular. The records tell which checksum records are valid, and those tell whether a bad last batch is torn or corrupt.
  If that changes which records count, the start refuses and `salvage`, which iterates, applies them.

## Open

`volume adopt` and `serve --volume` change the catalog of a stopped instance and log nothing, so `restore --wal-dir` still infers
those volumes.

## A volume that lost its file

A test with random kills failed once: a new volume's pages file did not exist. The server's log was not kept, and the cause is
not proven. By reading we found one way. A role passes on when its main thread ends, so another thread of a killed checkpointer
can still be inside the `unlink` that precedes a creation while its successor creates the same files. Removals now hold a file
lock. The simulation delays `unlink` by up to 50 ms, but 2,000 seeds without the lock did not reproduce the failure.
