# A standby's unwritten pages were never repaired

**Found by** an independent test of groups. After one damaged checksum block and a later failover, they gave `CORRUPT` instead of zeros.

**Cause.** The primary wrote zeros only if its own record was the damaged one.

**Fix.** It also does so at a standby's request, on the condition that the page is still unwritten.

**Test.** `test_lost_records_of_unwritten_pages_are_repaired_on_a_standby` in `tests/fault/test_group_copies.py`.
