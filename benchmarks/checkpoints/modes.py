"""Measures the sustained write rate of each checkpoint mode, by disk limit and spare size.

Usage: PYTHONPATH=benchmarks python3 -m checkpoints.modes [OPTION]...
"""

import argparse
import itertools
import shutil
import tempfile
from pathlib import Path

from checkpoints.support import EXECUTABLE_PATH, enter_disk_cgroup, run_bench
from targets.environment import MIB

# Operations and MiB per second in each direction; 0 is no limit.
DISKS = {"plain": (0, 0), "iops": (6000, 500), "cloud": (3000, 125), "bandwidth": (0, 250)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--disks", nargs="+", choices=DISKS, default=list(DISKS))
    parser.add_argument(
        "--modes",
        nargs="+",
        default=["in-place", "sequential", "auto"],
        help="values of --checkpoint-mode, or paths of other builds",
    )
    parser.add_argument("--patterns", nargs="+", default=["uniform"])
    parser.add_argument("--data-mib", type=int, default=2048, help="the pool has a quarter")
    parser.add_argument("--log-mib", type=int, default=128)
    parser.add_argument("--spare-mib", type=int, nargs="+", default=[32, 256, 1024])
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    common_flags = f"""--closed-loop --clients=300 --read-rate=0 --resizes=0 --no-read-back
        --data-size={arguments.data_mib}MiB --small-pool={arguments.data_mib // 4}MiB
        --large-pool={arguments.data_mib}MiB --wal-size={arguments.log_mib}MiB
        --request-timeout=120"""
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        enter_disk_cgroup(arguments.directory) as set_limits,
    ):
        instance_directory = Path(directory) / "instance"
        for _, disk, spare_mib, pattern, mode in itertools.product(
            range(arguments.repeats),
            arguments.disks,
            arguments.spare_mib,
            arguments.patterns,
            arguments.modes,
        ):
            if mode == "in-place" and spare_mib != arguments.spare_mib[0]:
                continue
            iops, mib_per_second = DISKS[disk]
            bps = mib_per_second * MIB
            # The spare file fills, and the sweep completes most of a cycle.
            warmup_seconds = 3 + 5 * spare_mib // (mib_per_second or 1500)
            executable_path = Path(mode) if "/" in mode else EXECUTABLE_PATH
            set_limits()
            run_bench(
                instance_directory,
                f"{common_flags} --warmup=0 --duration=100ms",
                "--checkpoint-mode=in-place",
                executable_path,
            )
            set_limits(read_iops=iops, write_iops=iops, read_bps=bps, write_bps=bps)
            report = run_bench(
                instance_directory,
                f"""{common_flags} --pattern={pattern} --spare-size={spare_mib}MiB
                    --warmup={warmup_seconds} --duration={arguments.seconds}""",
                "" if "/" in mode else f"--checkpoint-mode={mode}",
                executable_path,
            )
            shutil.rmtree(instance_directory)
            status, writes = report["server_status"], report["measurement"]["write"]
            page_count = status["written_page_count"]
            written_bytes = status["checkpoint_written_bytes"]
            print(
                f"{disk=} {spare_mib=} {pattern=} {mode=}",
                f"writes_per_second={writes['per_second']:.0f}",
                f"max_write_ms={writes['max_ms']:.0f}",
                f"spilled_share={status['spilled_page_count'] / page_count:.2f}",
                f"amplification={written_bytes / page_count / status['page_size_bytes']:.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
