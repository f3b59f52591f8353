# Fault tests on real processes

**Problem.** The simulation has no kernel, no sockets and no real supervisor, and it does not check the 2 s
bound. `pagepool bench` shares its codec and its assumptions with the server.

## Decisions

**A separate checker in Python, on redis-py.** It sends under 1,000 requests a second, so it relies on
failpoints and not on volume to reach rare states. Unique write ids make linearizability a sort instead
of a search. A test compares it with an exhaustive search on 1,500 random histories.

**Failpoints are controlled through a mapped file.** An environment variable cannot arm a running server
or count across processes. A command would need a working server, and code in the release build.

**FUSE for disk faults.** It selects requests by file name and needs no change in the server. libfuse 3.14
cannot request parallel direct writes, but asynchronous direct I/O releases the inode lock after submission:
one log write was delayed for 30 s while its repetition went through. A delayed FUSE read also gives a real
uninterruptible sleep once the reader has been sent SIGKILL.

**An overloaded host does not excuse a slow request.** Subtracting measured starvation would hide real
stalls that coincide with it. The probes are only printed.

## Bugs found

| Bug | Method | Fix |
|---|---|---|
| After 1 s of stalls the watchdog used a 250 ms timeout, and each kill under it prolonged that state. A coordinator with one 400 ms step was killed every 300 ms until the resize timed out after 60 s | A sleep failpoint, which was there only to force rollbacks | The short timeout ends after 1 s, and applies only to workers and the wal_writer |
| The disk dropped or tore one write of a checksum block. Pages written for the first time kept a valid "never written" record, and were zeros after a restart. Rewritten pages gave `CORRUPT`, so a test that fills the volume first misses this | FUSE, `tear` | The checkpointer reads checksum blocks back, and repeats the round on a mismatch |
| A killed worker in uninterruptible sleep kept its connections and was not replaced. One client waited until its 90 s timeout, although the worker had never taken over that connection | `READ_FILE` failpoint on a delayed FUSE file | A flag marks the connection that is in a system call. All others move as soon as the worker is fenced |
| A write that found the log full because checkpoints fail got `ERR`, like an invalid request. The test often ended the fault before that reply, which comes after 1 s | FUSE, `fail` | The reply is `IOERR`, and the test waits for it |

## Tests that were wrong

- The test of a killed instance's late write overwrote 80 MiB through a 64 MiB log. A late volume write
  rightly blocks checkpoints, so writes waited 2.4 and 3.8 s for log space, which P4 excludes. No page was
  wrong. The two volume cases now have a 256 MiB log and the same assertions. The log case keeps 64 MiB,
  because it needs the ring to wrap.
- A test waited for the reply to `POOL.WORKERS` while it kept the new worker stopped. That reply waits for
  the worker to join.
- The fault file system counted a `cut_power` rule as fired before it had cut the power. Once, in CI, the
  test killed the server and restored the power within that gap, so the cut came last and the next start
  got `EIO` from a disk without power. The count now waits for the cut. The power-loss tests are unchanged,
  and a new test of the file system fails without that wait.
- The recorder exempts resizes, checkpoints and scans from the 2 s bound, but applied it when one of them
  ended in a planned crash. The independent check found that; their errors are still checked.

## 3,000 resizes with starts and exits

`pytest tests/fault/test_soak.py --full-size -k every_resize`, on an 8-vCPU VM that other jobs kept at a
load average of about 35. Each run committed 3,002 of 3,002 resizes, and the watchdog killed nobody. The
starved test process stayed below the intended 50 events a second.

| Processes | Modes | Ends per second | Slowest request | Longest gap of the scheduling probe |
|---|---|---|---|---|
| Workers | io_uring, blocking, log | 41 | 1.93 s | 1.92 s |
| Workers | AIO, concurrent, checkpoint | 44 | 1.01 s | 0.99 s |
| Attached | io_uring, blocking, log | 49 | 0.85 s | 0.83 s |
| Attached | AIO, concurrent, checkpoint | 48 | 0.79 s | 0.78 s |

The last two columns agree, so these maxima measure pauses of the test process and not of the server.
