# The baseline

The tag `baseline` is commit `1b832eb4dafa`, with `--barrier-mode blocking --drain-mode checkpoint` as
its defaults. "Tuned" is `be50974` plus the three resize commits that end at `1de4b2f`, with the
defaults `concurrent` and `log`.

The machine is a Firecracker VM with 32 AMD EPYC vCPUs, 128 GiB, Linux 6.18, transparent huge pages
and one virtio disk queue. Its memory was touched once beforehand. Each figure is one run, except T10.

**These are not the full production workload.** Processes and pool sizes are those of production, but
this disk does not sustain its rates ([resize-latency.md](resize-latency.md)). The runs write less and
skip the preload, so few reads reach the disk.

```sh
P="--preset production --threads 16 --no-read-back --no-preload"
```

## T1

Median ratio, with the worst second's p99.9 and the control's, in ms. The target is 1.25x.

| | Baseline, read | Baseline, write | Tuned, read | Tuned, write |
|---|---|---|---|---|
| Library, grow | 39x (19, 0.49) | 5.6x (26, 4.7) | 1.96x (0.87, 0.44) | 0.96x (4.7, 4.9) |
| Library, shrink | 597x (294, 0.49) | 67x (298, 4.5) | 1.26x (0.56, 0.44) | 1.27x (4.3, 3.4) |
| RESP, grow | 13x (27, 2.1) | 5.3x (30, 5.8) | 3.1x (4.7, 1.5) | 1.10x (7.3, 6.7) |
| RESP, shrink | 10x (28, 2.8) | 5.0x (29, 5.9) | 3.4x (5.2, 1.5) | 1.25x (8.4, 6.7) |

```sh
pagepool bench $P --wal-size 4GiB --transport library --exit-rate 50 --write-rate 2000 --warmup 5s \
  --control 20s --resizes 20 --resize-interval 3.1s -- --checkpoint-start-percent 90
pagepool bench $P --wal-size 4GiB --rate-percent 40 --warmup 4s --control 10s --resizes 4 \
  --resize-interval 3.1s
```

The baseline's library run had 4 resizes and a 10 s control. Its RESP run used the newer generator
with `--server-executable`, on another VM of the same kind. The worst tuned library shrink was 17x.

## T3

```sh
pagepool bench $P --wal-size 4GiB --read-rate 100000 --write-rate 2000 --control 0 --resizes 10 \
  --resize-interval 0.5s --kill worker=30,wal_writer=0.1,checkpointer=0.1,coordinator=0.1 \
  --stop worker=0.2,wal_writer=0.05,checkpointer=0.05,coordinator=0.05
```

| | Slowest request | Over 2 s | Failed or wrong | Resizes | CPUs stolen by the host |
|---|---|---|---|---|---|
| Baseline | 5,464 ms | 212,180 | 0 | 6, then interrupted at 70 s | 3.5 |
| Tuned | 1,143 ms | 0 | 0 | 10 in 31 s | 0.0 |

The two ran on different VMs, so the difference may come from the stolen time and not from the code.

## T5

```sh
pagepool bench $P --rate-percent 50 --shrink-first --resizes 1 --control 0 --pattern uniform-writes \
  --dirty-ratio 30% --resize-timeout 10m -- --checkpoint-start-percent 90
```

The baseline has no figure: its run had not finished after 190 s and was interrupted without a report.
With the log drain the whole run takes 62 s, and the memory is back after 2.65 s, with 34.6% dirty.

## T10

```sh
pagepool bench --closed-loop --connections 64 --depth 16 --threads 4 --workers 4 --data-size 1GiB \
  --small-pool 2GiB --wal-size 4GiB --warmup 1s --duration 3s
```

Three alternating runs, in requests per second: baseline 614,140, 536,430 and 478,901; tuned 612,131,
541,745 and 494,081. No peer ran beside them.
