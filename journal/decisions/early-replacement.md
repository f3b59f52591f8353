# Replacing a stalled process early

## The problem

A stopped worker's clients waited 1 s, and all writers 0.5 s for a stopped wal_writer, although a replacement
takes 5 ms. A service in uninterruptible sleep kept its role for the whole sleep.

## Options

The rejected options were rejected by a counterexample, and were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Which processes may die after 40 ms | All that are not runnable. A sleep in `sendmmsg` or `epoll_ctl` can be for a kernel mutex whose holder waits for a CPU, and a page fault can wait for a hole punch | A list of states that no load causes: stopped, traced, frozen, asleep in a timer or poll, or waiting for a file's data outside the instance's own I/O. Two samples must agree, with a wake-up between them and no CPU time |
| How to see a frozen worker's input | `poll` of all sockets at each check: 1.5 ms for 3,000 descriptors | A level-triggered epoll set on which nobody sleeps. A check costs only the sockets that had input |
| The cost of samples under overload | Sampling every worker that is 20 ms late: 1,500 per check | 32 per check, with a doubling interval. Services and processes that `waitid` reports as stopped are exempt |
| A pause of all processes in turn | No early kill while two are stopped: one idle stopped worker would disable it for a second | Each new stop postpones all early kills by 40 ms, and a gap in the supervisor's own checks by a timeout |
| A larger `--stall-timeout` | A twentieth of it. Whoever sets 60 s for a debugger does not expect 3 s | The excess over 1 s is added |
| A successor started in advance | | Not built. The fork is 5 of the 60 ms. It would still help at a process limit |

A fenced process's frames are now reclaimed at once, since no system call writes to a frame, and a fenced service gets its
successor. That is the situation after a core dump, which was already safe. The file locks remain: the successor of a
wal_writer can write one length of the log, and that of a checkpointer or coordinator waits.

## Measurements

On an 8-vCPU VM, three alternating runs each, against release 0.2.0. The new build also has other changes.
`pagepool bench --preset small-host --data-size 448MiB --small-pool 512MiB --large-pool 1GiB --control 0`, and:

| Options | Measure | Before | After |
|---|---|---|---|
| `--stop worker=0.5` | Slowest request | 1,007 to 1,040 ms | 57 to 63 ms |
| `--stop wal_writer=0.5` | Slowest request | 570 to 604 ms | 82 to 103 ms |
| `--processes 1500 --closed-loop --threads 3 --resizes 4` | Reads/s; kills | 50,000 to 57,000; 0 | 50,000 to 65,000; 0 |
| `--closed-loop --resizes 4`, beside 16 busy loops | Reads/s; kills | 8,000 to 10,900; 0 | 8,100 to 10,300; 0 |

I expected the second epoll set to cost 1 to 2% of a cached read. With 64 connections in a closed loop, the same build
served 182,000 to 199,000 reads/s without it and 192,000 to 221,000 with it, so the cost is below the noise.
The idle supervisor of 1,500 workers went from 0.6% to 1.6% of a core (one run each), because it checks every 20 ms.

## What the simulation found

Its new check that each service has a process within 200 ms failed in 1 of 6,000 seeds. Another program's SIGKILL had
reached a wal_writer in uninterruptible sleep, of which the parent hears nothing. A pending SIGKILL in `/proc` now fences at once.

## Under the workstation load

With 24 ms until the kill, on an 8-vCPU VM.

- **A late check.** In 5 minutes of T3 through RESP, one request took 919 ms: a stopped worker had lived for 900 ms. The only rule that
  allows that suspended early kills for a second after a check that was 100 ms late. That now protects a process with a stop signal
  only if most others have one too. In the next 4 minutes the slowest request took 241 ms.
- **A grow that did not advance.** Each new coordinator first released the unpopulated range at the paced rate, 5 s for 5 GiB of
  holes, and was killed before it could populate. That release is no longer paced. The grow still gained only 1 GiB in 190 s,
  because a successor discards a partly populated extent. I therefore ran T3 with `--resize-timeout 40`. Its
  grows then rolled back and no shrink ran, so the script keeps the default.
- **With that timeout** the slowest RESP request took 594 and 341 ms, and the slowest library request 219 and 427 ms, on two VMs and builds. In the first run the RESP requests over
  400 ms fell into the last seconds before the two deadlines, while the median stayed under 25 ms. I suspect that the hurried population
  starves single workers, which run at a lower priority; I took no profile.
- **T4 at Zipf 0.99** decided nothing, since the slowest request without a fault took 107 to 185 ms.

Beside 16 busy loops, `pagepool bench --preset workstation --data-size 1GiB --closed-loop` with two grows and their rollbacks killed nobody,
nor did a shrink from 16 GiB. Reads per second in three alternating runs:

| Transport | Default | `--stall-timeout 60s`, so without probes |
|---|---|---|
| RESP | 19,900, 19,500, 21,000 | 20,900, 18,900, 24,800 |
| Library | 213,000, 213,000, 265,000 | 210,000, 229,000, 295,000 |

## At production scale

One run each on 037f682, with 32 vCPUs and `benchmarks/run T3 T4 --scale production --rounds 1`, shortened to 30 s and 8 s. Both resizes of each T3 run committed.
The slowest RESP requests fell into the population and the release. docs/performance.md has the figures.

**`block-wal_writer` broke P4:** 45 requests took over 2 s, the slowest 2,097 ms (seed 1232727153). None failed. The report and the server's log were not kept, and the VM's
CPUs waited 14 s for the host's in the minute that contains the run. Two attempts to reproduce it on 8 vCPUs, on cf6739a, stayed below the bound:

| Workers | Rates | Runs | Slowest request |
|---|---|---|---|
| 300 | Half of the workstation's | 10; the figures of the last 7 were read | 78 to 151 ms |
| 1,500 | 15% of production's | 12 | 181 to 755 ms |

In the two slowest of those, the median write waited 0.4 to 0.6 s, and the last ones 0.2 s longer. So the delay seemed to grow with the number of workers.

An independent test then made six runs on 32 vCPUs with 1,500 workers, the production rates and 10 GiB of data, three each on 037f682 and 9318024.
The frozen wal_writer was killed after 26 to 29 ms, and writes resumed within 0.4 s. With up to 1.1 CPUs stolen, the slowest request from then on took
120 to 180 ms. With about four stolen it took 0.7, 2.7 and 3.6 s, as a backlog grew for seconds after the takeover; one of those runs also had 2.9 s
outside the measurement. That points to missing CPU headroom, not to the takeover.
