# A failover took 3 s after a clean stop

**Found by** an independent test of failover. After SIGKILL it took 1 s.

**Cause.** A stop shares a stage with a restart, so the primary announced a restart.

**Fix.** A primary announces one only if it has seen the earlier stage, which a stop skips.

**Test.** `test_standbys_do_not_wait_for_a_primary_that_has_stopped` in `tests/fault/test_group_role_changes.py`.
