# The SQLite VFS: one write per commit, and locks that outlive the server

[Deferred commits and short connections](sqlite-deferred-commits.md) came later, and so did the [locks of the library](library-locks.md), which replace the file locks below.

## The journal

Debian's SQLite lacks `SQLITE_ENABLE_BATCH_ATOMIC_WRITE`, so most users commit through a rollback
journal. The first two options were counted, not built.

| Option | Per commit |
|---|---|
| A volume per journal file | Two volume operations of several syncs each, and two or three durable writes |
| A permanent journal volume | Three durable writes: journal, database, invalidation |
| Keep the journal in memory until the transaction outgrows one batch (chosen) | One durable write |

A batch is atomic, so a journal is needed only before a part of a transaction is stored. Single-row
commits run at 872 per second, and stock WAL with `synchronous=FULL` at 881.

The SQLite tests also passed once against SQLite 3.56 built with the batch option, apart from those
that start another program. CI calls the batch methods directly.

## Locks

| Option | Verdict |
|---|---|
| Lock words in the control segment | They vanish at a restart, which would abort every open transaction. |
| A lock file beside the socket | An instance can have two sockets, and so two sets of locks. |
| Write locks on the volume file | Members of `--socket-group` can only read it. |
| Read locks, then `F_OFD_GETLK` (chosen) | Needs no write permission and survives restarts. A write with an unknown outcome is repeated under the same lock. |

The first version returned `SQLITE_BUSY` at once, and a continuous writer starved the readers, whose
busy handlers sleep. Now a reader announces that it waits, and the next commit lets it go first.
Medians per second of three 1 s runs, at a load average of 45 on 8 vCPUs:

| | 4 readers beside a writer | That writer |
|---|---|---|
| `SQLITE_BUSY` at once | 797 (stock WAL: 119,313) | 512 (511) |
| Readers wait, and go first | 65,477 (181,373) | 216 (446) |

The writer loses half its rate and the readers gain a factor of 80, so the second version stays.

The locks were first on the volume directory, for all databases. Each `fcntl` scans every lock of its
inode, so 1,500 idle connections to one WAL database slowed another database to 3,475 reads and 566
commits per second. On each database's own volume file these are 82,953 and 1,887.

## WAL mode

With a rollback journal, readers are excluded for the whole durable write of each commit, and ran at 0.14
times stock WAL's rate beside a writer.

| Option | Verdict |
|---|---|
| Store the commit elsewhere first, and lock only to install it | The installation is a durable write too. Not built |
| Let readers copy the old pages of a commit in flight | A second snapshot protocol, which SQLite knows nothing of. Not built |
| WAL mode, with the index in a file | Members of `--socket-group` have no common writable directory, and any user can create a name in `/dev/shm`. Not built |
| WAL mode, with the index in a System V segment whose id is the position of a lock (chosen) | 2.2 to 2.6 times stock in three invocations |

The index's locks are words in that segment, and a file lock per connection only shows that it is alive. A
read transaction therefore makes no system call, and its cost does not grow with the connections.

`perf record -e cpu-clock` of one client, one run each:

| Transaction | Wall, CPU time | Kernel | SQLite | Python | VFS and library | libc |
|---|---|---|---|---|---|---|
| Read 1 row, `DELETE`, locks on the directory | 7.1, 7.1 µs | 29% | 19% | 16% | 16% | 14% |
| Read 1 row, `WAL` | 3.1, 3.1 µs | under 3% | 35% | 33% | 14% | 15% |
| Update 1 row, `WAL` | 525, 88 µs | 45% | 21% | 11% | 12% | 7% |

The remaining gap is the single-row commit: 0.53, 0.81 and 0.88 times stock in three invocations, and 0.79,
0.38 and 0.74 beside four readers. The VFS takes about 10 of its 525 µs, and 437 are the wait for the
wal_writer and the disk. The table for 5,000,000 rows in the manual predates the move of the locks.

