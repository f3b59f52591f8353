# A resize that survives its coordinator

## Problem

The coordinator can be killed at any instruction, and its threads can finish a system call after its
successor has started. A late hole punch would erase frames that a later grow has put to use.

## Options

1. **A cursor in shared memory for each loop** (drain, population, release). Not built: each cursor
   is one more ordering to get right, and it saves seconds only after a kill.
2. **Roll back whenever the coordinator dies.** Not built: T7 wants 99.9% of resizes to commit while
   processes are killed, and the commit phase needs forward recovery anyway.
3. **Publish only the phase, and make each phase repeatable from its start.** Chosen. The operation
   is one double-buffered struct. The price is that a successor releases and populates a grow again.

Requests that wait for an outcome stay unanswered in their mailboxes, so there is no list of waiters
to recover. The outcome's position in the history is fixed when the resize starts, which makes both
the history entry and the counters exactly-once.

For late system calls, punching on the main thread would be enough, because the robust mutex is
marked only after the call. But a punch can wait for other processes' mapping locks, and the watchdog
would see a stall. So all such calls run on threads, behind a file lock that the kernel releases with
the process's last thread. Barriers and the drain do not wait for that lock.

## Bugs found

| Bug | Method |
|---|---|
| The first interface gave the supervisor a deadline that began when a barrier was published. A coordinator that stopped before waking anybody would have had every idle worker killed. Now nobody is due until all have been woken | Reasoning about SIGSTOP at each line, before the first run |
| Only barriers and pins checked for a denied kill. A stalled process that held a frame would have delayed the drain until the timeout | Code review |

A unit test kills the coordinator at random times through 40 resizes with cancellations, and compares
the status, the manifest, the allocator and `mincore` after each. It has found nothing so far.
