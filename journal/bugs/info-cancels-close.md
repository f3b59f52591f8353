# ioredis stayed on a former primary

**Found by** an independent test of failover. After a second `INFO`, or with pipelined writes, a connection that had been told `master` got `READONLY` instead of being closed.

**Cause.** Each `INFO` replaced the flag, and a connection with further submitted writes was exempt.

**Fix.** The flag stays set, and the connection is closed at the first rejection.

**Test.** `test_connection_that_was_told_master_never_gets_readonly` in `tests/fault/test_group_role_changes.py`.
