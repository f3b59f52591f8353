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

## Bugs found

| Bug | Method | Fix |
|---|---|---|
| After a crash between a commit and its history entry, the repeated id returned an outcome without `previous_pool_bytes`, `requested_bytes`, `phase_ms` and `killed_pids` | The recorded clients, at restarts 5 and 17 of the first two long runs | The outcome has every field. The previous size comes from the preceding entry |
| A child that was stopped between `fork` and `PR_SET_PDEATHSIG` outlived a killed supervisor with its sockets and its lock. No restart succeeded | Review; reproduced in 4 of 4 attempts. The failpoint `process.after_fork` comes after that window | The start kills it. Identifying it by its shared memory failed, because the segments are `MADV_DONTFORK`. It is now identified by its lock |
| A killed thread whose `/proc` state could not be read counted as fenced | Review; not reproduced | An unreadable state fences nothing |
| `is_in_system_call` stayed set after a kill, so a successor that was fenced before it took the connection kept it | Review; not reproduced | The supervisor clears it when the worker ends |

Not fixed: a start that changes the pool size replaces the request id in the manifest. If the instance
had stopped between that commit and its history entry, the id is forgotten.

## Result after the fixes

`pytest tests/fault/test_documented_behavior.py --full-size` on the sources of commit 0113c19, with the
same workload, seed and assertions, found no violation. Each run took under 90 s on a shared 8-vCPU VM.

| Modes | Restarts | SIGKILL | SIGSTOP | Resizes | `PAGE.SET` | Largest `MSET` | Backups |
|---|---|---|---|---|---|---|---|
| io_uring, concurrent, log | 18 | 823 | 74 | 436 | 22,437 | 138 | 18 |
| AIO, blocking, checkpoint | 18 | 838 | 65 | 394 | 15,950 | 125 | 18 |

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
