# A damaged last batch is discarded as torn (partly fixed)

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
- The [host witness](bug-rolled-back-directory-serves-old-pages.md) knows each acknowledged batch unless the host itself has
  crashed. Any damage to such a batch gives `CORRUPT` or a refused start.
- A discarded batch is logged.

Still open: larger damage, or the loss of both header copies, after a power loss within about 20 ms of the write. If the damaged
sectors have their earlier contents, the disk is byte for byte what an interrupted write leaves, so no reader can decide. Refusing
such a log would fail most starts after a power loss. Acknowledging a batch only once a second synced write records it would
detect any damage that spares that record, at twice the latency of every write; that was not built.

## Test

`tests/fault/test_damaged_log_end.py`; the loss of a whole block after a power loss is an expected failure.
