# A deposed primary served again with a restored key

**Found by** a review of the membership rules. With `--min-copies 1`, the primary was paused, its standby took over and was lost, and etcd
was restored. The primary continued, removed the standby and served old pages.

**Cause.** Only a claim asked whether the key may have been restored. A removal did not.

**Fix.** A removal needs the same proof: etcd has run since that member last granted a lease, or too few members are unknown to have served.
With `--min-copies 1`, a standby that is lost while etcd restarts therefore needs `promote --force`. A member that was emptied meanwhile
counts as unknown.

**Test.** `test_deposed_primary_distrusts_a_restored_key` in `tests/fault/test_group_outdated_members.py`.
