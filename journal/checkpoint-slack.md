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

The disk's counters explain none of those seconds, so **the goal is missed.** On the second VM the log and the spare file were full, and the slow
log showed writes waiting for log space. They kept completing, but more slowly than they were due, and latency counts from that time. A larger margin
did not prevent it and was not kept. We have no profile that says whether the disk or the checkpointer's one thread was the limit.
