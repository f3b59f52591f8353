# Code review

A model that had written none of the code read the supervisor, the worker, the commands, the platform
layer, the pool, the library, and the write, recovery and backup paths. For each store to shared memory
it asked what a kill or a pause next to it does, and for each loop what it costs with 100,000 volumes or
5,000 processes. All figures are from one 8-core VM with a load average of 20 to 45, so CPU times are
more reliable than wall times.

## Bugs

| Bug | Confirmed by | Fix |
|---|---|---|
| The slot of an exited process stayed active forever if the kernel did not release its robust mutex. The kernel stops after 2,048 list entries, and the OOM reaper can free the list first. Its pins would block every shrink, and a server process would never be replaced | A process that locks 2,048 other robust mutexes and exits was still listed after 30 s | The supervisor clears the mutex when `waitid` or the pidfd reports the exit |
| With the same cause in the supervisor, attached processes kept reading the dead instance after a restart (P3) | Restoring the mutex word after a kill gave a stale page | The next start clears the mutex if that pid no longer exists. Until then a write waits without a timeout |
| Each volume name outside a worker's cache of 4,096 took a scan of all volumes | With 100,000 volumes, one `MGET` of 1,024 keys took 53 to 56 ms in one step | A shared hash index of hints: 1.3 to 2.8 ms. An unknown name still takes a scan |
| `VOLUME.LIST` ran in one step | 100,000 volumes: 75 to 84 ms with 12-byte names, 184 to 224 ms with 127-byte names | 1,024 volumes per step. The longest step, which copies the reply, takes 9 to 12 ms and 20 to 32 ms |
| `VOLUME.LIST` could exceed the 32 MiB output buffer and abort the worker, because JSON replaces each byte that is not UTF-8 with three | Arithmetic; the test lists 100,000 such names | A 48 MiB buffer, which costs only addresses |
| `--huge-pages require` tested one huge page at the start, and then accepted small pages | Reading; the test disables transparent huge pages in the coordinator | A missing huge page fails the start or refuses the grow |
| The documented limit of a request id was 127 characters; it is 63 | Reading | The documentation |

`POOL.PROCESSES` needed no change: a round trip takes 5 to 15 ms with 5,000 workers.

## Merged reads

A cold scan issued one read per page. Now up to 16 prefetched pages that are adjacent in their volume
and on disk share one read, and a connection prefetches 256 pages instead of 64. After a failed or
overdue read, each page is read by itself, so that one bad sector fails only its page. The large buffers
are freed when no read is in use.

One worker, a 64 MiB pool, 512 MiB of checkpointed pages, a Unix socket; six alternating runs. The
timing client counted bytes; the tests check the contents.

| Workload | Before, MiB/s | After, MiB/s | Before, worker µs per page | After |
|---|---|---|---|---|
| `PAGE.SCAN` | 258 to 432 | 686 to 993 | 8.4 to 11.7 | 2.8 to 3.7 |
| `MGET` of 1,024 consecutive pages | 226 to 379 | 535 to 893 | 11.5 to 12.8 | 5.3 to 6.9 |
| `MGET` of 1,024 random pages | 225 to 362 | 174 to 341 | 14.4 to 17.1 | 12.5 to 16.1 |

The library and the checkpointer use the same code, and were not measured.

## Starting workers

The supervisor has two descriptors per worker. Each `fork` copied all of them and each child closed
them: at 5,000 workers, `close_range` took about 10 s of CPU time.

| Version | 1,500 workers: CPU s | Wall s | 5,000 workers: CPU s | Wall s |
|---|---|---|---|---|
| `fork` with every descriptor | 2.4 to 3.2 | 1.9 to 5.5 | 17.4 to 20.1 | 21 to 34 |
| One thread per fork, after `CLOSE_RANGE_UNSHARE` (one run) | | 6.5 | | 38 |
| One such thread per 32 forks (chosen) | 1.9 to 2.1 | 2.3 to 3.1 | 8.1 (one run) | 16 to 18 |

A thread per fork was slower than the original, apparently because the supervisor waits for each new
thread to get a CPU. A single replacement is therefore still forked directly. CPU time is now nearly
linear. Wall time on the overloaded machine is not, and [a quiet one](request-cost.md#starting-5000-workers) shows one cause.

## A rollback in a child of fork

An independent test of the documented promises (`test_sqlite_fork.py`) found that an acknowledged
SQLite commit kept 8 of its 100 rows after a child had closed the inherited connection. Refusing
every VFS call in the child was not enough: a rollback in WAL mode erases its frames from the shared
index directly. The fork handler now maps private zero pages over the index. It covers only the
regions in use, because strict overcommit would charge 256 MiB per connection to every child.

## Failing thread creation

`test_thread_limits.py` sets `RLIMIT_NPROC` to 0 in a running server.

| Finding | Change |
|---|---|
| `EAGAIN` became `kBusy`, which the volume manager reads as too many truncations. A volume command forced checkpoints and did not reply | `start_thread` returns `kResourceExhausted` |
| A `fleet` command threw at the first thread that failed, and so lost the results of the others | The calling thread takes the remaining hosts |
| A grow cannot finish its rollback, because releasing memory needs a thread too. The test first expected a prompt refusal | None: requests continue. The test expects the refusal once the limit is lifted |

Threads reserved at the start would let checkpoints and resizes continue at the limit. That was not tried.

## Found and not changed

| Finding | Effect |
|---|---|
| A closed connection's channel keeps up to 128 KiB of buffers | Memory follows the peak connection count: at most 8 GiB after 65,536 connections |
| The supervisor frees a closed connection's larger buffers itself, and each hole punch visits every worker's mapping | Many simultaneous closes with thousands of workers can delay the watchdog |
| Evicting a frame that was pinned scans the pins of every slot | 96 kB per such eviction with 1,500 slots, and up to 16 times that once a handle has held many pins |
| A batch is bounded by requests and reply bytes, not by time | `POOL.STATUS` takes about 1 ms with 5,000 workers, so a pipeline of them can occupy a worker for over 100 ms |
| A worker opens a volume file with a blocking `openat` | If the inode is not cached and the device stalls, the worker is killed |
| A kill between `shmget` and `IPC_RMID` at the start | One empty segment remains until `ipcrm` |

## Following the manual as an unprivileged user

| Bug | Fix |
|---|---|
| A restored copy that was started with the `--wal-dir` of its original replaced that log, with its acknowledged writes. Only the instance id was compared, and a restore keeps it | The existing log must also have one of the last four epochs |
| `data-dir =` followed by a non-breaking space named another directory | An unquoted value that starts or ends with one is an error |
