# Measuring in the steady state, beside a fixed floor

## Problem

A short run writes into an empty log and empty spare space, and so omits the merging that a long one pays for. T27 to T29 need a warm-up that
writes both twice over, for any design of the store. T2's floor copied the disk traffic of the measured server, so a server that wrote more got an easier floor.

## The warm-up

| Option | Verdict |
|---|---|
| Wait for status fields of the spare space | They belong to one design of the store, and the baseline may have another |
| Wait until the device has written twice the log and the spare space | With skewed writes, most of those bytes go to the log, and the spare space is not even full |
| An option of `bench` that counts written bytes | The baseline runs its own `bench`, which lacks it |
| Compute a duration from the sizes and the rate, and check the completed writes afterwards | Chosen |

The duration allows for the larger of two savings: compression to a half, and keeping one version of each page per lap of the log, whose
expected share follows from the Zipf weights. That is an upper estimate for a server that does only one of them, and too low for one that does both.
`bench --dry-run` supplies the sizes, so the presets stay in one file, and `--bench-flags` scales the whole plan.

A server that falls behind completes too few writes. For T27 and T28 that is already a miss. T29 repeats the run with longer phases.

## T29 of release 0.5.0, at a small scale

1 GiB of data, a log of 93 MiB, 256 MiB of spare space, a pool of 152 MiB, 64 processes, and 25,000 reads and 8,000 writes per second.
The ext4 file system, which also held the host witness, was on a loop device **backed by memory**, on a busy 32-vCPU host. Every page was read back.

| Load | Warm-up; measurement | Device bytes per client byte, three runs |
|---|---|---|
| Uniform | 13 s; 12 s | 4.55, 4.16, 4.55 |
| Zipf 0.99 | 28 s; 26 s | 2.49, 2.51, 2.80 |

0.5.0 does not compress. A build with the same store, which has `database` pages, wrote 2.47 to 2.69 with them and 2.48 to 2.75 with `random` ones.

These are **not production figures.** The server's own count of checkpoint bytes, over the whole run, was only 2.05 to 2.15 and 1.10 to 1.18 per client byte.
The rest is the log: at a low rate on a fast device, batches are small, and each has a header, a commit record and a witness. That also makes the figure depend on the host's load;
the halves of one run differed by up to a quarter. Compare versions alternately, at the same rate.

A loop device on the host's disk, with the witness elsewhere, gave 3.6 to 4.3 for uniform writes in four runs. Other programs saturated that disk, so the server
completed 1,400 to 5,900 writes per second of the 5,000 or 6,000 that were due, and no run with Zipf writes reached the steady state.

## The floors

`io_floor` now has a fixed load per preset, and two log writes in flight instead of four. Figures of T2 and T26 for earlier releases therefore do not compare with new ones.
T26 uses `flush_floor`, which has no clients and no wake-ups, because a floor that wakes 512 writers would measure the scheduler and not the device.

A floor runs after its measurement, so it misses a disturbance that has just ended: on a shared disk, one run had a write median of 151 ms beside a floor of 2.8 ms.
The limit of 3 ms only rejects a host that stays busy.
