# A rolled-back directory served old pages

Found by an independent test of the stated limits.

## Symptom

Without `--witness-file`, a snapshot of the whole data directory started and served its pages. With it, so did a snapshot of the
last 500 ms, or any snapshot once that file was missing.

## Cause

The snapshot is consistent, and nothing outside it knew better.

## Fix

Every single instance now has a host witness, keyed by user, instance and path. The `wal_writer` stores each batch's end in a mapped
file in `/dev/shm` before it publishes the batch, which costs one store. A thread of the `wal_writer` writes it to `/var/tmp` and syncs that, and the batch
is published only then. At first the copy was not synced, so a power loss hid a rollback of up to half a minute. A batch that the witness has is never abandoned.
A member waits only while it is the only one in sync, because otherwise the members compare their logs.
A deliberate rollback now needs those files removed. Copies at one path in mount namespaces that share both directories also share
the record, so a restart first stores its own again.

| Rejected | Why |
|---|---|
| The old control segment | It ends with its last attached process, and the rollback replaces the file that names it |
| Mapping the file in `/var/tmp` | A store can wait for that disk |
| Syncing it beside `wal_commit` | A batch can still be abandoned then, and the start after a power loss would be refused |
| Waiting for that sync without a limit | A stuck system disk would delay writes beyond 2 s |
| A default `--witness-file` | It keeps the 500 ms, and refuses each new instance at a reused path |
| A key without the path | It refuses every copy |
| A witness for members | One with an old disk must start, so that it can copy |

Still open: a rollback that includes the host's `/var/tmp` and `/dev/shm`, or a start on another host, without a surviving
`--witness-file`. No fix is possible: that start has exactly the input of the correct start that followed the snapshot. Nor does a write wait
for a sync that fails or takes over 50 ms, or with `--wal-verification off`. A rollback to such writes goes undetected if the power fails before their sync.

## Cost

Each write waits for a third sync. For one client of an unoptimized build on a busy machine, three alternating runs had medians of 5.0 to 6.4 ms instead of 4.1 to 4.7 ms.
A stuck sync delays a stop by 10 s, and `pagepool restart` is refused meanwhile.

## Test

`tests/e2e/test_host_witness.py` and `tests/fault/test_host_witness_syncs.py`. `test_rollback_of_the_host_too_gives_no_stale_page` is an expected failure.
