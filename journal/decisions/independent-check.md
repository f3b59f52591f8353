# An independent check of the promises

**Problem.** The fault suite was written beside the code, and checks P1 to P5 on pages. The manual
promises more. This check started from the manual, and its author had written none of the code.

## Promises and their checks

[Guarantees](../../docs/guarantees.md) names the tests of P1 to P5. The statements below had no test with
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

## The check of cd5d8bf

With `--full-size --fault-seed 6311`, the first run of the four tests [below](#the-check-of-4278fe8) found no violation, at a load average of up to 25.
The mixed clients had 1,348 resizes, 1,003,756 page operations and 6,305 SQLite commits over both backends; the slowest request took 1.16 s.
The watchdog's page fault queue and the release's smallest slice were only read: these runs have neither hugetlb nor 200 processes.

## The check of 4278fe8

Workers now limit io_uring's threads, and the library limits its prefetches. Each case is one run with io_uring.
Stuck reads take 5 s, and ran with and without a busy device, as [below](#the-check-of-9aaa467). No page was wrong.

| Case | Result |
|---|---|
| Up to 24 stuck reads of an `MGET` or `PAGE.SCAN`; up to 31 of separate `GET`s or asynchronous library reads | 0.5 to 0.6 s |
| 32 stuck reads in one worker or handle | Not fixed; now a stated limit of P4, since any bound on reads in flight has such a case: 5.0 s, also for 8 further `GET`s whose reads are not stuck. No entry of the fetcher is free for a repetition |
| Stuck reads of `read_pages` or `scan_pages` | 0.5 s for up to 24. On a busy device 0.5 s for 8, 5.0 s for 9 and 10.5 s for 24: only 8 start, so the ninth is a repetition and outside P4 |
| Threads in a device stall | 5 per worker, and at most 10 per attached process with `read_pages` or `prefetch_pages`. No test checks the latter |
| The same with 64 asynchronous reads per handle | Not fixed; now stated in the manual: 33 threads in 33 of 40 processes, because these reads are not prefetches. 1,500 such processes would exceed a `kernel.pid_max` of 32,768 |
| The limits of the application's own io_uring | Unchanged |

Both edited tests are stricter. With `--full-size --fault-seed 5207`, the first run of each recorded test found no
violation, at a load average of up to 26 on 8 vCPUs. The 600 interrupted resizes had 217 rollbacks.

| Test | io_uring | AIO |
|---|---|---|
| `test_mixed_clients.py` | 806 resizes, 485,552 page operations, 3,441 SQLite commits; slowest request 1.06 s | 552, 495,561 and 3,035; 1.11 s |
| `test_documented_behavior.py` | 712 kills, 380 resizes, 16,418 `PAGE.SET`, 18 backups | 693, 420, 15,029 and 18 |
| `test_deep_log.py` | 431,201 page operations | 428,669 |

## The check of 9aaa467

That commit lets a repetition bypass the limit of 8 reads. Each case is one run with io_uring. The first
three have one worker, 72 prefetches of idle handles that make the device appear busy, and reads delayed by 5 s.

| Case | Result |
|---|---|
| The first 7, 8, 9 or 16 reads of an `MGET` are stuck | 0.5, 0.5, 5.0 and 5.0 s. `strace` shows that the ninth read repeats the first page, so the last two are outside P4 |
| 8 stuck reads of an `MGET`, and 8 other clients with one miss each | **Violates P4**: all take 4.9 to 5.0 s, against 0.4 to 0.5 s with 7 other clients. Stuck and queued reads occupy all 32 entries of the fetcher, so no repetition starts. Fixed in 4278fe8: 0.5 s for the `MGET`, and no delay for the others |
| A `GET` is queued behind stuck reads, and its repetition is stuck | 4.3 s, although only one read of its page reached the device. The reworded exception to P4 allowed this; the earlier one did not. Fixed in 4278fe8: 0.5 s, with the earlier wording |
| A device stall with 32 workers and 16 misses each | 22 or 23 threads per worker, because repetitions have no limit. `test_device_stall.py` allowed 11, but has two readers per worker. Fixed in 4278fe8: 5 threads |

The full-size run on this commit was interrupted after about 20 s, before any of its long tests had a result.

## The check of 784d68c

Each change since d35598b was reviewed. These statements got a test:

| Statement | Test | Check |
|---|---|---|
| P1 and P3 with up to 16 log batches in flight | `fault/test_deep_log.py` | 16 delayed log writes are released in any order, and then the `wal_writer`, a write, the power or the instance fails |
| Writes fail once the log has failed five times | `fault/test_slow_log_errors.py` | Three batches, and one error per 100 ms |
| P2, P3 and P5 for an attached process with threads, pins and forks | `fault/test_interrupted_resizes.py` | Resizes among four sizes are cancelled or lose their coordinator. The pool's resident memory then equals its committed size |
| P4 for an attached process with `RLIMIT_AS` or `mlockall` | `e2e/test_library_limits.py` | It writes and reads after each resize |
| A child can close an inherited SQLite connection | `e2e/test_sqlite_fork.py` | The parent's commit is complete in 48 combinations |
| A closed connection's buffers are freed | `e2e/test_connection_memory.py` | Also after a kill of its worker, and if new connections follow at once |

### Findings

Each came from the review, and was then reproduced on a running server.

| Finding | State in 784d68c |
|---|---|
| A child that closed an inherited WAL transaction erased its frames from the shared index. The parent's acknowledged commit updated 8 of 100 rows, and `integrity_check` passed | Fixed |
| With several batches in flight and errors 150 ms apart, no failure counted. Writes had no reply after 99 errors in 15 s | Fixed |
| Unmapping aborted an attached process at a grow under `RLIMIT_AS`, and at a shrink after `mlockall(MCL_FUTURE)` | Fixed |
| With slow checkpoints and a full log, no write completed for 7 s at a time. This was first taken for the cause of a 33 s write stall, which came from exhausted process ids instead | Fixed |
| One read on a busy device lowered the limits of the application's own io_uring to one thread | Fixed |
| A sync that failed with `ECANCELED` was repeated and trusted. Acknowledged pages were `CORRUPT` after a restart | Fixed |
| With over 52 reads in flight, 8 stuck reads of one process keep its other reads and their own repetitions from being submitted. With a delay of 5 s, an `MGET` took 0.5 s for 7 such reads, 5 s for 8 and 10 s for 16 | Fixed in 4278fe8: 0.5 s for 8, 16 and 24 |
| Reads that an idle library handle has prefetched count as in flight. Three such handles made the device appear busy for the case above | Left: it costs each miss a context switch, and limits a library handle to 8 prefetches in flight |

### Result

With `--full-size --fault-seed 4101`, the first run of each test found no violation. The machine was a
shared 8-vCPU VM with a load average of about 13.

| Test | Faults in each run | io_uring | AIO |
|---|---|---|---|
| `test_mixed_clients.py` | 360 kills and 24 stops of server processes, 360 kills of clients, 24 outages | 811 resizes, 512,818 page operations, 2,818 SQLite commits; slowest request 1.12 s | 522, 522,415 and 2,474; 1.16 s |
| `test_documented_behavior.py` | 18 restarts, about 1,100 kills and 75 stops | 256 resizes, 13,335 `PAGE.SET`, 18 backups | 258, 10,940 and 18 |
| `test_deep_log.py` | 16 of each of its four faults | 427,594 page operations | 440,957 |

`test_interrupted_resizes.py` had 300 resizes with transparent huge pages and 300 with small pages; 213 of
them were rolled back. In a single run per backend without a test, `RLIMIT_NPROC` was 0 ten times for 3 s
under the recorded load, with kills of each role. No page was wrong, and the server recovered each time.

Not run: hugetlb, a CPU quota, and 1,500 processes. Their changes were only read.

| Planted bug | Test that failed | Symptom |
|---|---|---|
| Batches beyond the fourth are not synced | `test_deep_log.py` | Lost writes |
| A rollback keeps the extents that were populated | `test_interrupted_resizes.py --full-size`, in one of its two cases | 64 MiB too many |
| A grow maps the wrong offset | `test_interrupted_resizes.py` | A failed assertion |
| Closed connections are not queued for release | `test_connection_memory.py`, unless new connections follow | The memory stays |
| A conditional write ignores unpublished writes | `test_documented_behavior.py` | A repeated count |
| A WAL commit is not stored; the pages are not synced | `test_mixed_clients.py`, for each | A client's check; no further commit |

The other three new tests fail on the commits before their fixes.

### Edited tests

| Edit | Verdict |
|---|---|
| The recorder exempts resizes, checkpoints and scans that end in an error from the 2 s bound | Correct. Successful ones never had that bound, and the error still needs an outage |
| The kept-instance test's last run only reads | As strict. The assertion is the same, and new writes could only hide the difference |
| Two edits of `test_mixed_clients.py` before its first commit | No earlier version exists to compare. It accepts an error for a repeated volume command only after a lost reply or a disk error |
| The miss ratio curve gets a second pass of reads | The same seed and tolerance, but narrower: the curve after one pass, 0.16 against a measured 0.12, is no longer tested |
| The node tests allow one node that stays in the queue | Stricter: a third cycle, and the simulation now fails on any leaked node |
| A worker may have 11 threads in a device stall instead of 2 | Weaker, because the design now allows 8 blocked reads |
| `test_cancelled_io.py` replaces a test with `pids.max` | Stricter. The old one passed without the fix |
| The test of 16 batches in flight was removed | `test_deep_log.py` waits for the same count |
| `test_thread_limits.py` expects a grow's refusal only after the limit is lifted, and accepts that a killed process has exited | Correct for the documented behavior: the rollback waits for a thread |

## Bugs found up to d35598b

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

## Result on d35598b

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

## Review of tests edited up to d35598b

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

## The check of sorted runs, on 6ec24d8

**Method.** A new recorder and checker, written from the manual, ran three instances on one virtual machine with
`--checkpoint-mode sequential`, a 64 MiB log and spare files of 16, 40 and 96 MiB. One used AIO and blocking barriers.
RESP and library clients recorded each write before sending it. Every role got SIGKILL and SIGSTOP during continuous
resizes, and every page was read after each restart. The checker covers P1 to P5, atomic and ordered writes, transaction
snapshots, `IFVERSION`, and a model of each volume. It reported each of 11 falsified records and an outdated data directory.

| Item | Count |
|---|---|
| Acknowledged writes; their pages; checked page reads | 496,282; 7,546,335; 18,582,999 |
| Volume operations; snapshots; spilled pages | 18,157; 186,992; 5,903,913 |
| Resizes committed, refused and rolled back | 1,856; 1,051; 308 |
| Process kills; stops; instance restarts; kills during a start | 961; 356; 150; 59 |
| Power losses, each of all three instances | 15 |

**Result.** No page was lost, stale or torn, and the longest timed request outside an outage took 1.11 s. The checker's one
report was a recording client that exited with code 1, while another test had filled the disk of the records. Earlier
builds passed 634,398 writes and 41 power losses. Asynchronous library calls, SQLite and backups were not checked.

**The edit of `test_write_pacing.py`** is as strict for `in-place`, and weaker for the default mode: its spare file never
fills, so no write is throttled. With the same 100 ms per volume write and a spare file that fills, writes stall
repeatedly instead of slowing down. The longest took 0.31 s in place, and with `auto` 8.0 s for an 8 MiB spare file
and 9.6 s for 32 MiB.

## The check of 0.3.0, up to d56652b

### Method

A new recorder and checker, written from the manual and not part of the repository, ran up to four instances at a time on an
8-vCPU VM. Each had 384 MiB of pages, a log of 64 to 128 MiB, and 9 to 13 RESP and library clients, which recorded each request
before sending it. Resizes between 64 MiB and 2.1 GiB ran continuously, with cancellations and timeouts from 30 ms. A client
read every page after each restart. The instances covered all checkpoint, barrier and drain modes, both I/O backends, all
three page backings, and spare files from 8 MiB. One kind had 300 more attached processes, and one a pool above 8 GiB.

| Promise | Check |
|---|---|
| P1, P3 | Every byte of each page identifies one write, and each page's history is linearizable. A quarter of the pages end in their own CRC32C |
| A multi-page write is atomic; no write survives an earlier lost one of its connection or handle | An interrupted write counts for all of its pages once one of them, or a later write, is seen |
| A version never repeats; conditional writes and transactions skip none | One write per version, in real-time order. Each `CONFLICT` has a competing write |
| A failed write has no effect; `wait_for_writes` covers a killed process | The former is never read, and the latter's write does not appear after the fence |
| A pin outlives writes, resizes and the server; a child of `fork` can use the handle | Pinned bytes are compared until the unpin, for up to 30 s. Children are recorded like any client |
| P2 | Generations in statuses, replies and `get_info` never decrease and have one size each. After a reply, every process has the committed one |
| P4 | No request fails or exceeds 2 s. The bound is not checked in outages, pauses, bursts of kills, or on a capped, frozen or snapshotted disk |
| P5, also for a grow that already serves | A refusal or rollback keeps the generation and size. Without clients, the resident memory equals the pool's size plus the control segment |
| A request id has one outcome | Each is repeated, also across restarts |
| An attached process is killed only for a stall or for pins | Each exit is matched with an injected stop or a logged `pin_timeout` |
| A full disk fails only new volume space; after a snapshot, writes resume by themselves | No other page request or start fails. Write errors end within 3 s of the freed space |
| Truncated and deleted pages never return | A model of one volume |
| The same command line starts after any kill, also on a directory of 0.2.0; a downgrade keeps every page | One record spans both releases. `verify` passes at the end |

**The check can fail.** It reported each of 15 falsified records, an outdated data directory, and four bugs that were planted in
the product: a release that ignores pins, a grow that forgets them, the installation of an old version, and a read without
validation. The second and third passed a first run of 20 s. So later runs have clients that leave disk reads unpolled, hold pins
longer, or are paused by a timer at arbitrary instructions. With those, 90 s and pools up to 192 MiB found both, and the fourth.

### Counts

The first pass ran on five commits from ed3d5c5 on; 10 of its instances had the added clients. The second ran on d56652b for ten
minutes. Both include the seconds in which 0.2.0 served before an upgrade.

| Item | First pass | Second pass |
|---|---|---|
| Instances | 29 | 16 |
| Acknowledged writes; conditional ones | 5,290,761; 1,083,326 | 1,791,485; 364,065 |
| Checked page reads; asynchronous requests | 111,763,750; 4,550,066 | 41,336,876; 1,633,078 |
| Pins; forks | 2,175,359; 49,217 | 1,156,858; 16,850 |
| Resizes committed, refused and rolled back | 2,475; 240; 1,516 | 797; 86; 489 |
| Rollbacks of serving grows; shrinks that left pinned memory | 845; 619 | 230; 212 |
| Kills and stops of server processes | 3,260; 2,789 | 1,127; 938 |
| Kills and stops of clients | 728; 473 | 231; 165 |
| Restarts of the instance; kills during a start; pauses | 548; 236; 66 | 186; 87; 21 |
| Power losses, each of three instances | 6 | 5 |
| Full disks on ext4, XFS and btrfs; frozen file systems | 110; 103 | 38; 34 |
| Time with the disk capped at 40 MiB/s | 128 s | 52 s |
| Wraps of the log; spilled pages | 1,503; 7,225,063 | 514; 2,400,272 |
| Upgrades of a killed directory; further ones with a downgrade | 6; 1 | 5; 1 |
| Slowest read or write under the bound | 1.06 s | Under 2 s |

### Findings

No page was lost, stale or torn, no pinned page changed, and no resize was partly applied.

| Finding | State in d56652b |
|---|---|
| On a full btrfs, a start could not write `segment`, so the next start would not free a pool that is still attached | Fixed; it did not recur |
| Another program's SIGKILL of a service in a disk wait was logged as `stall_timeout` | Fixed; it did not recur |
| A process that gets SIGKILL on a frozen file system can be logged as "dumping core" | Open. It is replaced correctly |
| On a full btrfs, `wait_for_writes` took 3.3 s behind a volume operation. In two further runs with 11 longer full periods, such operations took up to 5.5 s, and succeeded before space was freed | Open. The manual states both waits, but P4's table has neither |
| In one of those two runs, 21 requests took 2.0 to 2.9 s after a restart on the full disk. The sweep freed none of 107 MiB of runs for 5.5 s, and writes were throttled at 60 of the log's 64 MiB | Open. P4 excludes a full log and an overloaded disk, and three instances shared this one. The cause of the slow sweep was not determined |

Four kinds of report were the checker's own errors. It did not attribute a late disconnect or `UNAVAILABLE` to the preceding outage,
or the reads of a failed transaction to its write. It compared the memory of a large pool before the start had populated it.
These three were corrected. The fourth was three kills of pin holders by 0.2.0, under that release's rule of 2 s.

**Not covered:** 1,500 processes, pools above 9 GiB, memory limits, threads in an attached process, TCP and TLS, `WATCH`, SQLite,
online backups, damaged or replaced files, format 1, and I/O errors other than a full disk. Neither the quarter above which pins
delay a shrink nor the 60 ms of an early replacement was asserted. This VM's power loss keeps completed `O_DIRECT` writes and
tears no block, so it cannot show a missing sync of the log or of a volume; `test_power_loss.py` and the simulation do that.

### Edited tests

Every edit of a test or model between 2302c69 and d56652b was reviewed. No fault test's seed or latency bound was relaxed.
Edits of tests that were added in between were reviewed only from ed3d5c5 on.

| Edit | Verdict |
|---|---|
| The simulation skipped the backing check of every frame that the product marked as retained | Was weaker. It now compares that memory with the pins |
| `test_thread_limits.py` expects success with reserved threads | Stricter, but a service without them had lost its test. One was added |
| `test_formats.py` accepted either page checksum in every fixture | Was weaker; corrected |
| A blocked thread of the simulation is `kSleeping` instead of `kBlocked` | Narrower: the simulation no longer reaches the latter's full timeout |
| Two new mutants were deleted because they survive | The simulation covers neither the sweep's pacing by run slots nor the buffer of an overdue read |
| An idle host's job needs over 6.4 of 8 CPUs in `delay_policy_test.cc`, instead of all | Slightly weaker, with a changed policy |
| A parallel run takes one test of each file in turn | The same assertions, but heavy tests of one kind coincide less often |
| Pin tests pass `TIMEOUT 2000`; a rollback may kill a stalled attached process; a grow keeps its default timeout; optional files are not restored | As strict for the behavior that the changelog states |
| The fault file system fails a lookup of a lost entry while its power is off | Correct: no process outlives a real power loss |
| One more MiB of spare space at a restart; a checkpoint before the stuck read; a larger disk for the default spare size | As strict. Each makes the tested case reachable, and keeps every assertion |
| `check_conflict` also compares the volume; `resize.pml` has no deferred step; `test_write_pacing.py` fills the spare file | Stricter |

## The check of 0.4.0, up to cf6739a

### Method

Another new recorder and checker, not part of the repository, ran up to three instances or groups at a time on an 8-vCPU VM, for up to
four minutes each. RESP, durable and deferred library clients shared 128 MiB of pages, with pipelines, transactions, asynchronous writes,
pins, threads and forks. Resizes between 64 MiB and 1 GiB ran continuously. A timer stopped or killed clients 2 to 40 µs after they began
a call, and many stayed stopped through a crash or restart. Groups had three members on one host.

| Promise | Check |
|---|---|
| P1, P3, also in a group | Every byte identifies one write. No read or write has a version below one that was acknowledged or read before it began |
| Deferred commit | The same for all that precedes a successful flush or a surviving write, and for every write until the next crash |
| Write outcomes | A failed write is never read. A write has one version, and a version one write. A conditional write skips none |
| Restart, loader, takeover | No error or disconnect outside a crash or stop, and no unknown outcome of a durable library write in one. Pinned bytes stay, and truncated pages never return |
| P2, P4, P5, without a group | One size per generation, which never decreases; 2 s outside outages; a refusal or rollback keeps the generation |
| SQLite in WAL mode | A sum and a commit counter, with and without `commit=deferred` |
| A directory of 0.3.0 opens | One record spans that release's crash and the next start. `verify` passes at the end |

**The check can fail.** It reported four falsified records, and the mutants `takeover_ignores_pins`, `read_ignores_listed_writes`,
`group_commits_without_standbys` and `lost_write_is_reported_as_recovered`. The last passed a first run of 60 s, so later runs
stop the `wal_writer` outside a system call before a crash.

### Counts

| Item | fdffb71 to f97be21 | cf6739a |
|---|---|---|
| Durable writes; deferred writes | 3,118,739; 2,607,273 | 1,287,998; 1,024,504 |
| Page reads; pins; SQLite commits | 20,364,276; 321,285; 271,158 | 8,370,333; 125,482; 103,748 |
| Resizes committed, refused and rolled back | 1,866; 74; 417 | 837; 31; 148 |
| Kills, stops and freezes of the supervisor's children | 117; 104; 51 | 44; 39; 30 |
| Kills of the supervisor; further ones during a start | 221; 89 | 63; 34 |
| `pagepool restart`; of those, into another layout | 126; 65 | 47; 25 |
| Power losses, each of two instances; upgrades from 0.3.0 | 5; 3 | 3; 1 |
| Kills and pauses of a primary; kills of a whole group | 35; 31; 14 | 16; 16; 7 |

Five runs are not counted: three had a stale library, and in two `fleet up` ended its etcd once all of its own instances had been killed.

### Findings

No acknowledged page was lost, stale or torn, and no pinned page changed. On cf6739a the slowest request outside an outage took 0.93 s.

| Finding | State in cf6739a |
|---|---|
| After a clean restart, a child of `fork` reports its parent's unflushed writes as possibly lost: writes fail with `PAGEPOOL_UNAVAILABLE`, and a flush with `PAGEPOOL_OUTCOME_UNKNOWN`. Nothing was lost, and the parent's calls succeed | Not fixed. The manual now says to flush before a `fork` |
| One connection waited 3.0 s while its worker was frozen in `sendmmsg`. Two such waits in the uncounted runs have no record of the call | A stated limit of P4 |

The other reports were the checker's own errors: disconnects that it did not attribute to a crash or power loss, kills by its own timers
or by `pin_timeout`, and a client that was still waiting for its member's promotion at the end.

**Not covered:** production scale, TLS, partitions, power loss or SQLite in a group, disk errors, stuck I/O, thread limits, backups, call timeouts,
restarts with changed options, and the release of memory. The other layout was a build of the same sources. This VM's power loss cannot show a missing sync.

### Edited tests

Every edit between 668b88a and cf6739a of a test that 668b88a has was reviewed. No seed or latency bound was relaxed.

| Edit | Verdict |
|---|---|
| f45288a turned adaptive pacing off in `test_serving_grow.py`, after grows had become slower | Was weaker. 30c4b77 fixes the grow and restores the test |
| 55d9b67 compared pids, which cannot show the slots that SQLite's ended threads leave | Was weaker; c89fce8 counts the slots |
| acaa403 deleted a new mutant that survives | A gap: no test is known to need the validation in `OrderingList::find_page` |
| 6cd6e4d allows retained memory after any takeover, and fails no allocation during a restart | Slightly weaker; the end of each scenario still requires the release |
| e53d8fc lets a stopped instance's mappings touch released frames | Weaker, as the takeover requires; that memory must be released again |
| 677ed5f makes 30% of the simulated library threads deferred clients | The same checks, with fewer durable library requests per seed |
| 17f7baf lets a lost write be logged again | As strict: only beyond the recovered log, and never a confirmed or rejected one |
| Tests that need an empty pool discard it; the core dump test uses the checkpointer; owners of fields are types; a new format 3 fixture | As strict |

## The check of 0.6.0, while format 4 is behind its test switch

### Method

The recorder and checker are now part of the repository: `tools/check_history.sh` runs `tests/history_check`. Each client is a process that
records a write before it sends it. RESP, library, locking, volume, resize and backup clients share 96 MiB of pages, of which 0 to 100% compress.
Each node has a fault file system in memory, and members reach each other and etcd through links that can be cut or delayed one way. A client reads all pages after each outage.

| Promise | Check |
|---|---|
| P1, P3, also in a group and from a cut-off primary | Every byte identifies one write, and each page's history is linearizable. A rejected write is never read |
| A write is atomic, and ordered in its pipeline or handle | Once one page of it, or a later write of its sequence, was read, all of it counts |
| `CLIENT KILL` and `wait_for_writes` fence | A write without a reply has taken effect by its client's next fence, or never |
| Deferred commit | Reads and writes bind after a flush, or a fence without a crash. The version of a lost write does not return |
| Versions, conditions, transactions, locks | One write per version, in real-time order. No write with a condition or under a lock skips another. A snapshot has no part of a write |
| Pins | Their bytes are compared before each request |
| Volumes | A model of one volume's name, id, size and pages |
| Backups, also of standbys | Each has every earlier write, and no part of one |
| P2, P5 | One size per generation, which never falls. A reply, the status and the processes agree, and a refusal changes nothing |
| P4, without a group | No failure or delay of 2 s outside an outage, a pause or a slow disk. A group must only serve again, also while one member of three is down |

**The check can fail.** `test_checks.py` has a falsified record for each rule, and one test returns a disk to a snapshot together with its witness.

The runs used the commits of one day, on a host with a load of 20 to 120 on 32 CPUs. Two of one instance used a real disk.

| Setting | Minutes | Faults | Of those, plain power losses | Losses of a disk or file | Written pages | Checked reads |
|---|---|---|---|---|---|---|
| Default | 30 | 1,163 | 137 | 0 | 3,085,875 | 10,863,932 |
| Default, group | 13 | 283 | 27 | 40 | 962,227 | 3,787,240 |
| `packed_log` | 5 | 172 | 32 | 0 | 481,560 | 1,312,898 |
| `packed_log`, group | 9 | 228 | 26 | 11 | 714,408 | 4,569,703 |
| `segments` | 24 | 747 | 53 | 0 | 2,431,416 | 5,884,485 |
| `majority`, 2 and 3 members, `--min-copies` 1 to 3 | 45 | 832 | 85 | 41 | 3,174,777 | 18,602,284 |

### Findings

No random run lost an acknowledged write or served a stale page. As before, the worst bugs came from reading the code and then a directed test.

| Finding | Found by | State |
|---|---|---|
| [A paced pipeline took 6 s, and a transaction failed](../bugs/paced-pipeline-waits-per-write.md) | Reading | Fixed |
| Majority: [a missing file `terms` lost a write](../bugs/missing-terms-file-discards-writes.md) | Reading | Fixed |
| Majority: [a copy served at the only voter's address](../bugs/copy-serves-at-address-of-only-voter.md) | An old reproducer, in 1 of 14 runs | Fixed |
| Majority: a pair never served after one member had lost `wal_commit` | A run | Fixed |
| Majority: after a crash, attached handles took the member for a restored copy; a fence on a deposed primary gave `IOERR` | A run | Fixed |
| Majority: `pagepool restart` was refused, and so was a new `--wal-dir` after a clean stop | Old reproducers | Fixed |
| Majority: a primary's restart of 1.4 s ended in a failover, and so did one directly after a standby's | Old reproducers | Fixed |
| A log failure hides an unflushed deferred write from reads, and the next primary can still apply it. Its flush has reported `OUTCOME_UNKNOWN` | Two runs | [Fixed in a group](../bugs/log-failure-hides-deferred-write.md). A known issue without one |

Three kinds of report were the checker's own errors. A primary that outlives its disk repairs unreadable pages, which gives their bytes a new version.
A cut-off primary rightly exits with 1 at a stop; the check accepts that only while another fault blocks its commits. And an attached process that outlived a simulated reboot kept the old pool, so the cgroup killed the memory consumer.

**Not covered:** SQLite, TLS, forks and threads of clients, production scale, a full disk, upgrades, more than three members, and `segments` in a group or with backups. `promote --force`, clones
and damaged batches had only single directed runs.

### Reproducers of the bugs of 0.4.0

All 112 ran on the default settings at 8acc463, and none of those bugs is back. These have no verdict or fail for another reason, so a test stands in for each.

| Reproducer | Why | Test |
|---|---|---|
| `backup-hides-incomplete-log` | In half of the runs the checkpoint now ends before the stop, so the older log lacks nothing | `test_log_that_ends_before_a_checksum_record_is_refused` |
| `restart-shrinks-running-pool` | The memory reserve shrinks the pool. It passes with `--memory-reserve 0` | `test_resident_pool_keeps_its_size_without_the_memory_reserve` |
| `group-sends-plaintext-password` | The start is refused | `test_member_beyond_loopback_needs_tls_or_an_explicit_option` |
| Three of a rolled-back directory | The start is refused | `test_rollback_is_detected`, `test_connection_detects_a_rollback_in_place_in_a_new_thread` |
| `abandoned-write-after-fence` | The fence is refused | `test_client_kill_fails_until_an_abandoned_write_is_erased` |
| `export-replaces-file` | The export ends first | `test_failed_export_leaves_only_the_files_of_others` |
| `rollback-hangs-with-many-denied-kills` | No process stops inside a call | `test_rollback_ends_without_70_processes_that_cannot_be_killed` |
| `batch-atomic-build-tears-large-commit` | It needs another build of SQLite | `test_large_transaction_is_atomic_without_a_journal_file` |
| `adopted-version-matches-other-volume`, `misplaced-old-page-passes-checksum` | They need earlier releases | `test_old_page_records.py` |

With `majority`, three reproducers of groups have no verdict, two because they parse the old key, and `restored-etcd-two-primaries` passes only with a new cluster token. With `segments`,
74 bugs ran, and 19 more of them have no verdict or fail: their scripts edit files of format 3, need a command that is still refused, or leave the store no spare space. Their faults need tests when the switch goes.
