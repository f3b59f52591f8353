# A copy left an uncommitted volume size in the catalog

**Found.** By an independent test of catch-up. A former primary's catalog update was in flight during its copy. After a restart it
was in sync with the wrong size, and lacked acknowledged pages.

**Cause.** The update counted as current if the id and sequence were unchanged, but the copy's record had the same ones.

**Fix.** It is current only if no record of that index was applied since it was collected.

**Test.** `test_catalog_update_in_flight_hides_no_record_of_a_copy` in `tests/fault/test_group_copies.py`.
