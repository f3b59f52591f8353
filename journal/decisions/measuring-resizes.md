# A resize statistic that can be trusted

## The problem

T1 compared every resize with one control at the start of the run. That control ended about when the first
checkpoint began, and a VM's disk and CPUs change speed within a minute, so one build gave ratios from 0.07
to 5.3. Through RESP, much of the latency was the generator's own lateness.

## Controls

A control now follows each shrink, at least as long as the windows that it is compared with. A resize uses the
controls on both sides of it, so a steady drift cancels out.

- **All controls of the run together** would have more windows, but a drift then widens the range of the ratios.
- **Comparing each control with both neighbors** was the first plan for the noise figure. It is useless: each
  ratio appears with its inverse, so the median is 1 whatever the drift. Only the later over the earlier counts.
- **The generator's share** is taken at the statistic that T1 uses, not at the median. At the median it is 33 to 69%
  through the library, where a hit takes microseconds and the process's wake-up 50 µs, yet at p99.9 it is 9 to 12%.

With two grows and two shrinks on an 8-vCPU VM, the controls differed by 0.66 to 1.11x, and six of eight
figures were marked inconclusive. The old report would have printed them without a warning.

## The generator

Release 0.2.0, RESP, half of the workstation rates, one run of 6 s each on a quiet 8-vCPU VM. All rows but the
first also send due requests between two replies.

| Variant | Send delay, ms: p50, p99.9 | Read, ms: p50, p99.9 | Generator, µs per request |
|---|---|---|---|
| 3 threads, as before | 0.037, 0.54 | 0.147, 2.2 | 31 |
| Only sending between replies | 0.038, 0.74 | 0.184, 3.4 | 31 |
| 8; 32; 150 threads | 0.04 to 0.05, 1.4 to 8.7 | 0.19 to 0.32, 6 to 20 | 41 to 46 |
| `SCHED_FIFO`, 3; 8 threads | 0.03, 0.27; 0.19 | 0.16, 13; 0.23, 27 | 36; 55 |
| Nice -20, 8 threads | 0.040, 3.9 | 0.262, 51 | 48 |
| Never sleeping, 2; 3 threads | 0.001, 0.10 | 0.065, 2.7; 4.1 | 35; 52 |

More threads were a wrong guess: the delay is the wake-up of an idle virtual CPU, not a queue. A higher priority moves
the delay to the server. Never sleeping is best, but takes whole CPUs at any rate, also in the tests. So the loop polls
only when the next request is due within 100 µs. Three alternating runs, while the VM's host was busy:

| 3 threads | Send delay p50, ms | Its p99.9 over the reads' |
|---|---|---|
| Sleeping | 0.084, 0.113, 0.068 | 67, 78, 94% |
| Polling through short waits | 0.021, 0.030, 0.016 | 11, 15, 50% |

Two threads were then too few, with a read p99.9 of 130 to 140 ms. That wait is on the receiving side, which
`send_delay` does not show; the generator's CPU time per request in the summary does.

## At production scale

Sending between two replies, which the last table still includes, was a mistake. On 32 vCPUs the threads are saturated, so
it starved the receiving side. With ten threads the server closed connections whose replies had been unread for 10 s. With
16, the latency stayed at 5.5 s while `send_delay` showed 15 ms. It is removed.

Without it, and with 8 GiB of data, 12, 16 and 24 threads all send with a median delay of 4 to 6 ms, and the generator's share is
63 to 71%. A request costs it 36 to 45 µs; a send on loopback also runs the server's side of TCP and wakes a worker.

## CPUs of its own

`--reserve-cpus` binds each thread to a CPU that the server does not use, where it never sleeps. It takes the first CPUs, because the
disk interrupts the last one. Half of the workstation rates on 4 GiB of data with Zipf 1.1, two alternating runs of 6 s, in ms:

| Variant | Send delay: p50; p99.9 | Read: p50; p99.9 |
|---|---|---|
| 3 threads on shared CPUs | 4.5, 0.85; 29, 36 | 6.7, 2.4; 43, 45 |
| 3 reserved CPUs | 0.01, 0.00; 61, 0.34 | 1.3, 0.87; 88, 86 |
| 2 reserved CPUs | 0.04, 0.03; 11, 23 | 0.66, 0.31; 66, 32 |

Sending takes three fifths of a thread's time, and half of that is the wake-up of the worker. Two threads are saturated at 29,000 requests per
second each. With three, six resizes at workstation scale had a generator's share of 3 to 14%. The price is a server on five CPUs, whose
controls had a p99.9 of 78 to 889 ms; their ratios of 0.56 to 3.5 left that run inconclusive.
