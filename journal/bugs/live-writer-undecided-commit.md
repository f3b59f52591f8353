# A living writer's failed SQLite commit took effect under another's lock

**Found by** an independent test of the SQLite extension.

**Symptom.** The log failed during a commit, whose process stayed alive. Another transaction began, the server was restarted, and that transaction committed.
With a rollback journal the database was corrupt. In WAL mode, the next recovery lost that commit.

**Cause.** The start applied the undecided write. The fence of each lock reported such writes only for handles that had ended, but a living process releases its
locks after a failure too. A connection with `locking_mode=EXCLUSIVE` and no journal file missed its own write in the same way.

**Fix.** `pagepool_wait_for_orphaned_writes` fails while any request is undecided, and a connection also calls it after its own failure.
[Reads continue](log-failure-fails-sqlite-reads.md), except in processes that still have the extension of 0.4.0. Detaching the failed handle was rejected,
because every program with file locks would have to do it.

**Tests.** `test_transaction_fails_once_the_failed_commit_of_a_live_writer_is_applied` and `test_exclusive_connection_fails_once_its_own_failed_commit_is_applied`.
