# What the fixes after 0.4.0 cost

9318024 and 32b92b4 ran alternately, three times each, on a 32-vCPU VM:
`pagepool bench --preset small-host --data-size 2GiB --large-pool 2GiB --seed 1`, with the options below.

| Options | Measure | 9318024 | 32b92b4 |
|---|---|---|---|
| `--transport library --resizes 4 --resize-interval 3s --control 3s` | Read p99.9, ms | 9.18, 0.75, 0.66 | 0.66, 0.66, 0.62 |
| The same | Write p99.9, ms | 12.6, 2.2, 1.9 | 2.1, 1.8, 1.7 |
| `--transport resp --processes 64 --threads 4 --closed-loop --depth 8 --read-rate 0 --write-rate 1000 --duration 8s` | Thousand writes per second | 162, 153, 163 | 143, 157, 153 |

The median of the peak writes fell by 6%, and the ranges overlap. The wal_writer's parity pass is the likely cause; it was not measured
by itself. The start after a crash, the gap in a failover and SQLite have not been compared.
