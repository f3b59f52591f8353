# Some restarts failed SQLite connections without a failover

**Found by** an independent test of the SQLite fixes. Release 0.4.0 does not have this fault.

**Symptom.** Connections failed with `SQLITE_IOERR` after the restart that turned a server into a group's first member, and after each
restart from a primary's 128th consecutive term on.

**Cause.** The lock epoch came from the term history, which begins with the group, keeps 128 terms, and is deleted when a server leaves its
group. After that deletion the epoch also returned to its first value, which revived connections from before a failover.

**Fix.** The epoch has its own file, `lock_epoch`. A member raises it before it stores another member's term or begins a copy, and nothing
else changes it. An unreadable file ends all earlier epochs. That costs 8 KiB, and two synced writes when a member begins to follow. A field in
`terms` was rejected, because it would not survive leaving the group.

**Tests.** `test_transaction_continues_while_its_server_founds_and_leaves_a_group`, `test_connection_continues_after_the_term_history_has_wrapped`
and `test_ended_lock_epoch_does_not_return_without_the_group`.
