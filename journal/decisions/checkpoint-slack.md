# Writes that slow down instead of stopping

## Problem

In 2302c69, writes stopped for 7 to over 60 s on a working disk, with no error. Log space returns only when a round commits, and
the throttle knew only the round's own speed. Four things could hold a round up without showing in that speed.

| Cause | Change |
|---|---|
| Each change of the spill policy aborted the round, so with periodic bursts of misses none committed | A round chooses its mode at its start. Both modes cover an eighth of the log |
| With a full spare file, the round waited for the sweep and published no estimate | Writers are admitted by completed work, the sweep's included |
| Nothing paced the sweep by run slots. At 2,048 runs, one round waited for a whole cycle | Each round has a quota of the sweep |
| Indexes of rounds in place outgrew their file, which fails on a full disk | Index space has the same quota, and a round sweeps instead of exceeding it |

## Admission

The last eighth of the log is a reserve. A round releases it in proportion to its completed work, and its commit refills it.

| Option | Result |
|---|---|
| An estimate of the remaining time | Tried [earlier](sorted-runs.md): slowest write 1.4 to 7.8 s. The rate of one stage says nothing about the next |
| A total of the work, fixed at the round's start | Rejected on paper. A round can learn late that it needs the volume files, and has then released everything |
| **Each unit of work releases its share of what is left,** with the remainder estimated anew | Chosen. An underestimate slows the writers but never stops them |

The admitted space is still spread over 250 ms, because no transfer ends during the syncs and the commit. The price of the
reserve is that writes outlast a stalled checkpoint for seven eighths of the log, not all of it.

Proportional admission needs a sweep that is not far slower than a round. Its depth was six transfers of any size. With sparse
images and 100 ms per write that is 60 pages a second, against 480 in place. The limit is now 48 transfers or 6 MiB.

## The quota

A slot and an index are freed only with their whole run. All runs may have started at one position of an idle sweep, so freeing
the first can take all U unmerged images. If f more runs fit, a round takes U / (f + 1). At f = 0 that is everything, so no
round is ever stuck, and with runs of R images the quota grows only as R × ln(1 / f). By calculation it settles where two thirds
of the slots are used. The quota is optional from half of a resource on, and holds the round back from three quarters.

Counting only the oldest run's remainder looked more exact, but the second oldest can be nearly a cycle later.

Cells return gradually, except at first: the sweep reads a cell of every run before it frees one. With many short runs that
is several rounds' work, so it is spread in the same way. A step of the sweep is now no longer than a round, for the same reason.

## A stuck read

The sweep issues a read again after 500 ms, and then doubles the timeout. The first read may still end at any time, so it keeps
its buffer, and it uses a descriptor without the volume's lock. That is why all buffers now come from one reference-counted pool,
and all transfers go through one queue with timeouts. The read-back of a checksum block is not reissued: like a stuck
write, it holds up checkpoints until it ends.

## Checks

One simulation seed in 40 writes 4,000 pages to a disk that takes 20 ms per volume write, with as few as 2 run slots and 4 cells,
and fails if a write takes 1 s. It finds a missing reserve at seed 14, and an admission that ignores the sweep at seed 928. In 2,000 seeds it
finds neither a missing quota nor the reuse of an overdue read's buffer.
A property test found that the count of images ran past the end of a run's last cell.

## Measured

With a full 32 MiB spare file and 100 ms per volume write, the slowest write takes 0.3 s. With periodic bursts of misses and a full log, it takes 0.1 s.

`python3 -m checkpoints.endurance` ran the workstation load on an 8-vCPU VM, on a 21 GiB XFS loop device, with the default 1 GiB log and
the default spare size, about 4 GiB there. No reply was wrong.

| Build | Rounds | Seconds with a write over 1 s | Slowest write |
|---|---|---|---|
| This design, before the delay controller, the disk queue and the pause during a backlog | 4,144 in 65 minutes, with 256 resizes and 383 kills of services | 1 | 1.007 s for 128 pages, with the log at most two thirds full; 0.87 s for one page |
| a5bb4ed, on another VM with about a tenth of its CPU time stolen; only hot writes | 506 | 18 | 1.9 s |
| a5bb4ed, on a third VM | 421 | 0 | 0.42 s |
| a5bb4ed with a log margin of up to two rounds, on the second VM; scattered writes that began with a full spare file | 110 | 84 | 7.7 s |
| e21d7aa, on a fourth VM without steal; `--rounds=1000 --resizes=4`, each kind of write twice | 1,122 in 16 minutes, with 24 resizes and 90 kills of services | 0 | 0.42 s |
| d56652b, on the fourth VM; only hot writes | 209 | 0 | 0.33 s |

The disk's counters explain none of those seconds, so **the goal is missed.** On the second VM the log and the spare file were full, and the slow
log showed writes waiting for log space. They kept completing, but more slowly than they were due, and latency counts from that time. A larger margin
did not prevent it and was not kept.

## Why writes took over 1 s

Either admission has a gap, during a sweep step, a sync or a paused budget, or the load exceeds the capacity and requests queue.
**In every case that we reproduced, requests queued.** We did not profile the second VM itself, so for it this is an inference.

