"""Runs the workstation load, and limits the disk for 20 s to 1.25 times what misses and log need.

Usage: PYTHONPATH=benchmarks python3 -m checkpoints.slow_period [OTHER_BUILD]...
"""

import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from checkpoints.support import EXECUTABLE_PATH, enter_disk_cgroup, read_status, run_bench
from targets.environment import MIB

PARENT_DIRECTORY = Path("/var/tmp")
LIMIT_SECONDS = 20
SAMPLE_SECONDS = 5
BENCH_FLAGS = """--preset=workstation --wal-size=6GiB --spare-size=2GiB --resizes=0 --ramp-up
    --warmup=60 --duration=40 --no-read-back --request-timeout=120"""


def measure_slow_period(
    executable_path: Path, instance_directory: Path, set_limits: Callable[..., None]
) -> None:
    limits = {}

    def limit_disk(line: str) -> None:
        if "measurement phase" not in line:
            return
        first = read_status(instance_directory)
        time.sleep(SAMPLE_SECONDS)
        last = read_status(instance_directory)
        for name, field, unit_bytes in (
            ("read_bps", "miss_count", last["page_size_bytes"]),
            ("write_bps", "durable_lsn", 4096),
        ):
            limits[name] = int(1.25 * (last[field] - first[field]) * unit_bytes / SAMPLE_SECONDS)
        set_limits(**limits)
        time.sleep(LIMIT_SECONDS)
        set_limits()

    report = run_bench(instance_directory, BENCH_FLAGS, "", executable_path, limit_disk)
    measurement = report["measurement"]
    print(executable_path, *(f"{name}={limit // MIB}MiB" for name, limit in limits.items()))
    for kind in ("read", "write"):
        rows = [
            row
            for row in report["series_1s"]
            if row["start_seconds"] >= measurement["start_seconds"]
        ]
        print(
            f"  {kind}: max_ms={measurement[kind]['max_ms']:.0f}, by second:",
            *(f"{row[kind]['max_ms']:.0f}" if kind in row else "-" for row in rows),
            flush=True,
        )


def main() -> None:
    with enter_disk_cgroup(PARENT_DIRECTORY) as set_limits:
        for executable_path in [EXECUTABLE_PATH, *map(Path, sys.argv[1:])]:
            with tempfile.TemporaryDirectory(dir=PARENT_DIRECTORY) as directory:
                measure_slow_period(executable_path, Path(directory) / "instance", set_limits)


if __name__ == "__main__":
    main()
