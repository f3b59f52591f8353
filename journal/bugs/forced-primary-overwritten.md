# Returning members erased a forced primary's writes

**Found by** an independent test of failover. After a restore of etcd and `promote --force`, the lost members returned. They deposed the forced primary, or never rejoined.

**Cause.** A forced claim skipped numbers only if the key differed from the member's configuration. A restored key equals it.

**Fix.** Every forced claim raises the number and the term by a million, and at least to the Unix time in microseconds. With milliseconds, a second forced claim would be
17 minutes ahead of the clock and outrank a later one. Letting a forced key always win was rejected: a restored one would depose a newer primary.

**Test.** `test_members_return_to_a_primary_that_was_forced_with_a_restored_key` in `tests/fault/test_group_outdated_members.py`.
