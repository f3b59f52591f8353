# A read error during one start destroyed checksum records

Found by an independent test of the fixes for files.

## Symptom

A checksum block was unreadable only during a start. The next checkpoint of one of its pages made the other 255 `CORRUPT` for
good.

## Cause

The [tolerance of unreadable blocks](unreadable-checksum-sector.md) loaded them as damaged, and blocks are written from
memory.

## Fix

Such records are marked as unread. Each writer of their block reads it again and keeps the valid ones, so the next start has those
pages. If the block is still unreadable then, it is overwritten, which also repairs a bad sector; `salvage
--keep-unverified-pages` recovers the bytes. Members do not mark records, because a copy can outdate them.

## Test

`test_unreadable_checksum_block_damages_only_its_pages` in `tests/fault/test_read_faults.py`.
