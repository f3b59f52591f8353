# Giving way to memory pressure

## The problem

With a pool of 4 GiB in a cgroup of 5 GiB, another program took 2 GiB. The OOM killer ended all 100 attached processes, since the pool counts
toward each process that has touched it, and the pool kept its size. The kernel's own cache would have given way.

## The decision

The coordinator samples the host and each limited cgroup, and starts ordinary resizes. `PressurePolicy` decides, and reads no clock or file.
[docs/resize.md](../../docs/resize.md#memory-pressure) has the rules. Unless a figure is given, an option below was reasoned and not run.

| Question | Chosen | Rejected |
|---|---|---|
| How to notice | Polling, every 10 to 250 ms, so that a program at 2 GiB/s takes an eighth of the available memory in between | Thresholds of cgroup v1 count file cache, v2 has none, and a PSI trigger fires only once tasks stall. Without swap and file cache, the OOM killer comes first |
| The default reserve | 1/16, at most 512 MiB, and 1/64 of a large host, which is what `check-host` adds | A fixed 512 MiB forbids small containers. 1/8 leaves a pool of 4 GiB in 5 GiB too little once the hysteresis is added |
| Fast programs | An earlier threshold, from the growth of anonymous memory | The fall of the available memory also shows another pool's grow, so two instances would push each other down in turn. It also takes a lowered limit for a very fast program |
| Stalls | Only with major page faults, little free memory, and under a quarter available | PSI alone also counts compaction, the reclaim behind a scan (10% for `cat` in the guest), and other cgroups at their own limits. I first required `workingset_restore` events over 2 s. Four reads of a 1 GiB file then shrank a pool in the guest, at 22% stalls, while a program that really thrashed had only 321 such events, but 5,270 major faults |
| Pins | Ignored; their 2 MiB stay allocated | Waiting or refusing ends in the OOM kill that the shrink is to prevent |
| The release | After the manifest, as in every shrink | Before it, the first shrink would not wait for the disk, but the second still would, and the protocol would have two orders |
| The grow back | From the least available memory of a whole delay, which doubles after each needless grow | A fixed delay follows a periodic job forever |
| Several instances | A failed grow halves the next one | Random delays do not help while a paced grow takes minutes |
| A refused request | It lowers the requested size only if memory is the reason | "Any request" would let a wrong `IFGENERATION` change something. "Only commits" would grow the pool beyond the operator's last wish |
| The requested size | Eight bytes after the pool record, which were zeros. A backup stores it as its pool size | A larger record in the backup would move the fields after it |
| The history | A third ring, after the other two in the file | One ring forgets request ids: one fast program causes a dozen shrinks |
| The autoscaler | It counts the requested size, and keeps it out of the division of the budget | My first version divided as usual. The host under pressure claims little, so the unit test saw its memory go to the other host in four resizes |

Cgroup v1 does not report how much of its kernel memory is reclaimable. Only what exceeds all unreclaimable kernel memory of the host counts as
available, so a large directory scan can still shrink the pool by up to that amount. Counting more could hide page tables, and end in a kill.

## Measurements

`benchmarks/memory_pressure.py`: 5 GiB, a full pool of 4 GiB, 100 attached processes with 10,000 reads and 500 writes a second, and a program that takes
2 GiB. The VM had 32 vCPUs and a load average of 40 to 160 from other work. No page was torn, stale or lost, and the slowest request took 0.61 s.

| The program takes | Runs | OOM kills | Smallest pool, MiB | Back at 4 GiB after |
|---|---|---|---|---|
| 30 s | 1 | 0 | 2,432 | 25 s |
| 3 s | 6 | 0 | 2,240 to 2,304 | 13 to 25 s |
| 0.9 to 2 s | 7 | 0 | 2,112 to 2,304 | 11 to 23 s |
| 0.5 to 0.7 s | 6 | 0 | 2,240 to 2,304 | 11 to 41 s |
| Unpaced, and killed before it could report | 1 | The program | 4,096 | |

Half of these runs sampled more often while nobody allocated. Release 0.5.0 kills at any speed. The limit is about 1.75 reserves per shrink, so a disk that
needs 0.5 s for the manifest would allow only 1 GiB/s here; that is computed, not measured.

- An early threshold of 2 reserves left 2,112 to 2,176 MiB at 3 s, too near 2 GiB, so it is 1.75.
- Sampling every 10 ms took 6.5% of a CPU in a small cgroup, against 0.4% without. It now waits 50 ms while nobody allocates, which takes 1.8%.
- The 41 s were the delay and a paced grow, which could have taken 90 s. A grow back is now paced for a third of its timeout. Three more runs at 3 s then had no kill, kept 2,304 MiB, and were back after 23 to 33 s.

## Why a grow back to the starting size was refused

A start left 64 MiB and 1/64, and counted nothing that the processes allocate later. In a cgroup of 1,280 MiB under 4,000 writes a second, their buffers took 114 MiB.

| | Largest start | Under load | Three shrinks to 64 MiB and back |
|---|---|---|---|
| 0.5.0 | 1,152 MiB | OOM kills end the instance | |
| 0.5.0 at 1,088 MiB | | 43 MiB left | All refused: the grow asks for the whole margin again |
| Now | 1,024 MiB | 141 MiB left | All commit |

My first guess was that a shrink keeps the sort buffers. They do follow the pool, from 105 to 34 MiB. A start now counts those buffers, and a grow to an earlier
size needs only `--memory-reserve`. If clients have since taken that too, it is still refused, and `resize max` finds what fits.
