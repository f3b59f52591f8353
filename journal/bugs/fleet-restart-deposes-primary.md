# Consecutive restarts deposed the primary

**Found by** independent tests of RESP and the operator's tools, with `fleet restart` and with two restarts of the primary.

**Cause.** A change that applied during the restart made the member forget that it had been the primary. A second restart before the claim did too.

**Fix.** The file `group` keeps that fact for the whole term. A restart waits up to 1 s for the previous one's claim, and otherwise passes the role on.

**Test.** `test_consecutive_restarts_fail_no_conflicting_transaction` in `tests/fault/test_group_role_changes.py`.
