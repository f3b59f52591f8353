# Locks in the library: a table that outlasts the server, and a segment as a process's sign of life

The SQLite extension locked bytes of each database's `volumes/ID.pages`, and kept a second lock table in its WAL index. The next store has no file per volume, and each further
integration would have had to copy both mechanisms. File locks also end when the application closes descriptors, which on overlayfs needed a thread per write transaction and left two known issues.

The manual promises that SQLite's locks and transactions continue through a restart or a crash of the server. That decided most of what follows.

## Where the locks are

Only the chosen options were built.

| Option | Verdict |
|---|---|
| In the control segment, released by the supervisor | They end with a crash or a change of the layout, and every open transaction with them. A stopped supervisor would release nothing |
| File locks on one lock file | Each `fcntl` scans all locks of the inode, which [had slowed reads 24 times](sqlite-vfs.md#locks). The descriptor problem stays |
| A lock file per volume | The same descriptor problem, and the files that the store wants to lose |
| A segment per volume | Each short connection with a rollback journal would create one |
| One segment per instance, which its users keep in existence (chosen) | No restart affects it |

A start finds the segment by its size, creator and key among the host's segments. A file with its id could be lost or outdated. The supervisor creates it at the first request: a client cannot,
because a start could not tell a group member's segment from a forgery. An instance without locks has none. If a start cannot adopt a segment that still exists, older handles fail.

So the supervisor does not release locks. The next contender does, and works while the server is stopped.

## How a death is known

| Option | Verdict |
|---|---|
| The slot's robust mutex | It ends with its thread, and SQLite connections move between threads |
| A file lock that a mapping keeps | Lost with the descriptor on overlayfs |
| A file lock on a memfd | The next start cannot get the memfd back |
| A pid and its start time; a semaphore with `SEM_UNDO` | Both survive `exec` |
| A removed System V segment that only the process has attached (chosen) | It ends exactly with the address space. `SHM_STAT_ANY` tests it for any user |

The cost is one of `kernel.shmmni`'s 4,096 segments per process. Mode 0444 with `IPC_STAT` would have let any user attach a token and so keep a dead process's locks.

## The protocol

Each owner has a record, sets its bits there and then searches the other records of its volume. A lock word per volume would be faster with many owners, but needs an entry per volume id that
somebody reclaims, without a mutex that a stopped process could hold. A count of exclusive requests spares shared requests the search.

Whoever erases a dead record, closes an owner or releases with a write in flight first increments a count, and the next acquisition then runs the write fence. So the fence costs nothing otherwise,
where `pagepool_wait_for_orphaned_writes` reads every slot. The extension still runs that fence itself, and acquires without a handle: its WAL readers must not wait, and its reads continue while a write is undecided.

`tests/lock_interleavings` stops or kills simulated processes before any atomic operation. It failed for each of six deliberate faults: no fence count, that count after the erasure, an erasure
without compare-and-swap, the request count after the search, the stores of a downgrade swapped, and no probes for dead records.

Nanoseconds per acquisition and release, three runs on 32 vCPUs at a load average of 58:

| | Alone | Beside 1,500 idle owners of the volume | Beside 20,000 |
|---|---|---|---|
| `F_OFD_SETLK`, `F_OFD_GETLK`, the fence for orphans, and the unlock | 1,730 to 1,880 | | |
| Shared | 90 to 114 | 88 to 104 | 110 to 117 |
| Exclusive | 112 to 126 | 2,800 to 4,700 | 33,000 to 41,000 |
| Shared, and exclusive, without a handle | 27, and 32 to 44 | 28, and 2,800 | 27, and 37,000 |

The exclusive search covers the most owners that the volume has had while the segment exists. The earlier WAL locks searched every connection too.

## SQLite

`benchmarks/sqlite_speed.py --seconds 1 --repeats 1 --rows 100000`, three alternating runs at a load average of 100. The rates of writes varied by a factor of 6 for stock SQLite too, and show nothing.

| Read 1 row, thousands per second | 0.5.0 | Now |
|---|---|---|
| `WAL` | 251, 233, 196 | 177, 204, 269 |
| `DELETE` | 81, 93, 83 | 143, 114, 178 |

So the two releases also ran in turns of a few milliseconds, on tmpfs. Median microseconds of CPU time in 41 turns, Python included:

| Transaction | 0.5.0 | Now |
|---|---|---|
| Read, `WAL` | 2.40 | 2.46 |
| Read, `DELETE` | 8.8 | 5.8 |
| Empty write, `WAL` | 4.5 | 4.2 |
| Empty write, `DELETE` | 16.8 | 8.8 |
| Open, read and close, `DELETE` | 95 | 63 |
| The same in `WAL` beside another connection, and alone | 172, 204 | 117, 158 |

## The extension of 0.5.0

It would lock files that no newer connection looks at, so it must not reach a page.

| Option | Verdict |
|---|---|
| Let its `openat` of the volume file fail | It checks once per start and before each operation, so a write that has passed the check is still applied |
| Raise the lock epoch at the upgrade | It would also fail applications that follow the manual |
| Refuse its handles where they move to the new library (chosen) | Each must pass there. The library finds the extension on the stack, by its symbols. My first version looked only at the direct caller, which is another library if the handle has moved before |

With the real 0.5.0, three writers ran through `pagepool restart`, a kill, a clean stop, and a restart from a 0.5.0 of another layout, in `DELETE`, `WAL` and deferred mode. Two were paused across the upgrade and resumed beside two new writers.
In all twelve runs the old ones got only errors from then on, and no increment was lost or repeated.

## The lock descriptor

The plan was a new file for `pagepool_open_lock_descriptor`. But a process that is attached through the upgrade keeps its lock on the old inode, and would exclude no process that opens the new one.
So the inode stays that of `volumes`, and everything else has left it. A store without volume files must keep that directory, or rename it. Its creation time also tells handles of a restore.
