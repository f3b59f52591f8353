# Operating 0.3.0 from its manual alone

The manual's examples run in the tests, but that does not show whether the manual is sufficient. So the package was
installed and operated with only README.md, CHANGELOG.md and docs/ at hand: once, under systemd in a container on an
8-vCPU VM with 31 GiB of memory and an 8 GiB data disk. The host for 2 TB and 400 GB was computed, not run.

## What was done

The load was two `pagepool bench` runs: 32 attached processes with 10,000 reads and 1,000 writes per second, and RESP
clients with 5,000 and 800. Neither found a torn, stale or lost page, or a failed request.

| Step | Result |
|---|---|
| Build, install, first start | As documented |
| Resize from 256 MiB to 1.81 GiB and back, beside a compiler on all CPUs | 46.7 s and 0.4 s |
| Disk capped at 1,000 operations per second | Requests took up to 8 s. The slow log named `disk_read` |
| SIGSTOP of the wal_writer, a worker, the checkpointer | Killed after 41 ms, 41 ms and 1 s. The history and the log named each |
| SIGSTOP of the supervisor | `status` timed out. `/healthz` named the pid |
| Full disk, under the RESP load | No request over 13 ms. A shrink and a restart worked; `volume create` and `backup` named the cause |
| Upgrade from 0.2.0 with a separate log, more writes, and back | All 300 written pages were intact |

## Obstacles

| Obstacle | Change |
|---|---|
| `disk_space` printed 2.07 TiB, but a disk of that size gets a warning, and the manual said 2.6 TB | It prints the smallest file system that passes. It bisects the server's own limit function, since a formula would repeat that function |
| `memory` and `total_memory` printed 382 and 387 GiB | The manual says which to provide |
| `disk_traffic` was `ok` for 1,966 MB/s on any disk | It says that the bandwidth is not measured |
| `locked_memory` advised a limit that the unit already sets | The remedy says so |
| The first start's steps omitted the pool's limits | Added |
| A dry run estimated 0.4 s for a grow three times as large as the one that took 47 s | The estimate is labelled as that of an idle host, and `--timeout` links to pacing |
| `slowlog` printed nothing, or 384 lines whose newest scrolled away, and the causes had to be counted by hand | It prints the newest last, then a count and a maximum per cause, or `no slow requests` |
| For `log_write` the manual blamed only the disk, although a stalled wal_writer has that cause too. It did not explain writes that wait for `disk_read` | Both are in the table of causes |
| The runbook began with commands that time out while the supervisor is stopped | It names `/healthz` |
| One comment in the packaged config file had changed, so `dpkg` reported a conflict with the edited file. By default that is a prompt on every host, and an unattended upgrade failed there | The file is that of 0.2.0 again |
| The upgrade steps installed the new library while attached processes could still start against the old server (seen by reading) | They stop those processes first |
| Going back was three sentences. The `backup` that they describe failed with "Connection refused", and they omitted the package's downgrade | The error names `--data-dir`. The manual has the commands, and `./test host` runs them from the installed copy |
| At 2 TB, going back would take 2.6 hours at the default `--max-rate`, and the advised disk cannot hold the data twice (computed) | The commands lift the rate, and the manual says when to delete |

## A CPU quota that is set after the start

`./test host` passed once, and later failed in `test_grow_leaves_an_exhausted_cpu_quota_to_other_processes`. The first
guess, that the hurried first extent takes the quota, was wrong. The delay controller keeps one `IdleCpuMeter` for the
coordinator's lifetime, and that read the quotas only in its constructor, so it never saw `systemctl set-property`. It
now reads them with each sample, which costs one small file per ancestor cgroup. In alternating runs, population used
0.56 to 0.64 times the CPU time of a busy loop in the same cgroup before, and 0.12 to 0.13 after; the test allows 0.5.

## Left as it is

- The slow log keeps 128 entries per range of durations, so its counts favour the slowest requests.
  `slow_requests_total` has the exact counts.
- `resize_activity` shows internal step names, such as `revoke_access`, that the manual does not list.
- With `--server`, `bench` reports all kills since the server's start as `killed_by_server`.
