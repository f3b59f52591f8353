"""Runs the workstation load with the default log and spare sizes for a number of checkpoint rounds.

The writes change between scattered, hot and sequential ones, with resizes and kills throughout and
a restart at each change. It fails if a write takes over 1 s while the disk completes requests.

Usage: PYTHONPATH=benchmarks python3 -m checkpoints.endurance DIRECTORY [OPTION]...
"""

import argparse
import contextlib
import itertools
import sys
import tempfile
import threading
import time
from pathlib import Path

from checkpoints.support import run_bench
from targets.disk import get_disk_directory, read_counters
from targets.environment import MIB, Report
from targets.servers import read_status

PHASES = {
    "hot": "--pattern=zipf",
    "scattered": "--pattern=uniform-writes",
    "sequential": "--write-rate=640 --bulk-clients=8 --bulk-operation=write --bulk-rate=120",
}
COMMON_FLAGS = """--preset=workstation --spare-size=0 --ramp-up --warmup=5 --control=0
    --resize-interval=10 --kill=checkpointer=0.05,wal_writer=0.05,attached=1 --no-read-back"""
MAX_WRITE_SECONDS = 1
SAMPLE_INTERVAL_SECONDS = 0.05


class Monitor(threading.Thread):
    """Samples the log's tail, which each round moves once, and the disk's completed writes."""

    def __init__(self, instance_directory: Path, disk_directory: Path) -> None:
        super().__init__(daemon=True)
        self.tail_lsns: set[int] = set()
        self.max_spare_used_bytes = 0
        self.max_log_used_bytes = 0
        self._write_counts: list[tuple[float, int]] = []
        self._samples: list[dict[str, float]] = []
        self._instance_directory = instance_directory
        self._disk_directory = disk_directory

    def run(self) -> None:
        while True:
            write_count = int((self._disk_directory / "stat").read_text().split()[4])
            self._write_counts.append((time.time(), write_count))
            with contextlib.suppress(OSError, ValueError):  # The server is restarting.
                status = read_status(self._instance_directory)
                self._samples.append(
                    read_counters(self._instance_directory.parent)
                    | {name: status[name] for name in ("log_used_bytes", "spare_used_bytes")}
                )
                self.tail_lsns.add(status["checkpoint_lsn"])
                self.max_spare_used_bytes = max(
                    self.max_spare_used_bytes, status["spare_used_bytes"]
                )
                self.max_log_used_bytes = max(self.max_log_used_bytes, status["log_used_bytes"])
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    def describe_second(self, start_time: float) -> str:
        """Returns the space in use, and how much each counter of the host rose."""
        samples = [
            sample for sample in self._samples if 0 <= sample["unix_seconds"] - start_time <= 1
        ]
        if not samples:
            return "no status"
        first, last = samples[0], samples[-1]
        return " ".join(
            f"{name}={value if name.endswith('used_bytes') else value - first[name]:.3g}"
            for name, value in last.items()
        )

    def measure_stall_seconds(self, start_time: float, end_time: float) -> float:
        """Returns for how long in that interval the disk completed no write."""
        samples = [sample for sample in self._write_counts if start_time <= sample[0] <= end_time]
        return sum(
            later[0] - earlier[0]
            for earlier, later in itertools.pairwise(samples)
            if earlier[1] == later[1]
        )


def count_slow_seconds(report: Report, monitor: Monitor) -> tuple[int, int]:
    """Prints and counts the seconds with a slow write, and those that no disk stall explains."""
    slow_count = unexplained_count = 0
    for row in report["series_1s"]:
        seconds = max(row.get(kind, {}).get("max_ms", 0) for kind in ("write", "bulk")) / 1000
        if seconds > MAX_WRITE_SECONDS:
            row_time = report["start_unix_time_ms"] / 1000 + row["start_seconds"]
            stall_seconds = monitor.measure_stall_seconds(row_time - seconds, row_time + 1)
            print(
                f"  start_seconds={row['start_seconds']:.0f} max_write_seconds={seconds:.1f}",
                f"{stall_seconds=:.1f} {monitor.describe_second(row_time)}",
            )
            slow_count += 1
            unexplained_count += seconds - stall_seconds > MAX_WRITE_SECONDS
    return slow_count, unexplained_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rounds", type=int, default=4096, help="default: twice the run slots")
    parser.add_argument("--log-mib", type=int, default=1024)
    parser.add_argument("--rate-percent", type=int, default=100)
    parser.add_argument("--resizes", type=int, default=12, help="per kind of write")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES))
    arguments = parser.parse_args()
    flags = f"""{COMMON_FLAGS} --wal-size={arguments.log_mib}MiB --resizes={arguments.resizes}
        --rate-percent={arguments.rate_percent}"""
    failure_count = 0
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        instance_directory = Path(directory) / "instance"
        monitor = Monitor(instance_directory, get_disk_directory(arguments.directory))
        monitor.start()
        for name in itertools.cycle(arguments.phases):
            monitor.max_spare_used_bytes = monitor.max_log_used_bytes = 0
            report = run_bench(instance_directory, f"{flags} {PHASES[name]}")
            slow_count, unexplained_count = count_slow_seconds(report, monitor)
            failure_count += unexplained_count
            total = report["total"]
            print(
                f"{name}: seconds={total['duration_ms'] / 1000:.0f}",
                f"round_count={len(monitor.tail_lsns)}",
                *(
                    f"{kind}s_per_second={total[kind]['per_second']:.0f} "
                    f"max_{kind}_ms={total[kind]['max_ms']:.0f}"
                    for kind in ("read", "write", "bulk")
                    if kind in total
                ),
                f"{slow_count=} {unexplained_count=}",
                f"max_log_used_mib={monitor.max_log_used_bytes // MIB}",
                f"max_spare_used_mib={monitor.max_spare_used_bytes // MIB}",
                report["resize_outcomes"],
                report["faults"],
                flush=True,
            )
            if len(monitor.tail_lsns) >= arguments.rounds:
                break
        report = run_bench(
            instance_directory,
            f"--preset=workstation --wal-size={arguments.log_mib}MiB "
            "--resizes=0 --warmup=1 --duration=1",
        )
        print(f"verified_page_count={report['verified_page_count']} {failure_count=}")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
