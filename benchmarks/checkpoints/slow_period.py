"""Runs the workstation load, and limits the disk for 20 s to 1.25 times what misses and log need.

Usage: PYTHONPATH=benchmarks python3 -m checkpoints.slow_period [OPTION]...
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from checkpoints.support import EXECUTABLE_PATH, enter_disk_cgroup, read_status, run_bench
from targets.environment import MIB

LIMIT_SECONDS = 20
SAMPLE_SECONDS = 5
BENCH_FLAGS = """--preset=workstation --resizes=0 --ramp-up
    --warmup=60 --duration=40 --no-read-back --request-timeout=120"""


def measure_slow_period(
    executable_path: Path, instance_directory: Path, flags: str, set_limits: Callable[..., None]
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

    report = run_bench(
        instance_directory, f"{BENCH_FLAGS} {flags}", "", executable_path, limit_disk
    )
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
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--builds", type=Path, nargs="+", default=[EXECUTABLE_PATH])
    parser.add_argument("--log-gib", type=int, default=6, help="of 8 GiB for log and spare file")
    arguments = parser.parse_args()
    flags = f"--wal-size={arguments.log_gib}GiB --spare-size={8 - arguments.log_gib}GiB"
    with enter_disk_cgroup(arguments.directory) as set_limits:
        for executable_path in arguments.builds:
            with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
                measure_slow_period(
                    executable_path, Path(directory) / "instance", flags, set_limits
                )


if __name__ == "__main__":
    main()
