# A damaged last batch was discarded as torn

Found by an independent test of the stated limits.

## Symptom

The power failed just after a write was acknowledged, and one bit of its image flipped. Recovery served the previous page.

## Cause

Until something records that a batch was durable, a checksum mismatch means an interrupted write.

## Fix

- A clean stop records the log's end.
- The padding of each header holds an XOR parity of up to 1 KiB over its images. Recovery, `restore` and `salvage` rebuild one
  wrong part, confirm it with the page checksum and write it back. That is right for a torn batch too. It costs one more pass over
  each batch in the `wal_writer`. An eighth of the batch sizes, the first being 143 to 164 pages, have no room for it.
- The [host witness](rolled-back-directory-serves-old-pages.md) knows each acknowledged batch unless the host itself has
  crashed. Any damage to such a batch gives `CORRUPT` or a refused start.
- A discarded batch is logged.
- After a power loss, damaged sectors can be byte for byte what an interrupted write leaves. So a batch is acknowledged only once a
  second synced write has stored its end in `wal_commit`. Damage that spares that file gives `CORRUPT` or a refused start. A failure of
  that write counts as one of the log. If the file cannot be created, as on a full disk, the server warns and runs without it.

The record could have been the next batch, but that is adjacent to the damage, needs reserved log space, and a standby cannot append one.

## Cost

With the [read-back](foreign-sync-discards-batch.md), by `pagepool bench --read-rate 0` on an idle 32-vCPU VM. Median and range of three alternating runs of 3 s:

| `--wal-verification` | One client, p50 in ms | 20,000 writes/s, p50 in ms | 64 clients, 1,000 writes/s |
|---|---|---|---|
| `off` | 0.34 (0.33–0.36) | 0.75 (0.74–0.97) | 59 (57–60) |
| `on` | 0.64 (0.56–0.72) | 1.34 (1.28–1.54) | 37 (35–38) |

## Test

`tests/fault/test_damaged_log_end.py`.
