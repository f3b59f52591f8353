# A rolled-back directory served old pages

Found by an independent test of the stated limits.

## Symptom

Without `--witness-file`, a snapshot of the whole data directory started and served its pages. With it, so did a snapshot of the
last 500 ms, or any snapshot once that file was missing.

## Cause

The snapshot is consistent, and nothing outside it knew better.

## Fix

Every single instance now has a host witness, keyed by user, instance and path. The `wal_writer` stores each batch's end in a mapped
file in `/dev/shm` before it publishes the batch, which costs one store. The `file_monitor` copies it to `/var/tmp` for reboots.
A deliberate rollback now needs those files removed. Copies at one path in mount namespaces that share both directories also share
the record, so a restart first stores its own again.

| Rejected | Why |
|---|---|
| The old control segment | It ends with its last attached process, and the rollback replaces the file that names it |
| Mapping the file in `/var/tmp` | A store can wait for that disk |
| A default `--witness-file` | It keeps the 500 ms, and refuses each new instance at a reused path |
| A key without the path | It refuses every copy |
| A witness for members | One with an old disk must start, so that it can copy |

Still open: a rollback that includes the host's `/var/tmp` and `/dev/shm`, or a start on another host, without a surviving
`--witness-file`. No fix is possible: that start has exactly the input of the correct start that followed the snapshot. After a power
loss the copy can lack what the kernel had not written back. `wal_commit` then still refuses older files, unless it is rolled back with them.
Closing that too is possible, but was not built: it needs a synced write to `/var/tmp` for each batch, so that every write would wait for the system disk.

## Test

`tests/e2e/test_host_witness.py`. `test_rollback_of_the_host_too_gives_no_stale_page` is an expected failure.
