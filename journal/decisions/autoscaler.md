# The autoscaler's policy

## Problem

A pool should be as small as its target miss ratio allows, without alternating between sizes. The
controller can be killed, cut off or started twice.

## Decisions

- **No stored state.** Everything follows from status replies. Time that the process did not observe
  counts as demand for the current size, so a restart delays a shrink and never causes one.
  `IFGENERATION` serializes two copies at the host, so there is no leader election.
- **One thread per host.** Polling in rounds would make every host wait for the slowest timeout.
- **A budget is divided in proportion to the windowed peak demand.** Allocation by marginal misses
  saved would miss less, but its result jumps with noise in flat parts of the curves, and each jump
  is two resizes. It was not built or measured.
- **A resize starts with `PING`.** The kernel accepts connections for a paused host, which would run
  the request long after the controller had reported it as unreachable.

## Hysteresis: the first version had none below 640 MiB

The first version added 10% to the demand and rounded down to 64 MiB. Its unit tests used pools of
many GiB and passed. The decision log of `benchmarks/autoscale_day.py` showed 512, 576, 512, 576,
512 and 576 MiB within 13 s: the rounding had removed the headroom. The demand is now computed in
bytes, padded, and then rounded up.

| Version | Resizes in the unit test with demand at a boundary | Resizes per simulated day | GiB-hours | Miss ratio, day and worst hour |
|---|---|---|---|---|
| Rounded down (one run) | 20 | 25 | 10.2 | 4.0%, 5.6% |
| Rounded up (two runs) | 1 | 17, 16 | 10.5, 10.6 | 3.6%, 5.5% and 5.3% |

## What it saves

The expectation was a large saving at the same miss ratio over the day. It is 3%. With a constant
read rate, a fixed pool offsets its bad peak hours with nearly no misses at night, and a constant
miss ratio is not the allocation with the fewest misses. The saving is against a pool sized for the
peak: 28% and 29% at the same worst hour.

The machine was overloaded during these runs (load average 20 to 55 on 8 cores), so an hour took
longer than its nominal 8 s. Each hour has a fixed number of reads, so the fixed pools are
unaffected, but the autoscaler had more time to react than it has on an idle machine.

## A pool that never shrank again

After a burst over 512 MiB, a host read one page twice a second, and its pool stayed large. The counts
behind the curve decayed below the 100 samples that a point needs. The coordinator took its empty curve
for that of a new process, and left the last one published. The policy had a rule for no reads at all,
and none for few. This is not limited to tiny loads: by calculation, a 400 GiB pool samples so sparsely
that its curve is empty below 3,200 reads/s.

| Option | Result |
|---|---|
| Stop the decay at 100 samples, so that a curve always exists | Not built. Its time constant at 2 reads/s is 400 s for a small pool and 7 days for 400 GiB |
| Publish the empty curve | Needed, because the status was wrong. Alone it changes nothing: without a curve the policy holds |
| Treat an empty curve as idle | Not built. A replaced coordinator has one too, and 3,000 reads/s would get 64 MiB |
| Limit the demand by the read rate | Chosen, with the second. The pool went from 576 to 64 MiB 11 s after the burst, with a shrink delay of 10 s (one run) |

The limit follows from the sampling. With a decay of 0.98 per second and 4,096 sampled frames, a size of F
frames has 100 samples from F / 2,048 reads/s on. So the curve of a steady load ends at the size that the
load reads in 34 minutes, and a limit of 35 minutes overrides only a curve that is outdated or missing.
It replaces the rule for idle hosts.

## Known weaknesses

- Budget shares are rounded down, which leaves up to 64 MiB per host unused: four equal hosts with a
  640 MiB budget settled at 512 MiB.
- The curve counts first accesses as misses, so a cold host grows in several steps.
