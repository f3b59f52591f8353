# A deposed primary served again beside an emptied standby

**Found by** the model `spec/group_restore.pml`. The primary was cut off, and its only in-sync standby took over with the third member. Then etcd was restored,
the standby returned with an empty or old disk, and the third member was down. The primary admitted that standby and served old pages.

**Cause.** A claim and a removal asked whether the key may have been restored. The admission of a new start did not.

**Fix.** Unless etcd has run since the last lease from that address, the admission of an empty or older disk needs the same members as a claim without trust. A member that returned
with an older disk also counts as unknown after its copy. The cost: with one member dead, a standby that loses its disk while etcd restarts needs `promote --force`.

**Open.** The standby returns with an older copy of its disk and without its host witness, as on another host. The primary then sees what it sees when that standby's host
and etcd restart while the third member is dead. That must go on (`etcd-restart-blocks-admission.md`), and refusing it was the first form of this fix.

**Test.** `OutdatedMemberTest.DeposedPrimaryAdmitsNoEmptyDiskWithARestoredKey`. `test_deposed_primary_admits_no_older_copy_on_another_host` in `tests/fault/test_open_remainders.py` is an expected failure.
