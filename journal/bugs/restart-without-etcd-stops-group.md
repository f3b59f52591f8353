# A member's restart without etcd stopped the group

**Found by** a review of the restart. `pagepool restart` of the primary or an in-sync standby was accepted while etcd was down, and nobody served until it returned.

**Cause.** A started member takes part only after a change of the key, and the check before a restart did not ask etcd.

**Fix.** The installed binary sends a compare-and-swap that cannot apply, with the new options. The restart is refused unless etcd accepts it, or if the key belongs to
another group. If etcd fails after that check, the group waits for it as after a crash.

**Test.** `test_restart_is_refused_while_etcd_refuses_changes` and `test_restart_with_the_etcd_of_another_group_is_refused` in `tests/fault/test_group_role_changes.py`.
