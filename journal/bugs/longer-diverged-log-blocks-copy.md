# A former primary with a longer log could not replace a lost standby

**Found by** an independent test of groups. A primary was cut off during a large `MSET` and killed, and later the remaining standby died.
The former primary returned, but never rejoined, so two healthy members served nothing.

**Cause.** Its copy must begin beyond its own log, so the primary skips LSNs. Those empty batches waited for the dead standby, which is removed
only after the copy.

**Fix.** A primary that has had no lease for 1 s while such a skip is pending resigns and claims the next term, in which it skips alone until
every awaited member has that term. Its pending writes end with `UNKNOWN`. Committing only the empty batches was rejected: a client's batch can
precede them.

**Test.** `test_former_primary_with_a_longer_log_replaces_a_lost_standby` in `tests/fault/test_group_role_changes.py`.
