# A standby stayed in sync without the pages of an unreadable checksum block

**Found by** an independent test of groups. One block gave `EIO` during the standby's start. When the primary was lost later, 255 pages gave
`CORRUPT`.

**Cause.** Only a failed read requested a repair, and nobody reads a standby's cold pages.

**Fix.** The scan of `copy-keeps-transient-read-errors.md` finds them after the start.

**Test.** `test_lost_versions_are_repaired_without_a_read` in `tests/fault/test_group_copies.py`.
