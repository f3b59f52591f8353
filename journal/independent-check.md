# An independent check of the promises

**Problem.** The fault suite was written beside the code, and checks P1 to P5 on pages. The manual
promises more. This check started from the manual, and its author had written none of the code.

## Promises and their checks

[Guarantees](../docs/guarantees.md) names the tests of P1 to P5. The statements below had no test with
process faults and restarts under load, or none in this combination.
`tests/fault/test_documented_behavior.py` has one recorded client for each, with its own RESP codec.

| Statement | Check |
|---|---|
| A conditional write takes effect once, through RESP and the library together; a `CONFLICT` has no effect | Four clients increment one counter. Each count has one write, which was acknowledged or interrupted |
| A version never repeats | Each version has one content, and versions are in the order of the counts |
| The largest `MSET` is atomic across volumes, and a scan survives its worker | 1,024 pages in two volumes, scanned after each reply or disconnect |
| A client that half-closes gets its replies | A pipeline of 258 commands, with no byte after the last reply |
| A connection keeps its access level and RESP3 | The control password always gets `NOPERM` and a map |
| A connection survives its worker, also while it waits for a resize | Each lost connection overlaps a restart of the instance |
| A request id commits one generation and returns its outcome again | Each id is repeated after a disconnect, and earlier ids at random with either size |
| `POOL.CHECKPOINT` passes every earlier write | `checkpoint_lsn` is above that write's version |
| Counters include processes that have ended | No counter or histogram bucket decreases within a start |
| A backup has every earlier write, and no partial `MSET` | Taken during kills, then verified and exported |
| SIGTERM gives exit code 0; the same command line starts again; the witness accepts a crashed directory | At each restart |

A random child, of any role, gets SIGKILL up to 20 times a second and SIGSTOP once a second, also during
a start. The restarts follow SIGKILL of all processes, SIGKILL of the supervisor and SIGTERM in turn.
The test does not check the 2 s bound. A second test shows that the counter detects an outdated directory.

`tests/fault/test_mixed_clients.py` runs RESP, library and SQLite clients on one instance at once.

| Statement | Check |
|---|---|
| P1 to P5, with scattered writes that the checkpointer merges | `VerifiedLoad` and `Resizer`, with the 2 s bound outside outages. Every page is read after each outage |
| A SQLite commit is durable at every `synchronous` level, and a rollback has no effect | Each client appends what it sends, reads and gets acknowledged to a file. The final table has every such entry, and none without a `COMMIT` |
| A killed process's transaction is atomic, in WAL mode and over two databases; a reader has a current snapshot | Each transaction compares the sum of 600 rows with the last entry of each database |
| SQLite locks and transactions continue across a restart | Each failed statement overlaps a disk fault |
| Truncated and deleted pages never return, and a reused page table node shows no foreign page | Two sparse volumes are created, written, truncated, extended and deleted while library clients read them |
| A write that fails names its cause | The text of each error on a failing log and on a full one |

Server processes and clients get SIGKILL and SIGSTOP. In turn, the instance is killed, the power fails, log
writes fail, and volume writes fail until the log is full.

## Bugs found

| Bug | Method | Fix |
|---|---|---|
| After a crash between a commit and its history entry, the repeated id returned an outcome without `previous_pool_bytes`, `requested_bytes`, `phase_ms` and `killed_pids` | The recorded clients, at restarts 5 and 17 of the first two long runs | The outcome has every field. The previous size comes from the preceding entry |
| A child that was stopped between `fork` and `PR_SET_PDEATHSIG` outlived a killed supervisor with its sockets and its lock. No restart succeeded | Review; reproduced in 4 of 4 attempts. The failpoint `process.after_fork` comes after that window | The start kills it. Identifying it by its shared memory failed, because the segments are `MADV_DONTFORK`. It is now identified by its lock |
| A killed thread whose `/proc` state could not be read counted as fenced | Review; not reproduced | An unreadable state fences nothing |
| `is_in_system_call` stayed set after a kill, so a successor that was fenced before it took the connection kept it | Review; not reproduced | The supervisor clears it when the worker ends |
| In WAL mode, the last connection deleted the WAL after a closing checkpoint that had failed, and lost its commits | Review; reproduced in 3 of 12 cases of `test_sqlite_disk_errors.py` | The VFS keeps the WAL after such a failure |
| With `synchronous=OFF`, a killed writer's transaction over two databases was committed in only one | The recorded SQLite clients | The manual states the limit. SQLite then creates no super-journal, on ordinary files too, as `strace` showed. That client now uses `EXTRA` instead of `OFF`; the WAL client still uses `OFF` |
| The manual said that an attached process remaps in its next call. A call that starts before its slot is admitted keeps the old mapping, also after the commit of a grow | Spin, with an assertion that allowed this only at the end of a shrink | The manual. The mapping is extended on demand, so no page is wrong |

