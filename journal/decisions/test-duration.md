# The duration of ./test

## Problem

A fresh `./test` took 19 to 25 minutes on 8 vCPUs. `vmstat` during a run of 1,150 s showed where:

| Stage | Seconds | CPUs |
|---|---|---|
| The release build with ctest; the failpoint build | 219; 30 | Busy, except in the last 40 s. The simulation's copy of the modules took 418 of 1,400 CPU-seconds |
| lint, model, install, sanitize, fuzz, tidy | 299 | Not recorded apart |
| e2e | 138 | 27% idle and 22% waiting for the disk |
| fault | 463 | Busy for 300 s, and then 80% idle |

The guess was that overlapping the stages would gain the most. It cannot, because compilers already fill the CPUs. The largest loss was
in pytest-xdist, which gives each worker a long range of consecutive tests: one got the eight cases that wait 30 s each.

## First changes

One run each on the same VM, without a compiler cache. The second had 10% more end-to-end tests.

| Change | Before | After |
|---|---|---|
| Untimed stages two at a time, and one translation unit per simulated module | 548 s | 402 s |
| Workers take single tests, from each file in turn | fault: 463 s | 313 s |
| The same | e2e: 138 s | 169 s, limited by the disk |
| Total | 1,150 s | 885 s |

A slower VM took 1,133 s after the change.

| Not done | Why |
|---|---|
| Compiling beside e2e or fault, or more workers than CPUs | Those tests check a 2 s bound and stall timeouts |
| More than two stages at once | With two, the CPUs were idle in one sample of 38, and each stage adds a compiler's memory per CPU |
| Precompiled headers | They would differ between the release and failpoint builds, which share most objects through ccache |

## Concurrent runs, and 32 cores

By 0.5.0 a run took 25 to 30 minutes, and two runs on one machine shared ports, segments, witness files and the page cache.
These figures are from runs with 12 jobs on 32 cores, beside other builds and tests (load averages of 40 to 115), with an
empty compiler cache. The second figure for timed tests is from a later run with 2% more cases. CPU time is from `time` for the stages, and from one cgroup per worker for the tests.

| Stage | Seconds | CPU-seconds | Limit |
|---|---|---|---|
| build | 264 | 1,817 | CPU |
| sanitize | 246 | 944 | One file of 68 s, and then `replication_test`, 149 s |
| tidy; install; fuzz; model | 54; 61; 48; 30 | 545; 287; 155; 245 | CPU, but one test of 49 s in install |
| e2e, 561 logic cases | 43 to 76 | 420 | CPU |
| e2e, 708 timed cases | 241; 160 | 891 | The disk: 111 GiB written. In the first run it was busy for 92% of the time, and four cases missed the 2 s bound |
| fault, 1,335 cases | 587; 678 | 3,432 | The tests' own waits, and the disk: 409 GiB written. In the first run half had ended after 301 s, and 90% after 500 s |

The timed tests take 9,300 worker-seconds, which is 19 minutes with 8 workers, and use half a core per worker. So the earlier
figures fit 8 cores, and one worker per CPU would have put 32 on the same disk. They now get at most 12, the number that was tried.

| Option | Result |
|---|---|
| Mount, IPC and network namespaces | Chosen; 0.1 s per command. A PID namespace was added, since `kill -1` in it also ends daemonized processes. Pids then repeat between runs, so cgroup names include the run's id |
| An exclusive lock for every timed test | Rejected: a selection of one file would queue behind every build. Selections share the lock, and `--alone` excludes other runs |
| A default server on tmpfs | Worse than on the disk, at 0.41 against 0.16 CPU-seconds per start, because it allocates the 256 MiB volume. With 16 MiB: 0.21 |
| Also a smaller log and pool, and two workers | 0.17 CPU-seconds. Rejected, since it moves the checkpoints and evictions that the tests assume |
| Logic tests by file, or by a marker | A new test in such a file would silently lose its disk, and markers need edits in 60 files. A list of functions has neither problem. Those that use pages beyond 32 MiB stay on the disk |
| More than two untimed stages at once | Not done: their 4,000 CPU-seconds need 125 s of 32 cores, less than sanitize alone |

`test_device_stall.py` wrote to `drop_caches`. It now mounts its file system again, reclaims the server's memory cgroup, and clears
ext4's extent cache and the device's buffers. The server's planted faults fail these cases:

| Planted fault | Failing cases |
|---|---|
| A blocking open | `inode-ext4`, and the closing of deleted volumes |
| Reads never go to a kernel thread | `extents-ext4`, `inode-btrfs`, `extents-btrfs` |
| A blocking close | The closing of deleted volumes, but only once the device's buffers were dropped too |

XFS and btrfs charge their metadata blocks to no cgroup, and this kernel has no interface to one file system's shrinkers.
So an open no longer blocks on those two, and only ext4 checks that path, which is the same for all three.
Two tests still change `nr_hugepages`, under a lock on that file. Other servers do not use those pages.

### Tests that failed only sometimes

- A takeover test assumed that a killed instance's segments are gone at the next start, and failed on tmpfs. The first guess, a child that was
  still exiting, was wrong: the test failed again when the kill waited for every process. In 16 of 16 trials the control segment outlasted the last
  reaped process, by 18 to 63 ms. The kill of a logic test now waits for that release.
- `test_pausing_the_instance…[supervisor_last]` fails if stopping its processes takes 45 ms, because the running supervisor then rightly kills a
  stopped child. The loop shares the interpreter's lock with the load's threads. In 300 trials at a load average of 117 it took 2.2 ms at the
  median and 25 ms at most; through `ctypes.PyDLL`, which keeps that lock, 0.4 and 3.4 ms. The test is unchanged, since a shorter loop also
  gives the supervisor less chance to see a stopped child.
