# Telling a stalled process from a starved one

## Problem

A request may be delayed by at most 2 s, so a stalled process must be killed after about 1 s. With 1,500
workers on 8 cores, healthy processes also go without progress for seconds. Killing those adds forks to
an overloaded machine.

## Options

The rejected options were rejected by a counterexample, not by a measurement, unless a number is given.

| Question | Rejected | Chosen |
|---|---|---|
| How to see that a sleeping worker has work | A heartbeat: 1,500 workers at 4 Hz are 6,000 wake-ups per second on an idle instance. Comparing `wake_count`: a waker that is stopped between its increment and its signal makes the healthy sleeper look stalled | Any sign of work only starts a timer. After 100 ms the supervisor wakes the process itself, so a lost wake-up or backpressure on a socket ends in progress |
| Stalled or starved | Wall time alone. With that rule, `test_worker_that_waits_for_a_cpu_is_not_killed` fails | While `/proc` says runnable, only CPU time counts |
| Two stalls in a row | A short timeout after a kill: it misses a 0.9 s stall that ends by itself. Summing stalls: five workers stopped together for 0.5 s would use up the budget. A deadline per barrier: it expires during a pause of the machine | The union of all stalls in a sliding window of two timeouts. Once it reaches one timeout, the timeout is a quarter for the length of one timeout. A worker and then the wal_writer took 1.23 to 1.27 s in total |
| A paused machine | Comparing clocks: SIGSTOP stops none of them | The watchdog's clock gains at most 100 ms per check, and a gap of one timeout clears all timers |

A kill is decided from an observation and a later `/proc` sample. A starved process can run and go to
sleep between the two, and then looks blocked. So an interval counts in full only if the samples at both
ends are not runnable, and the progress counter is read once more before the kill.

## Idle cost

Percent of a core with 1,500 workers, one 4 s run each on a loaded 8-vCPU VM:

| | Supervisor | Whole instance |
|---|---|---|
| No connections | 0.20 to 0.25 | 0.68 to 0.75 |
| 1,500 idle connections, sockets polled every 200 ms | 0.97 | 1.50 |
| The same, polled every 600 ms | 0.54 | 1.03 |

I had expected 0.3 to 0.5 ms for one poll of 3,000 descriptors; it took about 1.5 ms. The poll finds only
stops that `waitid` does not report (ptrace, the cgroup freezer), so its interval now grows with the
connection count. An epoll set with only the sockets of long-idle workers would remove that trade-off, and
was not built.

## Worker priority

A worker shared one CPU with two busy loops at nice 0, and one client sent `GET` for 2 s. Three alternating
runs on a loaded machine:

| Worker's nice value | Requests per second | Slowest request |
|---|---|---|
| 0 | 4,533 to 6,085 | 14 to 20 ms |
| 5 | 3,437 to 3,964 | 17 to 21 ms |
| 19 | 200 to 225 | 100 to 129 ms |

Nice 19 protects the wal_writer best, but any busy neighbor, such as an attached database, then takes
nearly all CPU from the workers. They run at nice 5. What that costs the wal_writer among 1,500 busy
workers has not been measured.

## Bugs

| Bug | Found by |
|---|---|
| An invalid volume name or log size left a new data directory with a lock file behind | A table of invalid options, each of which must change nothing |
| An attached slot was freed while its writes were pending, so a wait for a dead process's writes could return early | Comparing the library's assumptions with the supervisor |
| The short timeout sustained itself. A coordinator whose step took 400 ms was killed at 250 ms, each successor too, and those stalls kept the window full for 60 s. The short timeout now ends after one timeout with an empty window, and applies only to workers and the wal_writer | A failpoint that delays a rollback |
| A kill was recorded after the signal, so a resize that it completed could omit it from `killed_pids` | Reading the supervisor against the coordinator |
| Asynchronous reads are not always asynchronous: with the device's queue full, `io_uring_enter` sleeps until a tag is free. A device stall of a few seconds got 3,900 workers killed, since each successor blocked too. Beyond 64 reads in flight, kernel threads now submit them, and several processes waiting for the disk are no stall | 280 kills in a benchmark without faults; reproduced on a frozen loop device. FUSE has no such queue |
| After a wal_writer was stopped for 1 s, a host with no idle CPU needed up to 2 s more for the backlog. It now gets 0.5 s while writes wait | The soak of 300 hosts |
| A non-breaking space in the config file gave an error that looked as if it rejected a valid size | Generated variants of a config file |

## A queue of page faults

T5 on hugetlb killed 782 to 1,985 healthy attached processes per run. With 1,500 of them first touching a 16 GiB pool,
up to 1,100 slept in `hugetlb_fault`, some for over 2 s, and 628 were killed. While three or more processes wait in page faults,
that time now counts a tenth for an attached process. The same run then had no kill. Workers keep their timeout, because requests wait for them.

## Kills that nothing needed

**Attached processes.** One that was stopped for 2 s inside a call was killed although no resize ran. The
coordinator now marks the slots that a shrink waits for, and only those have a timer. Deriving that in the
supervisor from the barrier would have missed the drain's wait for held frames, and the status lists only 16
pids. A grow needs no kill at all: a step already extends its mapping on demand, so after 200 ms the coordinator
arrives for the process. That exposed a read of the committed generation that could now be separated from the
read of its barrier by a whole resize; the two are read in a loop.

What else could a stopped step hold? The write quota counts only submitted pages, fences track only submitted
writes, and a held frame is still readable. Only the reuse of page table nodes waited for it; see
[metadata-memory.md](metadata-memory.md). The frames that it is filling cannot be taken, since it will write to them.

**A running wal_writer.** Sixteen writes of 32 MiB are copied in one step, into buffers that are touched for the
first time. That exceeded the 500 ms that it gets while writes wait, and each successor repeated the step with
250 ms.

| Option | Verdict |
|---|---|
| Report progress for each copied page | Built. It fixes this step, but not the next long one that somebody writes |
| Count page faults as progress | An endless loop that allocates and frees would never be killed |
| Count kernel time a tenth | Built. It covers faults and a long `munmap`, which a kill does not shorten anyway |
| Double the timeout after the kill of a running service | Built. Every finite step now ends. A stopped process keeps its timeout |

**Core dumps.** The kernel releases the liveness lock only after the dump, so the process looked stalled.
`CoreDumping` in `/proc/PID/status` is set while other threads can still run, so the watchdog reads `PF_SIGNALED`
of the slot's own thread instead. Closing the descriptors in a signal handler would free a service's file locks,
but its other threads could still be writing. The locks therefore stay, and the dump ends when a request waits.
The slot of an attached process is not reused before its exit: its liveness lock is an element of the thread's robust list,
and a new owner would cut off the application's mutexes behind it.
