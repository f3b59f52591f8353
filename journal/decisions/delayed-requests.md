# Requests that outlive their connection or their volume's name

## A closed connection

A client timed out on a stopped worker, reconnected and wrote a newer page. The worker's successor then
ran the old write.

| Option | Result |
|---|---|
| Rely on epoll's hang-up event | A worker can be stopped after `epoll_wait` returns, and a successor runs before its first event |
| `poll` before the first submission of a batch | Chosen. 2.1% of the worker's samples in `perf` with unpipelined `SET`s, about 0.5 µs each; reads do not pay it |
| Drop requests after a FIN | Breaks clients that half-close |
| Delay new connections until half-closed ones have finished | Misses a retry on a pooled connection, and lets one client block others |
| `CLIENT KILL` as a fence | Chosen. No check can replace it: a pause can follow the check, and submitted writes of different channels have no order |

The fence needs ids that are not reused, so an id is no longer the channel index. Names serve a client
that has crashed and lost its id. They select only older connections, because a fence can be delayed too.

## A renamed volume

`VOLUME.DELETE` resolved its name in the worker and so followed the volume through a rename. The
checkpointer now resolves it. A `SET` had the same fault: it could change the volume after the rename's
reply. Checking a name version for each page in the wal_writer would add work to every write. Instead the
rename waits for the worker steps that were running at its publication, and then for the submitted writes.

These keep an id on purpose, since ids are never reused: a running `PAGE.SCAN`, the library, and through it
the SQLite VFS. `WATCH` and `EXEC` compare a count of all renames, which is simpler than a version per name.
