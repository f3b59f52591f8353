# A removed `terms` or `group` file stopped the group

**Found by** an independent test of the operator's tools. A standby reported nothing after the removal, and its promotion left no primary.

**Cause.** The file monitor did not watch these two files, and a new primary retried their writes for ever.

**Fix.** They are pinned like the other required files, so the member reports the removal and leaves the in-sync members. A primary that
cannot store its term also resigns; see `failed-disk-holds-term.md`.

**Test.** `test_standby_reports_a_removed_file_and_leaves_the_in_sync_members` in `tests/fault/test_group_role_changes.py`.