Not fixed: a start that changes the pool size replaces the request id in the manifest. If the instance
had stopped between that commit and its history entry, the id is forgotten.

## Result after the fixes

On commit d35598b, both files found no violation with `--full-size`, and all 305 tests of `tests/fault`
passed. The machine was a shared 8-vCPU VM with a load average of about 20.

| `test_documented_behavior.py` | Restarts | SIGKILL | SIGSTOP | Resizes | `PAGE.SET` | Largest `MSET` | Backups |
|---|---|---|---|---|---|---|---|
| io_uring, concurrent, log | 18 | 1,483 | 98 | 352 | 13,038 | 182 | 18 |
| AIO, blocking, checkpoint | 18 | 1,252 | 87 | 357 | 13,623 | 166 | 18 |

Each run below had 360 kills and 24 stops of server processes, 360 kills of clients, and 6 outages of each
of the four kinds.

| `test_mixed_clients.py` | Resizes | Page operations | Slowest request | Library batches | Volume operations | WAL commits | Two-database commits |
|---|---|---|---|---|---|---|---|
| io_uring, blocking, log | 857 | 526,056 | 1.19 s | 36,427 | 6,008 | 2,286 | 409 |
| AIO, concurrent, checkpoint | 552 | 527,440 | 1.31 s | 39,848 | 6,841 | 2,426 | 454 |

An earlier run, at a load average of 33, had a request of 3.2 s. It ended early, most likely because the
test expected the wrong error text for a repeated `VOLUME.DELETE`, and that request was not identified.

The README's quick start worked for a new user without privileges, in a fresh clone. The packages were
already installed.

### The check can fail

Five tests change a database or a volume behind the record. Each bug below was also planted in the
product, with one default-size run of `test_mixed_clients.py` on d35598b and one on an earlier commit.

| Planted bug | Runs that failed | Symptom |
|---|---|---|
| A WAL commit is not stored | 2 | A stale entry |
| A journal is deleted instead of stored with its super-journal record | 1; it needs a kill inside that commit | A client's check |
| An early checkpoint outlives its log position | 2 | `CORRUPT` pages |
| The checkpointer does not sync the pages | 2 | `CORRUPT` pages |
| The entries of a deleted volume are not cleared | 2 | A page of another volume; a crashed client |
| A full log is reported as a failing one | 2 | The error text |

## Review of edited tests

| Edit | Verdict |
|---|---|
| A `cut_power` rule counts as fired only after the cut | As strict, and the diagnosis holds: the start failed with `EIO` from listing its directory, which the file system returns while its power is off, whatever the server has stored |
| The model lets a deferred attached process run on an older mapping | Weaker, because the code is. The assertion that no access touches released memory is unchanged, and a new one ends the deferral with the resize |
| The system call test accepts `futex` or `write` | As strict for hits, which must make no call. The edited line shows only that the trace works |
| The takeover test's worker lives up to 3 ms under ASan | The same assertions. One run had 423 kills, and the release build 460 |

## Review of earlier changes

**The handover from a fenced worker** loses and repeats no byte or write. The flag covers each call that
changes a stream or its buffers; `shutdown` is outside it, and repeating it is harmless. A successor
submits a write only if the channel's count shows none, and repeats a lost notification. A worker that is
fenced within the few stores of a submission keeps all of its connections until it ends.

**The test that no longer waited for `POOL.WORKERS`** had become weaker, because it never read the reply.
It now requires `OK` after the join. **The larger log in the test of a late volume write** keeps the
overwrite, the checkpoint and the final crash, so it detects the same damage.

## Single runs without a test

| Case | Result |
|---|---|
| A 128 MiB pool on hugetlb with `vm.nr_overcommit_hugepages=64`, later 0 | Three grows beyond the limit were refused with `insufficient_memory` and left `HugePages_Surp` unchanged. A grow to the limit committed. All 20,000 pages were intact, and no process was replaced |
| `volume adopt` and `export` of a PostgreSQL 18.6 heap file with 1,728 pages | Identical bytes; `pg_checksums` passed, and PostgreSQL counted all 200,000 rows |
| Two to five WAL clients without pauses, with 10 MB transactions, `VACUUM` and every checkpoint mode, on pool pages of 4, 8 and 32 KiB (d35598b) | 1,809 kills of clients and 72 of the instance; 4,531 commits, none lost or partial, and no failed statement |
| `POOL.CANCEL` during the second barrier, under load with 32 workers; 14 kills of the coordinator in the rollback (d35598b) | 23 rollbacks in concurrent mode, each to the old size in every process. In blocking mode all 30 cancellations came too late |
