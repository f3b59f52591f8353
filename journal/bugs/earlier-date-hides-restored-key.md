# A date that was set back hid a restore of etcd

**Found by** a review of the fix in `staggered-crash-needs-removed-member.md`, which caused it. etcd was restored, one in-sync disk was emptied, and the other
member started with the date of its last confirmation. Those two served old pages without the newest member.

**Cause.** The age of that confirmation came from the local date alone, so etcd seemed to have run since before it.

**Fix.** etcd's own start time must precede the stored date too. That does not help without `/metrics`, or if both dates are set back: the member then sees what it
would see after a crash at that date.

**Test.** `OutdatedMemberTest.DateThatWasSetBackHidesNoRestoreOfEtcd`. The case without `/metrics`, `test_date_that_was_set_back_hides_no_restore_of_etcd` in `tests/fault/test_open_remainders.py`, is an expected failure.
