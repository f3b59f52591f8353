# The pool as chunks, and metadata sized by use

## Problem

An instance had three System V segments of 1 TiB, 103 GiB and 35 TiB, whatever its pool size.

- A client's `mlockall` began to allocate the 103 GiB. Valgrind and `ulimit -v` could not map it.
- Under `vm.overcommit_memory=2` a segment counts with its whole size, so the server did not start.
- One segment has one mapping lock, so a release was serial and delayed every attach and exit.

## The kind of object

| | System V segment | memfd | File in `/dev/shm` |
|---|---|---|---|
| The next start finds it while only idle clients map it | By its id | No; a keeper process or systemd must hold it | By its name |
| Disappears with its last user | Yes | Yes | No |
| A client gets a new one | One system call, if its credentials still allow it | A round trip to the supervisor, outside a step | `open` |
| Commit charge in strict mode | Whole size | Per page | Per page |
| `mlockall` stops at | `PROT_NONE` only | The file's size too | The same |
| Kept out of swap by | `SHM_LOCK`, once | A live process that maps and touches all of it | The same |
| Size limit | None | `ulimit -f` | Half of memory; 64 MiB in a container |

**Frames and descriptors are System V segments.** The first row decides: after a crash, 1,500 idle processes would
otherwise hold 400 GB that the next start can neither free nor reuse. memfd was the first guess, because it wins on
`mlockall` and on the commit charge. Handing its descriptors out through a socket's queue (`MSG_PEEK` with
`SO_PEEK_OFF`) would have removed the round trip, but not the first row. Not built.

**The tables that only grow are memfds**: the page table, its free links, the channels and the held frames. Every
process maps their whole capacity once, and the single allocator extends the file. No other process changes its
mapping, so growth cannot fail in a client, and a hit needs no new load. The cost: after a crash, the page table (0.15%
of the data) stays allocated until each attached process has made a call. The connection buffers are one sparse memfd.
They keep their addresses, which only server processes reserve and which now count against no commit limit.

## Who holds a chunk

The supervisor, because every other process can be killed. Letting the coordinator create a chunk and the supervisor
adopt it leaves a window in which populated extents vanish. So the coordinator stores a request and sends SIGCHLD.

Keeping each chunk for ever would keep its commit charge, its share of `RLIMIT_MEMLOCK` and one of 4,096 ids after a
shrink. Replacing it at the next grow would leave an idle process reading the old one. So the supervisor only detaches
it, and the next grow attaches the recorded id again: that succeeds exactly if some process still maps it. With strict
overcommit an idle process therefore keeps the charge, though not the memory, until its next call.

## `mlockall`

| Case | Remedy |
|---|---|
| `MCL_CURRENT` | The rest of the last chunk and the descriptors beyond the pool are `PROT_NONE` |
| `MCL_FUTURE` | `shmat` has no `PROT_NONE` and allocates at once. The library switches to `MCL_ONFAULT` around it. No call returns the flags, so it maps one page and asks `mincore` |
| `MCL_CURRENT` in a process that has made no call since a shrink | It cannot be prevented: a segment cannot be truncated, and guard pages need Linux 6.15 and a page table per chunk and process. The coordinator frees the memory again |

The coordinator's check is `SHM_INFO`, 0.03 to 0.08 ms with 336 segments. It reads `/proc/sysvipc/shm`, 1.4 to 2.2 ms,
only if that total has changed. The same file shows swapped frames.

## Few addresses

A smaller default for `--max-pool-size`, such as the host's memory, would break memory hotplug and still exceed
Valgrind's 64 GiB on a large host. A table of chunk addresses would add a dependent load to each hit. Instead a client
that cannot reserve everything reserves less, and gets errors once the pool or the page table outgrows that. In the tree
walk, the test for a missing node became a range test.

Valgrind's leak check reads every writable mapping. Beyond the end of a memfd it takes one SIGBUS per word, and a client
that exited without detaching had not finished after 9 minutes. The first test missed that, because it detached. Two client
requests now hide the files from it.

## Cost

On a shared, loaded 8-vCPU VM with Linux 7.3; thread CPU time, three runs.

| Chunks | Attaching them, ms | Detaching them, ms |
|---|---|---|
| 1 | 0.02 | 0.01 |
| 34 | 0.29 to 0.32 | 0.07 to 0.08 |
| 336 | 4.0 to 4.4 | 0.9 to 1.6 |

Each process pays that once, in the step in which it is admitted to the switch. Attaching each chunk at its first use would
spread it, but all processes would then meet a new chunk at the same moment, without the admission's pacing. Not built.
With 1,500 processes this cost proved to be [the largest delay of a resize](mapping-changes.md).

One process on 16 hot pages, the fastest of 1,500 slices, in four runs that alternated with 327642e. The new build
has the other changes of this release too.

| | 327642e | With chunks |
|---|---|---|
| Hit with a copy, ns | 87.5 to 91.2 | 88.8 to 92.7 |
| Pin and unpin, ns | 40.5 to 42.9 | 41.9 to 43.1 |
| Attach, read and detach, µs | 139 to 174 | 257 to 314 |
| Shared memory beyond a pool of 256 MiB, MiB | 10.6 to 10.7 | 10.4 to 10.8 |

A pin first took 47.5 to 51.9 ns. Callgrind showed a fifth of its instructions in the tree walk, which was not inlined,
and the frame's bound was tested twice. Unrolling and inlining the walk and removing the second test were measured only together.
