# One connection of another user refused every later restart

**Found by.** An independent test of RESP clients.

**How it showed.** Each restart gave `process_blocked`, for a group lookup that had ended long before.

**Cause.** Cached results counted as undecided connections.

**Fix.** Only waiting sockets count.

**Test.** `test_finished_group_lookup_does_not_refuse_the_restart`.
