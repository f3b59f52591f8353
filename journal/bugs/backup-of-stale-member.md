# The backup of an outdated or cut-off member succeeded

**Found.** By independent tests of the operator's tools, of catch-up and of failover. `backup --data-dir` accepted any member that
was not copying, and `--server` a standby in the first second of a partition.

**Cause.** Only `--server` looked at `waiting_for`, which a standby sets after 1 s of silence, although its primary removes it
after 300 ms.

**Fix.** Both forms poll the member's status until `confirmed_age_ms` shows that it was in sync after the backup began. A stopped
member has no such proof, so `backup` and `volume export` refuse it without the new `--allow-stale-pages`. A standby's backup
begins one or two heartbeats later, and a standby that runs 0.4.0 is refused.

**Test.** The first three tests of `tests/fault/test_backup_completeness.py`.
