# SQLite: deferred commits, short connections and the cost of a durable commit

All figures are from one Python process with SQLite 3.40.1 on an 8-vCPU VM, whose speed varied by half between runs.

## Deferred commits

SQLite documents that with `synchronous=NORMAL` in WAL mode a commit survives a crash of the application, and may be rolled back by a
power loss. It assumes that the loss also ends every connection. Here the instance can crash alone, and the WAL index and the page caches then
describe frames that do not exist. A later durable commit would follow a gap in the checksum chain and be lost at the next recovery, and a
checkpoint would copy stale frames into the database.

| Option | Verdict |
|---|---|
| Buffer commits in the connection | A killed application loses them. Not built |
| Keep the last frames in the index's segment too, and write them again after a crash | Open connections would lose nothing. But it needs a second log with its own reclamation, and a redo that excludes an idle writer. Not built |
| Rely on the library's report of lost writes | It is per handle. Connections share handles and move between threads, and a connection that read from its cache has no dependency |
| Record one page and version of the last deferred write beside the index (chosen) | The instance keeps a prefix, so that version proves all earlier ones. The check is one pin |

A connection checks the record when it takes a lock, after each read and before each write. Reading it through the deferred handle makes the
library refuse the following write after a loss, which closes the race between the check and the write. Reading it through the durable handle waits
for the disk, so that is also the sync. Whoever finds a loss zeroes the index header, and SQLite's own recovery rebuilds the index.

Reading `wal.c` ruled out three simpler variants:

- **Zeroing the header without the write lock.** `walFrames` takes a changed header for its own earlier spill, and overwrites committed frames.
- **Waiting for durability in `xShmLock`.** SQLite compares the header again after the lock, so beside a busy writer it would retry until `SQLITE_PROTOCOL`.
  A connection without the parameter waits at its first read instead.
- **Deferring the first commit of a WAL.** The header of an empty WAL is always the same, so after a loss a connection would keep a cache from before the last checkpoint.

Eight checks were removed one at a time. `test_sqlite_deferred.py` failed without six of them, and got a test for each of the other two: the check after
a read of the WAL, and the one before a checkpoint's writes. Five power losses of a VM under load left a consistent database, and happened to lose no commit.

SQLite's `mptest` passed with 3.40.1 and 3.56, with and without the parameter, during 254 resizes: `multiwrite01` and `crash01` in four journal modes, and
`config02`. Its `config01` runs no test on a VFS other than `unix`.

The first power loss tests failed because their clients outlive the simulated loss, which had replaced the volume file that they locked. They now make that file durable first.
The first client of the random test never reopened a connection, and so stayed failed after a checkpoint that could not write, as documented.

## Failing a read-only commit

A transaction without a write lock must not commit once a crash has lost what it read. Its `COMMIT` calls only `xShmLock` to unlock, whose result SQLite ignores. With a private index and
cached pages, or under an open cursor, SQLite calls the VFS at no point from `BEGIN` to `COMMIT`. So no VFS method can do it.

| Option | Verdict |
|---|---|
| A read in an explicit transaction waits until its snapshot is durable | Built first. `BEGIN; SELECT; UPDATE` fell to the rate of `FULL`, and it missed an open cursor, `locking_mode=EXCLUSIVE` and a first read by a write of a temporary table |
| Every read without a write lock waits | Alternating writes and reads would run at the rate of `FULL` |
| The commit hook | SQLite calls it only for a transaction that writes |
| A trace callback, which SQLite calls at the start of each statement (chosen) | It makes the test when `COMMIT`, `END` or `RELEASE` starts, and nothing waits |

A connection has one trace callback, and no call reads it. So an automatic extension sets it before the application can, and a statement that it has not seen gets durable reads and commits.

There were three ways to fail the statement from the callback. `sqlite3_interrupt` also fails the following `ROLLBACK` while a cursor is open. A nested `ROLLBACK` gives "no transaction is active",
which the random test's client rightly refused, since the manual promises `SQLITE_IOERR`. A temporary virtual table whose `xSync` fails gives that code; the `ROLLBACK` remains for `query_only`.

Per second, in three alternating 1 s runs of one Python process on a busy 32-core host:

| | Waiting reads | Trace callback |
|---|---|---|
| `BEGIN; SELECT; UPDATE; COMMIT`, 500,000 rows | 413, 530, 506 | 24,869, 32,345, 40,983 |
| The same with `BEGIN IMMEDIATE` | 27,877, 31,568, 30,751 | 30,682, 29,950, 35,217 |
| Point reads of an unrelated in-memory database, in thousands | 450, 555, 763 | 470, 612, 728 |
| Scans of its 100,000 rows, with one callback per row | 30, 34, 50 | 29, 30, 46 |

## A connection per request

Requests per second; each row adds to the previous one. Only the last row is a median of three runs; each run was beside one of the stock VFS.

| Change | `DELETE` | `WAL`, the only connection | `WAL`, beside another |
|---|---|---|---|
| Before | 1,238 (0.09x) | 529 (0.20x) | 294 (0.05x) |
| Keep the attachment | 10,295 (0.75x) | 3,746 (1.4x) | 534 (0.09x) |
| No 1 ms wait for readers when a WAL connection closes | | | 2,700 (0.53x) |
| The clock instead of `std::random_device`; fewer checks of a new descriptor | 8,070 (0.95x) | | 3,986 (0.63x) |
| One lock descriptor per connection | 7,983 (0.86x) | 3,614 (1.2x) | 4,332 (0.82x) |

Only the server that was opened last is retained, so a process that visits many servers keeps one. An idle attachment is reused only if the socket file is
the same, which costs one `stat`. Otherwise a restored copy would be refused, and a changed link would lead to the old server.

Beside another connection, mapping and unmapping the index is about a third of the time. Keeping that mapping was not built: each process would
keep a segment that all connections have left, and they count against `kernel.shmmni`.

## Commits with `synchronous=FULL`

Both systems issue one write and one flush per commit in WAL mode. One commit of each from a trace of the scheduler and the block layer, in µs:

| | Stock | pagepool |
|---|---|---|
| SQLite, the VFS and the wal_writer compute | 45 | 59 |
| The write: 8 KiB; 12 or 20 KiB | 73 | 85 |
| From its completion to that of the flush, with the wake-ups on that CPU | 110 | 129 |
| Waking the wal_writer, waking it again after the flush, and waking the client, each on another idle CPU | | 129 |

Commits per second over the stock VFS, in three alternating runs:

| Variant | Ratio |
|---|---|
| As it is | 0.62, 0.61, 0.51 |
| The client spins for up to 1 ms instead of sleeping | 0.73, 0.90, 0.74 |
| The wal_writer never sleeps | 0.15, 0.54, 0.39 |
| Both | 0.17, 0.28, 0.09 |
| All processes on one CPU, for stock too | 0.99, 0.83, 1.27 |

So the wake-ups between CPUs are the gap. We expected polling to remove them, but a polling wal_writer is slower, presumably because it delays the
kernel thread that issues the flush. A spinning client takes a whole CPU from a host that may need it, and still misses the goal, so neither was kept.
Each was one line, in `Attachment::sleep_once` and in `run_service`.
