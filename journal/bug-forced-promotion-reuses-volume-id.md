# After a forced promotion, a handle overwrote another volume

**Found by** an independent test of groups.

**Symptom.** A process created a volume that `promote --force` lost. The new primary gave that id to another volume. After a failback, the process wrote to it.

**Cause.** The copy rolled the member's volumes back while it ran, and its handles noticed only rollbacks between starts.

**Fix.** Before a copy discards a log that is no prefix of the primary's, across a forced term, and frees a volume id or gives it another name, the member stores a *rollback epoch* in its `lock_epoch` file. Earlier handles then fail with
`PROTOCOL_ERROR`, as after a restore. Those of the forced member continue. Skipping the lost ids is impossible, here and in a restore: an id has 15 bits that count the uses of its index, and
the lost history can have used any of them.

**Test.** `test_volume_id_that_a_forced_promotion_lost_reaches_no_other_volume`.
