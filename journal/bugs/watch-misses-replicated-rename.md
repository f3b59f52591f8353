# WATCH missed a replicated rename

**Found by** independent tests of catch-up and RESP. After a promotion, two renames and a promotion back, `EXEC` overwrote a page of another volume.

**Cause.** Only a rename by a local client was counted.

**Fix.** Every replicated volume record counts, also those of a copy. Any volume operation on another primary thus fails an older `WATCH`.

**Test.** `test_watch_notices_a_rename_on_another_primary` in `tests/fault/test_group_role_changes.py`.