## Assumptions about SQLite

- A WAL frame header arrives as a write of 24 bytes. With `synchronous=NORMAL` or `OFF` nothing else marks
  a commit before other connections can read it.
- `xFullPathname` reads the `socket` parameter. SQLite documents URI parameters for `xOpen` only,
  but passes the same buffer. Super-journal names have no parameters, so the path must hold the socket.
- The magic that ends a super-journal record arrives as a write of its own.

## Bugs

| Bug | Found by |
|---|---|
| A multi-database commit that failed in `SQLITE_FCNTL_SYNC` was stored anyway. The other database's rollback had deleted the super-journal, so SQLite skipped this rollback and then synced the buffered pages. The super-journal record is now stored or left incomplete. | `test_transaction_that_also_writes_another_vfs_is_refused` |
| A client that started during a server restart could not open its database. An open now waits. | The test with 64 processes |
| A journal stored under a RESERVED lock by a killed writer undid the next commit, if that commit opened no journal. Taking RESERVED now deletes it. | Review, then a failing test |
| A transaction over two databases was rolled back in one and committed in the other. The writer was killed after it submitted the deletion of the super-journal, and the fence waited only for page writes, so the deletion took effect between the two hot-journal checks. Both fence functions now wait for volume operations too. | `test_journaled_transactions_are_atomic_under_random_kills`, once in about eight runs on a slow machine. `test_reader_waits_for_the_super_journal_deletion_of_a_killed_writer` reproduces it by stopping the checkpointer. |
| SQLite ignores the result of `SQLITE_FCNTL_CKPT_DONE`, so after a failure there the connection gets a private WAL index. The last connection then took its closing checkpoint for complete and deleted the WAL, with every commit in it. Answering `SQLITE_FCNTL_PERSIST_WAL` was enough for 3.40, but 3.56 deletes even a persistent WAL when it leaves WAL mode. Now `xDelete` refuses. | An independent check, with `test_failed_checkpoint_keeps_the_wal`; then that test against 3.56 |
| SQLite 3.56 writes a frame's page before its header when it reuses the WAL. The VFS then saw no end of the commit, and with `synchronous=NORMAL` discarded it: the next reader got "database disk image is malformed". Either order now ends a commit. | Reading `wal.c`, then a run against 3.56. `CommitFrameIsStoredWithoutASyncInEitherWriteOrder` |
| A child of `fork` that closed a connection with an open rollback-journal transaction rolled it back without a lock, and undid 96 of the 100 rows that the parent had committed. Only connections with a shared WAL index were refused in a child; now all that held a lock are. | Review, then failing tests |
| Handles and connections attached again to a restored instance, because it keeps its id. Their locks were on deleted files, and a write to a volume that the backup lacked went into a new volume with the same id. They now compare the volume directory's creation time; its inode number can be reused. | Review, then failing tests |
| The first locks on the volume file used byte 0, which the checkpointer locks exclusively. | The SQLite tests hung |

The WAL tests fail without the flush after rewritten frame headers, the discarding of rolled-back frames, the
write fence or the private index; each was removed by itself.

The fault tests fail when the journal flush, the write fence or the closing of lock descriptors
after `fork` is removed; all three were removed in one run.

## Descriptors that the application closes

Closing a lock descriptor released its locks unnoticed, and the VFS then locked and closed whatever file got the number. A one-page
mapping now keeps the open file description, and so its locks. Each lock call first verifies the descriptor. Reads in WAL mode make no
lock call; one with a rollback journal verifies twice. CPU time of such a single-row read from Python, in three alternating runs on a
busy machine, with other changes to the library included:

| Verification | 0.1.0, µs | With it, µs |
|---|---|---|
| The library's guard: `F_GETSIG` and `statx` | 4.8, 5.8, 7.2 | 7.5, 7.0, 9.5 |
| One `lseek` that must return a random offset; chosen | 7.3, 6.0, 5.2 | 8.0, 7.4, 5.4 |
