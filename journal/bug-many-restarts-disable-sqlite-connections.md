# Some restarts fail SQLite connections without a failover

**Found by** an independent test of the SQLite fixes.

**Symptom.** Connections failed with `SQLITE_IOERR` after the restart that turned a server into a group's first member, and after each
restart from a primary's 128th consecutive term on.

**Cause.** The lock epoch comes from the term history, which begins with the group and keeps 128 terms.

**Fix.** Open. A constant epoch for a history without another member's term was rejected: it would recur after the history is cleared
or has wrapped, and an old connection would then lose commits. A fix needs the epoch in a durable record of its own. New connections
work.

**Tests.** `test_connection_with_the_standalone_epoch_continues_in_a_group`, an expected failure.
