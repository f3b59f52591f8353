# An unwritten page with a damaged record was never repaired

**Found.** By an independent test of catch-up. It gave `CORRUPT` although both standbys were intact.

**Cause.** The repair ignored replies without an image.

**Fix.** If an in-sync member reports the page as unwritten, the primary writes zeros.

**Test.** `test_damaged_records_of_the_primary_are_repaired_by_a_copy` in `tests/fault/test_group_copies.py`.
