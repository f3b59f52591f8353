# A start with an older disk lowered a member's witness

**Found by** an independent test of the fix in `old-disk-wins.md`. The only in-sync member refused one snapshot, and then served a later one that also lacked writes.

**Cause.** Each start replaced the host witness with the end of its own log.

**Fix.** A start keeps the higher LSN. The member's next write replaces it.

**Test.** `test_start_with_an_older_disk_does_not_lower_the_witness` in `tests/fault/test_group_outdated_members.py`.
