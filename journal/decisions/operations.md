# The other operations at two sizes

Single runs of `benchmarks/run operations` on 8 vCPUs at a load average of 35 to 55. Repeats differed by up to a factor of 6.

| Operation | Usual size | Ten times |
|---|---|---|
| Start with 150 workers | 0.2, 0.6 s | 2.3 s |
| Status with 150 workers | 1.2, 7.7 ms | 1.4 ms |
| Attach beside 150 processes; fork from Python and first read | 0.18 ms; 5.9 ms | 0.11 ms; 10 ms |
| Scan of 512 MiB, partly cached; `verify`; `dd` | 1,671; 834; 1,085 MB/s | 422; 1,204; 1,308 MB/s |
| Creation of a 4 GiB volume | 41, 106 ms | 374, 460 ms |
| 10,000 volumes: one creation; list; restart; `verify` | 6.7 ms; 66 ms; 0.61 s; 0.48 s | Stopped after 26,000 creations in 450 s |

## Changes

[Checksum records](restart-time.md#large-volumes) take an eighth of the CPU time. Creation syncs the pages file after the checksum
file, and `verify` reads into huge pages. The noise hid any effect of the three on the times above.

## What still limits them

- A creation waits for five syncs, and creations do not share them.
- A scan from disk reached a third of `dd`. It was not profiled.
- Each SQLite read transaction scans all used slots for writes of dead processes. By CPU time, single-row reads run at 0.87 times
  stock SQLite, and at 0.57 times with 1,500 attached handles. A bitmap of the slots with outstanding requests would remove the scan.
- The lookup of a missing volume name, as SQLite makes for its journal, scans all volumes: 9 µs with 10,000.
- SQLite readers wait for the whole durable write of a commit. Avoiding that needs snapshots of old page versions.

## The unit under systemd

One run by hand, with Debian 12's systemd as process 1 of new namespaces and the Debian package installed.
Its cgroup had no CPU or memory controller, so `CPUWeight` and `OOMPolicy` were not exercised.

| Step | Result |
|---|---|
| `systemd-analyze verify` | No message |
| Start with an empty data directory | Fails with the remedy; systemd gives up after five starts |
| `--init`, `enable --now`, a write and a grow | Work, with transparent huge pages |
| Two users of the group share a SQLite WAL database across `systemctl restart` | Works; a third user gets "Permission denied" |
| SIGKILL of the supervisor | One restart, and the page is intact |
| An unknown config key | Exit code 2 and no restart |
| `stop`; removal of the package | No process remains; the service stops and the data stays |

The dashboard has not been opened in Grafana, which Debian 12 does not package. An end-to-end test runs
each panel's query against a real Prometheus.
