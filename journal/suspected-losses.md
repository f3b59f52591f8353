# Suspected losses of 0.4.0

Reading the code gave these suspicions. Those that were real have their own `bug-*.md`.

| Suspicion | Attempt | Result |
|---|---|---|
| Two first opens of a SQLite database truncate a commit | 60 races of three processes | No loss. Growth now uses `extend_volume`, which cannot truncate |
| A super-journal's deletion with an unknown outcome | The log failed at each of a commit's nine writes, with and without a kill | Always atomic |
| One random SQLite run lost three commits | Three runs without savepoints on the fixed code: 180 s, 16,078 commits | No loss. Too short to prove that SQLite's savepoints were the cause |
| Consistency across a primary's restart | 46 restarts under 58,141 checked requests | No violation |
| The sweep position's wrap | Reading only | Every comparison is modular |
| A started copy decides the original's writes in flight | Reading only | Possible only if the copy is not recognised as one |

Not tried yet:

- A restart recreates a renamed `--volume` as an empty one.
- Another program's failed sync of the log.
- Descriptors of deleted files after a member's copy.
- A removed file or directory before the monitor's next check; a truncation or rename in a gap of the log; a rollback within the witness
  file's 500 ms; a stopped or drifting clock in a group.
- From later tests: a delayed autoscaler grow after its budget was reassigned; a backup of an unsynced batch, then a power loss and a
  roll-forward; a log change that replaces a linked `wal`; the warm-up reading a half-copied page; `WATCH` of version 0 across a copy;
  an unreadable first checksum block that hides older volume files; an outdated `starts` file; a VFS shim that drops `SQLITE_FCNTL_PDB`.
- Possible outages: the restart's lock check with 100,000 volumes; `promote --force` on a full disk; an etcd without `/metrics`.
