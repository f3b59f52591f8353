# A SQLite connection accepted a rolled-back directory in a new thread

**Found by** an independent test of the SQLite extension.

**Symptom.** An older copy was put over a stopped server's data directory. An open WAL connection then committed from a new thread, by
its outdated index, and that commit was lost.

**Cause.** Each library handle checks that a start continues the history that it has seen. A connection uses the handle of whichever
thread calls it, and a new handle has seen nothing. A new process likewise took over the index that an idle connection had kept.

**Fix.** A connection keeps the result of `pagepool_get_progress` after each call, and passes it to `pagepool_check_progress` whenever
it changes handles. Writers and checkpointers also leave theirs in the WAL index, and a new connection rebuilds an index that fails the
check. One record per process was rejected, because it would need a lock around every call. Comparing start epochs was rejected,
because they recur after a rollback.

**Tests.** `test_connection_detects_a_rollback_in_place_in_a_new_thread` and
`test_new_connection_uses_no_wal_index_from_before_a_rollback_in_place`.
