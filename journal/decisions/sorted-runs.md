# Checkpoints without scattered writes

## Problem

At the production rates, checkpoints issued about 10,000 scattered 8 KiB writes a second beside 36,000 misses. The server
served 62 to 76% of the load. A bare program with that I/O collapsed in the same way, and did not with 1 MiB writes.

## The two prototypes

Commit aa503cb has a program that keeps the real bookkeeping of each design for 44 GiB of data and 20 GiB of spare space, and
issues its background I/O from the steady state. A second program issued the misses and log writes of 1,500 processes.
32 vCPUs, alternating, in the order of the rows. We drafted design B while these ran, and merged it afterwards.

| Design | Operations/s; MB/s written, read | Read p99.9 of the median second, ms | Of the worst | CPUs stolen |
|---|---|---|---|---|
| A, a cleaned log; 60 s | 670; 190, 510 | 10.6, 37, 21 | 502, 5,439, 2,840 | 0.4, 1.6, 1.2 |
| B, runs and a sweep; 60 s | 940; 256, 584 | 7.5, 63, 33 | 163, 4,194, 12,937 | 0.3, 1.9, 0.4 |
| B in bursts; 20 s | The same | 50, 53, 3.8 | 137, 131, 7.2 | 2.9, 2.4, 0.0 |

The host's state decided more than the design did. Runs of 15 s had hidden that: over minutes, **the bare programs had backlogs
of seconds in four of six runs**, with either design. We chose B, because it keeps the flat files and can fall back to
writing in place. We had expected bursts to be much worse than even pacing; the table does not show it.

## Choices within B

Figures in this section are calculated unless they say measured.

| Question | Rejected | Chosen |
|---|---|---|
| When is a run's space free? | When the whole run is merged. Simpler, but a cycle then merges only the spare file's size: 15,600 uniform writes/s at 500 MiB/s | Segment by segment, which doubles what a cycle merges |
| Where are a run's checksums? | In the checksum files, as before. Each round would rewrite nearly all of them, or scatter 4 KiB writes over a large volume | In the run's index, until the sweep writes the blocks |
| Run or checksum record at recovery? | The higher version. A damaged record has none, so it could not be told whether a later write in place had superseded the run | The run, and later rounds index what they write in place |
| Where are the indexes? | A header per segment needs 20,000 scattered reads at a start, and a lost write leaves a valid old one | One record per run, twice, chained by checksum from the manifest |
| How does the sweep read runs? | A read-ahead window per run needs memory in proportion to their number | Batches of one key range, with memory that grows with the square root |
| When does `auto` spill? | By the latency of requests, which reacts only once they have suffered | By the mean number of the clients' requests at the disk, or when rounds fall behind |

Two mistakes that we found by reading, before a test did:

- The old checkpointer could repeat a round whose manifest write had succeeded. With runs, the repetition would overwrite
  segments that the manifest names. A commit is now recorded in shared memory first.
- After a failure of the spare file, rounds went in place for 2 s. A longer round was then cancelled for the next attempt
  to spill, for ever. They now go in place until one succeeds.

## Measured

300 closed-loop library writers, 4 GiB of data, a 1 GiB pool, 8 vCPUs. Single runs of fb8135e, to choose the sizes; 30 s after
35 s of warm-up, on a disk capped at 6,000 operations and 500 MiB a second.

| Log + spare, MiB | Uniform writes/s | Zipf writes/s | Zipf: share spilled; checkpoint bytes per client byte |
|---|---|---|---|
| 327642e, 2,048 + 0 | 10,300 | 19,400 | |
| 256 + 1,792 | 20,000 | 32,000 | 0.44; 1.10 |
| 512 + 1,536 | 19,000 | 32,500 | 0.38; 0.86 |
| 640 + 1,408 | | 32,100 | 0.37; 0.87 |
| 768 + 1,280 | 18,100 | 31,800 | 0.35; 0.89 |
| 1,024 + 1,024 | | 30,400 | 0.33; 0.99 |

The cap allows 64,000 pages a second, so 1.86 bytes per client byte allow 34,400 writes, and the best row has 94% of that.

Without a cap, with a 2 GiB log and the default spare size, 15 s each:

| | 327642e | `auto` | `in-place` |
|---|---|---|---|
| Uniform | 64,600 | 66,400 | 58,200 |
| Zipf | 98,200 | 102,700 | 115,300 |

## Open problems

**The tail on a host that is short of CPU.** `pagepool bench --preset workstation --wal-size 6GiB --warmup 15 --control 10
--resizes 6 --resize-interval 3.1`, with the default spare size, at 6ec24d8. Each position is one 8-vCPU VM. Every run served
the full rates with no request over 2 s. The in-place runs came last on each VM.

| Read p99.9 during the resizes, ms | 327642e | `auto` | `in-place` |
|---|---|---|---|
| Library | 43, 4, 25, 45 | 59, 6, 60, 40 | 53, 23, 36, 37 |
| RESP | 143, 164, 256 | 361, 294, 419 | 260, 159, 256 |

Spilling explains only a part; the [single log sync](damaged-log.md) is the other suspect. The checkpointer uses a third of its
earlier CPU time, and the wal_writer up to a third more. There is no profile of the slow seconds. In a series with other log
sizes, one library run of each build exceeded 2 s: 8.9 s for 327642e and 4.6 s for eb78a9f.

**The write throttle ignores the sweep.** With 100 ms per volume write and a full spare file of 8 or 32 MiB, a round waits for
the sweep, publishes no estimate, and the log fills. Writes then stop for 8 to 10 s per round; in place the slowest takes 0.3 s.
To reproduce it, give the workload of `test_write_pacing.py` 400 writes and such a spare size. We tried adding the time that the
sweep needs for a run and a batch, at its recent rate. The slowest write took 1.4, 1.7, 2.3 and 7.8 s, so that is not merged.
[Admission by completed work](checkpoint-slack.md) has solved it.

## Two failures of the full test run at 6ec24d8

Both were reproduced later with 2302c69 on an 8-vCPU VM. Neither test was changed.

`test_thirty_second_wait_delays_no_client[io_uring-volume_write]` saw no volume write within 30 s, so its fault never fired. Its load
reaches 30% of the log after 22.5 s. With 3, 8 or 20 ms added to each log write and miss, as on a busy host, its eight clients had two
requests at the disk on average. `auto` then spilled every page, and no volume write came in 45 s. So `auto` took a slow disk for a
busy one. It now asks what the writes in place would cost.

`test_report_has_t1_for_grows_and_shrinks[library-pin]` had requests of 2.9 s while builds with a higher priority ran on the same
cores. Its load's slowest request takes 11 ms on an idle host and 23 ms beside 16 busy loops. Beside those it takes 0.46 s at nice 10, and
20 s at nice 19, with 1.7 s even before the first resize. The processes were starved of CPU time.
