# A library in a process that it does not control

## Problem

The library keeps 11 descriptors for a busy handle. A daemon that closed and reused their numbers had
its own files written by our wake-ups and closed by our destructors. A process that lowered
`RLIMIT_NOFILE`, changed its user or installed a seccomp filter got `IO_ERROR` and raised the server's
`read_error_count`, or waited forever for a read that `io_uring_enter` had refused. A server without
io_uring failed misses when `fs.aio-max-nr` was used up.

## Recognizing a descriptor

| Option | Result |
|---|---|
| Move the descriptors to high numbers | `close_range` still closes them, and a busy process reaches any number |
| Compare the inode | All eventfd, epoll and timerfd descriptors share one. The application's lock descriptor has the inode of our volume directory |
| `kcmp` against a duplicate | The duplicate is closed too |
| Keep the files only in an io_uring table | Needs io_uring, and cannot be polled |
| Mark the description with `F_SETSIG` | Tells ours from the application's, but not ours from each other: after a new attach, the same descriptions arrive on the same numbers |
| The mark, the inode and a generation per number | Chosen. The inode separates two copies of the library in one process, such as the SQLite extension's |

A check is two system calls, 0.77 to 0.87 µs on an overloaded 8-vCPU machine. It runs where a descriptor is
used, so a hit has none. CPU time of the calling process, in four alternating runs at a load average of 14 to 22:

| µs per page | Released | With checks |
|---|---|---|
| One miss | 66.7, 37.2, 54.6, 43.2 | 38.3, 38.5, 56.0, 42.2 |
| One write | 32.5, 36.8, 19.9, 24.0 | 36.9, 32.6, 33.5, 36.9 |
| 16 misses; the first version checked the file for each read | 13.6, 13.4, 12.3, 11.4 | 14.7, 14.8, 11.3, 12.6 |
| 16 misses; one check per submission | 11.4, 9.4, 10.6, 8.2 | 8.6, 9.1, 9.3, 10.7 |

The noise exceeds the expected difference: two checks for a miss, and at most one for a write.

A lost descriptor that only the supervisor can supply replaces the session, as a restart does, but after
the channel's writes have completed, so their results stay exact. With `IOSQE_ASYNC` the kernel looks a
number up after the call has returned, so those reads use a registered file.

No check can protect a call from another thread that closes descriptors during it; the C library has the
same limit.

## Without asynchronous I/O

A server process must not block in a step, so it falls back to up to eight threads, which end after a
second without work. The library promises to start no thread, and it submits reads outside steps, so it
calls `pread`. It tries each second to create a real engine, because the shortage may pass. A ring whose
`io_uring_enter` is refused is kept: replacing it would change a descriptor that an epoll set holds.

## Wrong guesses

- A test assumed that a read without `IOSQE_ASYNC` starts no kernel thread. On the overloaded machine a
  single plain read did, so `RLIMIT_NPROC` can cancel any read, and submitting it to the ring again is not
  enough. The library repeats a cancelled read with `pread`.
- A test with `RLIMIT_NPROC` at 0 hung in one full run, and we suspected load and the disk queue. Over 10,000 repetitions
  passed, all on Linux 7.3; on 6.18 every one hung, in `pagepool_detach`. Linux 6 gives a read with `IOSQE_ASYNC` to an unbounded
  worker, whose limit is a copy of `RLIMIT_NPROC`. At 0 it tries to start no thread, so it cancels nothing either.
  An engine now queries that limit when it creates its ring, and omits the flag if it is 0.
