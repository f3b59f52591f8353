# SQLite lost commits after a failover and a failback

**Found by** independent tests of the known limits and of a group's catch-up.

**Symptom.** The primary moved to another host and back, while one connection stayed open on the first host. If it was in a transaction,
its commit overwrote the other host's commits. If it was idle in WAL mode, even new processes missed those commits and overwrote them.

**Cause.** File locks and the WAL index are local to a host and outlast the server, and the library followed each new term silently.

**Fix.** A primary publishes a *lock epoch*, which [rises](many-restarts-disable-sqlite-connections.md) before it follows another member. A handle that has set an
epoch fails in a later one. The wal_writer and the checkpointer check it again, since a process can be paused after its own check. Each SQLite
connection sets the epoch in which it was opened, also for deleting a journal. The WAL index stores its epoch in bytes that release 0.4.0
leaves zero, and a new connection rebuilds an index of another epoch.

| Rejected | Reason |
|---|---|
| Compare terms | A restart of the primary begins a term too, and transactions must continue through it |
| Check the epoch only when taking a lock | A commit on a standby waits for the promotion, and would then be written |
| Let idle connections continue | Their parsed schema and cached pages are validated by counters that recur after `promote --force`; the header of an empty WAL's index always recurs; and the other host may have deleted the WAL or left WAL mode |

**Cost.** Applications open new connections after a failback. The library has two more functions, and the shared memory another layout.

**Tests.** `tests/e2e/test_sqlite_group.py`.
