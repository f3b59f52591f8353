# A copy that undid a deletion stopped its member

**Found.** By an independent test of catch-up. The member reported a replaced pages file, and never caught up.

**Cause.** The copy creates the same volume id with new files, and the file_monitor knew files by id alone.

**Fix.** Each volume slot counts its creations, and the file_monitor compares that count too. Readers drop their descriptors at
the gap that each such copy now leaves in the log.

**Test.** `test_former_primary_uses_the_new_files_of_an_undone_deletion` in `tests/fault/test_group_copies.py`.