A temporary trace in 7d21817 recorded the log's head, the admitted space, the stage and the CPU time of the checkpointer every 20 ms.
The load was the scattered phase on the fourth VM, with a full spare file and with kills: 16,000 writes a second, which is 127 to 138 MiB/s
of log, depending on the batch size. A real-time process on each CPU emulated steal, in bursts of up to 10 ms. The disk limit applied to reads
and writes separately. Each row is one interval of 30 to 70 s. The first six are from one run with resizes; the last three have a fixed pool.

| Disk limit, MiB/s | CPU taken | Log, MiB/s | Disk reads, writes, MiB/s | Checkpointer's CPU | Longest time with no write published | Slowest write |
|---|---|---|---|---|---|---|
| None | 0 | 135 | 448, 500 | 21% | 0.15 s | 0.3 s at most |
| 520 | 0 | 135 | 449, 433 | 17% | 0.15 s | 0.39 s |
| 520 | 15% | 133 | 448, 429 | 17% | 0.08 s | 0.3 s at most |
| 430 | 0 | 138 | 339, 383 | 19% | 0.12 s | 0.3 s at most |
| 330 | 30% | 99 | 279, 285 | 15% | 0.44 s | Rises steadily to 19 s |
| 330 | 0 | 97 | 277, 281 | 12% | 0.11 s | Rises further, to 27 s |
| 330, `in-place` | 0 | 111 | 328, 253 | 23% | 0.14 s | Rises to 8 s once old runs need the sweep |
| None | 30% | 127 | 572, 415 | 18% | 0.29 s | 2.1 s after a start with a full log, later 0.54 s |
| None | 60% | 81 | 354, 261 | 9% | 0.14 s | Rises steadily to 21 s |

- **Latency is the accumulated deficit.** At 99 of 135 MiB/s it grows by 0.27 s a second, or 18 s in that row's 69 s, while writes keep completing.
- **At 330 MiB/s the disk is the limit.** In most half seconds, either reads or writes were at it. The checkpointer's thread was mostly idle.
- **With 60% of the CPU taken, log space is not the limit.** Latency had passed 3 s while 400 MiB were still admitted. Each client
  has one call at a time, so its slower calls delay its later ones.
- **The row with 30% resembles the second VM.** The start found a full log, and the checkpointer was killed 8 s later. Its successor repeats the
  uncommitted round and sweep step, and admits only the unused part of the reserve for that work. Throughput fell by a quarter for 2 s,
  and with so little headroom writes stayed over 1 s for 25 s.
- The two longest pauses both followed a kill of the checkpointer. In the 0.44 s one its successor used the CPU and hardly the disk, at the start of
  its first spilling round. The first access to its buffers is the likely cause; we did not confirm it.

We changed no code, because no admission rule adds capacity. One possible gain remains: at 330 MiB/s, `auto` mostly spilled, at about
100 MiB/s of log, although its 4 s in place reached 150. A kill then erased its measurements. The `in-place` row, which reads limited, does not confirm that gain.

## The log's slack with a full spare file

The whole endurance run was repeated on 6116de8, on the same kind of VM and XFS device. The default spare size is now 2.8 GiB there.
It had 4,517 rounds in 67 minutes, with 60 resizes and 398 kills of services. No reply was wrong, and all 1,572,864 pages verified. **It failed:**

| Phase | Seconds | Seconds with a write over 1 s | Slowest write |
|---|---|---|---|
| Hot | 1,098 | 0 | 0.65 s |
| Scattered | 789 | 67 | 13.7 s |
| Sequential | 754 | 0 | 0.37 s |
| Hot | 741 | 0 | 0.47 s |
| Scattered | 628 | 0 | 0.76 s |

Nothing recorded the disk's speed in the failed phase, so its cause is not established. The script now prints the counters of each slow second.
With those, `--phases scattered --resizes=6` failed on a second VM, with the log and the spare file full, and the disk 90% busy at about 600 MB/s of reads
and 480 MB/s of writes. That just matched the load, so a delay stayed, and each of two kills of the checkpointer added about 0.8 s to it.

On the first VM the disk had at other times run at half of that rate while the log filled: checkpoints gave way until two margins were left, although the spare
file had no slack either. In ed18c34 they stop giving way once they are behind and less than an eighth of the spare file is available.

| Consecutive phases of 6 to 7 minutes, on the second VM | Seconds with a write over 1 s | Slowest write | Most log in use, MiB |
|---|---|---|---|
| Before | 26, 14 | 3.2 s, 3.0 s | 989, 1,006 |
| After | 0, 0 | 0.42 s, 0.46 s | 966, 884 |

The runs did not alternate, so a change of the disk's speed is not excluded, and the effect on the reads' percentiles was not measured.
By calculation the slack covers a deficit of about 4 s, which is less than the first VM's.

**The change does not suffice, and the goal is still missed.** On ed18c34, which has it, the next scattered phase on the second VM lasted 554 s. It had 147 seconds
with a write over 1 s, and the slowest took 6.2 s. In the seconds that we examined, the log and the spare file were again full and the disk 90% busy. So the two passes may
have been luck, or the other changes in that commit cost throughput; we did not separate these. This load needs about 1 GB/s with 2.8 GiB of spare space.
We reverted the change, because its gain is unproven and T25 was measured without it.
Not tried: `in-place` on this disk, a larger file system, and keeping the cost model's measurements across a kill of the checkpointer.
