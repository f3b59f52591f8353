# The SQLite VFS: one write per commit, and locks that outlive the server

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
| Read locks on the volume directory, then `F_OFD_GETLK` (chosen) | Needs no write permission and survives restarts. A write with an unknown outcome is repeated under the same lock. |

The first version returned `SQLITE_BUSY` at once, and a continuous writer starved the readers, whose
busy handlers sleep. Now a reader announces that it waits, and the next commit lets it go first.
Medians per second of three 1 s runs, at a load average of 45 on 8 vCPUs:

| | 4 readers beside a writer | That writer |
|---|---|---|
| `SQLITE_BUSY` at once | 797 (stock WAL: 119,313) | 512 (511) |
| Readers wait, and go first | 65,477 (181,373) | 216 (446) |

The writer loses half its rate and the readers gain a factor of 80, so the second version stays.

## Assumptions about SQLite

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

The fault tests fail when the journal flush, the write fence or the closing of lock descriptors
after `fork` is removed; all three were removed in one run.
