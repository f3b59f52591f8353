# What the fixes after 0.4.0 cost

9318024 and 32b92b4 ran alternately, three times each, on a 32-vCPU VM:
`pagepool bench --preset small-host --data-size 2GiB --large-pool 2GiB --seed 1`, with the options below.

| Options | Measure | 9318024 | 32b92b4 |
|---|---|---|---|
| `--transport library --resizes 4 --resize-interval 3s --control 3s` | Read p99.9, ms | 9.18, 0.75, 0.66 | 0.66, 0.66, 0.62 |
| The same | Write p99.9, ms | 12.6, 2.2, 1.9 | 2.1, 1.8, 1.7 |
| `--transport resp --processes 64 --threads 4 --closed-loop --depth 8 --read-rate 0 --write-rate 1000 --duration 8s` | Thousand writes per second | 162, 153, 163 | 143, 157, 153 |

The median of the peak writes fell by 6%, and the ranges overlap. The wal_writer's parity pass is the likely cause; it was not measured
by itself.

## With the later fixes

The same method on another such VM, with 4034b0a. The start follows a kill after 512 MiB of scattered writes, with a volume of 8 GiB and no
cache to take over. The gaps are those of a light checked load on three local members, with two kills of each kind per run.

| Measure | 9318024 | 4034b0a |
|---|---|---|
| Read p99.9 during resizes, ms | 1.05, 0.97, 0.71 | 0.79, 0.79, 1.21 |
| Write p99.9 during resizes, ms | 2.6, 2.4, 1.6 | 2.2, 1.9, 8.7 |
| Thousand writes per second | 116, 133, 150 | 121, 143, 146 |
| First answer after a crash, s | 0.50, 0.34, 0.36 | 0.38, 0.36, 0.31 |
| Write gap after a kill of the primary, s | 0.98 to 1.04 | 0.99 to 1.03 |
| Of a standby, s | 0.26 to 0.30 | 0.26 to 0.31 |

Every median lies within the range of 9318024. One run had requests of up to 24 ms, against 7 ms; the cause is unknown. SQLite and the production
scale have not been compared.

## With `--wal-verification`

The same method, with 53e24a3, which reads each batch back and records it with a second synced write.

| Measure | 9318024 | 53e24a3 |
|---|---|---|
| Read p99.9 during resizes, ms | 0.79, 0.69, 0.67 | 1.03, 0.98, 1.15 |
| Write median during resizes, ms | 0.42, 0.44, 0.43 | 0.95, 0.93, 1.00 |
| Write p99.9 during resizes, ms | 2.3, 1.7, 2.2 | 2.4, 2.4, 3.5 |
| Thousand writes per second | 154, 156, 153 | 79, 80, 76 |
| First answer after a crash, s | 0.20, 0.17, 0.16 | 0.17, 0.20, 0.20 |
| Write gap after a kill of the primary, s | 0.98 to 1.04 | 1.01 to 1.04 |
| Of a standby, s | 0.26 to 0.31 | 0.27 to 0.30 |

Writes take twice as long, and their peak rate is halved. The option was not turned off in these runs, so its share of that is not measured here.

## With the synced host witness

The same method, with 801d27d, in which each batch also waits for a sync in `/var/tmp`. The SQLite rows are from
`benchmarks/sqlite_speed.py --seconds 1 --repeats 1 --rows 100000`, in WAL mode. The host delayed the CPUs most in the third run of 801d27d.

| Measure | 9318024 | 801d27d |
|---|---|---|
| Read p99.9 during resizes, ms | 1.61, 0.77, 1.25 | 1.74, 1.87, 6.69 |
| Write median during resizes, ms | 0.56, 0.46, 0.54 | 1.57, 1.57, 2.16 |
| Write p99.9 during resizes, ms | 3.3, 2.9, 3.3 | 4.2, 6.9, 16.8 |
| Thousand writes per second | 128, 150, 126 | 72, 65, 47 |
| SQLite updates of 1 row per second | 2,829, 3,104, 2,593 | 1,177, 1,314, 998 |
| Of 1,000 rows | 668, 752, 674 | 431, 322, 253 |
| Thousand SQLite reads of 1 row per second | 207, 283, 154 | 231, 240, 115 |

Writes take three times as long as with 9318024. An earlier series with 987f19b had only one pair of runs without heavy delays by the host: a write median
of 1.21 against 0.42 ms, and 76 against 163 thousand writes per second. The start after a crash and the failover gap were not measured again.
