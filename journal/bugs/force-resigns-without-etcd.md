# A forced primary resigned although etcd refused changes

**Found by** a review of the code. After `promote --force` on a primary, the group stayed down when its standby returned.

**Cause.** A recent read counted as proof that the claim would succeed, but an etcd over its quota answers only reads.

**Fix.** It first sends the probe of `read-only-etcd-stops-group.md`.

**Test.** `test_forced_promotion_keeps_the_term_while_etcd_refuses_changes` in `tests/fault/test_group_role_changes.py`.
