# A pending removal applied to a restored key

**Found by** the test of `deposed-primary-admits-empty-disk.md`. With `--min-copies 1`, a primary was cut off from its standby and from etcd, and proposed the
standby's removal. The standby took over and was lost, and etcd was restored. The primary repeated its request, which succeeded, and served old pages.

**Cause.** Whether the key may have been restored was checked when a removal, an admission or a claim was proposed, but not when its request was sent.

**Fix.** The first request on a new connection only reads, unless a reply is under 200 ms old. If etcd may have been restored since the reply on which a proposal was
based, the member withdraws it and decides again. That adds one request to a change after a lost connection.

**Test.** `test_deposed_primary_repeats_no_removal_with_a_restored_key` in `tests/fault/test_group_outdated_members.py`; `SoleMemberTest.RemovalIsNotRepeatedWithARestoredKey`.
