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
