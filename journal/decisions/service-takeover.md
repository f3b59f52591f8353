# Taking over from a service that cannot exit

## The problem

A killed service with one thread in uninterruptible sleep got a successor, but kept its descriptors and so its file locks.
Checkpoints and resizes waited for the whole sleep, even if it was in an unrelated file. The log stopped after one lap,
which for 8 GiB at the production rate is 26 s.

## File locks

The rejected options were not built.

| Option | Problem |
|---|---|
| Record each write in shared memory, and ignore a fenced holder's locks | Each of 20 lock sites changes, and nobody learns when a recorded write ends |
| The supervisor unlocks through `pidfd_getfd` | It would also unlock a file whose write is in flight |
| A thread of the service closes them before the kill | It cannot run after a stop or another program's SIGKILL, and other threads could reuse the numbers |
| A process that shares the descriptor table closes them after the kill | Chosen: the kernel's reference counts then keep exactly the files in use |

Calls on memory and on directories reference no file, so they record their thread, and the releaser waits for it.

io_uring releases a request's file on the thread that submitted it. So the checkpointer's ring moved to a thread that does nothing else.

## The log

Such a thread would add two wake-ups to each write. The wal_writer's successor instead records the LSNs that were in flight, and
later laps cover their blocks with an empty batch, as at the wrap. The format is unchanged. The first block of the ring cannot be
skipped, nor can a group's member skip anything.

A review found two gaps. A running wal_writer's own stuck write also stopped the log after one lap, so it is now excluded as soon as
its repetition is published. And a skip could be a quarter of the log, while recovery searches only four largest batches past a
damaged header: it would have taken that header for the end of the log. All ranges together now have at most three.

The freezer of cgroup version 1 stops the releaser's parent thread too, so the releaser also polls for a pending SIGKILL.

## Stuck reads

| Option | Problem |
|---|---|
| A higher limit than 128 | The same exception with another number |
| 32 more reads every 500 ms | A read behind 200 stuck ones and their repetitions waits 6 s |
| One deeper ring | A Linux AIO context cannot grow, and each of 1,500 processes would reserve the depth |
| No limit while 32 are overdue, in further engines that are polled every millisecond | Chosen. Each client's demand is bounded, so only abandoned reads need a limit |

## Spares

A spare is used only after a fork has failed, so it removes no latency. Using one for every replacement was not measured.

io_uring cancels a sync for which it has no thread. A thread started in advance would not help a successor that got the last pid,
so the engine switches to Linux AIO instead.

## Detection

The second probe of an early kill follows the first after 4 ms instead of 20, and the first stop signal starts a check.

On an 8-vCPU VM, with `pagepool bench --preset small-host --data-size 448MiB --small-pool 512MiB --large-pool 1GiB --control 0
--warmup 1 --duration 6 --no-read-back`. The earlier figures are from [another day](early-replacement.md), not from alternating runs.

| Fault | Slowest request of each run, ms | Earlier |
|---|---|---|
| `--stop wal_writer=0.5` | 78, 52, 57 | 82 to 103 |
| `--stop worker=0.5` | 34, 35, 35 | 57 to 63 |
| `--kill wal_writer=0.5` | 34 | |
| Stops and kills of the checkpointer and the coordinator | 37 | |

With `--closed-loop --resizes 2 --resize-interval 2` beside 16 busy loops, nobody was killed, at 10,600 reads/s against 9,700 for 0.2.0 (one run each).

## What the simulation found

Its blocking calls held no reference to their file, so it crashed once a releaser closed the descriptor. The kernel holds one.
