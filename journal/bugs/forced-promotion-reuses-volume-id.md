# After a forced promotion, a handle overwrote another volume

**Found by** an independent test of groups.

**Symptom.** A process created a volume that `promote --force` lost. The new primary gave that id to another volume. After a failback, the process wrote to it.

**Cause.** The copy rolled the member's volumes back while it ran, and its handles noticed only rollbacks between starts.

**Fix.** Before a copy discards a log that is no prefix of the primary's, across a forced term, and frees a volume id or gives it another name, the member stores a *rollback epoch* in its `lock_epoch` file. Earlier handles then fail with
`PROTOCOL_ERROR`, as after a restore. Those of the forced member continue.

For ids that an application has stored, a restore, and a salvage or forced promotion that may lose writes add a *marker* to the catalog: a free entry 64 indexes beyond the last used one, with a use
count from 8,192 to 24,572 that follows from the date. New volumes take only higher indexes, and start at that count. The marker needs no new format, and
backups and copies carry it. For release 0.4.0, see `marker-aborts-old-member.md`.

No skip can be complete. An id has 32 bits, and a history of unknown length can have used each of them, in five days at 10,000 creations per second. To reach an id above the marker, it must have
filled or exhausted 64 more indexes and then deleted over 8,000 volumes, or have had a marker of its own at that index, with a close count. Two markers must share 16,381 use counts, and the second cannot know the first.

At first a promotion that could not extend the catalog continued without a marker. It now takes the space from the file `reserve`, and otherwise waits until the catalog can be written.

**Cost.** 16 KiB more in each catalog file, and a second, empty checkpoint in the promotion. Nobody serves while the promoted member cannot write its catalog.

**Test.** `tests/fault/test_group_handles.py`, `tests/fault/test_group_metadata_faults.py` and `VolumeIdsTest`. `test_second_restore_reuses_no_volume_id_of_the_first`
in `tests/fault/test_open_remainders.py` is an expected failure.
