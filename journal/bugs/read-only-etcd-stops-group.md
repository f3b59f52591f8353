# A paused primary stopped the group while etcd refused writes

**Found by** an independent test of groups. etcd was over its quota, and the primary was silent for 2 s. Nobody served afterwards.

**Cause.** A successful read let the standbys claim, and a claimant follows nobody until it knows the outcome.

**Fix.** The request before a claim is a compare-and-swap whose condition is false. It changes nothing, but such an etcd refuses it. That
adds one etcd commit to a failover. A claim that fails after that is withdrawn; see `promote-without-etcd.md`.

**Test.** `test_paused_primary_serves_again_while_etcd_refuses_changes` in `tests/fault/test_group_role_changes.py`.
