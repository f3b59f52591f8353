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

## Changes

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
