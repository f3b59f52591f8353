# A clean stop lost deferred commits

**Found by.** An independent test of the core.

**How it showed.** SIGTERM during a log stall of 3 s gave exit code 0, and 2 of 20 SQLite commits were left.

**Cause.** Each phase of the stop ended after 500 ms, complete or not, and nothing was replaced during a stop.

**Fix.** While a returned deferred write is not in the local log, the stop stays in its phase and keeps supervising the services, so a
killed or stopped wal_writer is replaced. After 60 s, or if the log discards the writes, it exits with 1. Workers, the file monitor,
`metrics` and `tls_proxy` end at once, because their listeners are closed. A group's primary waits for its own log only: when a whole group
is stopped, no standby is left to confirm. A stop on a stalled disk can now take 60 s longer.

**Test.** `tests/fault/test_clean_stop.py`.
