"""Measures the memory-hours that autoscaling saves over one simulated day.

One autoscaled instance and several instances of fixed size serve the same reads at the same time.
The working set follows a cosine from its peak to its trough and back, and reads within it follow a
Zipf distribution. The fixed size with the same miss ratio is interpolated. Every page is checked.
"""

import argparse
import contextlib
import itertools
import json
import math
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import redis

MIB = 1 << 20
PAGE_SIZE_BYTES = 8192
BATCH_PAGE_COUNT = 128
WARM_UP_HOUR_COUNT = 6
SIZE_SAMPLES_PER_HOUR = 20


@dataclass
class DayResult:
    hourly_pool_mib: list[float]
    hourly_miss_ratios: list[float]
    resize_count: int


class Workload:
    def __init__(self, address: str, options: argparse.Namespace) -> None:
        self.client = redis.Redis.from_url(f"redis://{address}")
        self.options = options
        self.generator = random.Random(options.seed)
        page_count = options.peak_mib * MIB // PAGE_SIZE_BYTES
        self.page_numbers = self.generator.sample(range(page_count), page_count)
        weights = ((rank + 1) ** -options.zipf_exponent for rank in range(page_count))
        self.cumulative_weights = list(itertools.accumulate(weights))
        self.contents = self.generator.randbytes(page_count + PAGE_SIZE_BYTES)

    def make_page(self, page_number: int) -> bytes:
        return self.contents[page_number : page_number + PAGE_SIZE_BYTES]

    def get_status(self) -> dict[str, int]:
        return json.loads(self.client.execute_command("POOL.STATUS"))

    def write_pages(self) -> None:
        for offset in range(0, len(self.page_numbers), BATCH_PAGE_COUNT):
            batch = range(offset, offset + BATCH_PAGE_COUNT)
            self.client.mset({f"main:{number}": self.make_page(number) for number in batch})

    def read_pages(self, hours_after_peak: float, duration_seconds: float) -> None:
        options = self.options
        level = (1 + math.cos(hours_after_peak / 24 * math.tau)) / 2
        working_set_mib = options.trough_mib + (options.peak_mib - options.trough_mib) * level
        page_count = int(working_set_mib * MIB / PAGE_SIZE_BYTES)
        page_numbers, weights = self.page_numbers[:page_count], self.cumulative_weights[:page_count]
        batch_interval_seconds = BATCH_PAGE_COUNT / options.reads_per_second
        due_time = time.monotonic()
        for _ in range(math.ceil(duration_seconds / batch_interval_seconds)):
            batch = self.generator.choices(page_numbers, cum_weights=weights, k=BATCH_PAGE_COUNT)
            pages = self.client.mget([f"main:{number}" for number in batch])
            if pages != [self.make_page(number) for number in batch]:
                raise RuntimeError(f"MGET returned a wrong page among page numbers {batch}")
            due_time += batch_interval_seconds
            time.sleep(max(0, due_time - time.monotonic()))


def run_day(address: str, options: argparse.Namespace) -> DayResult:
    workload = Workload(address, options)
    workload.write_pages()
    workload.read_pages(0, WARM_UP_HOUR_COUNT * options.hour_seconds)
    result = DayResult([], [], 0)
    status = workload.get_status()
    for hour in range(24):
        initial_status = status
        pool_sizes_mib = []
        for index in range(SIZE_SAMPLES_PER_HOUR):
            workload.read_pages(
                hour + index / SIZE_SAMPLES_PER_HOUR, options.hour_seconds / SIZE_SAMPLES_PER_HOUR
            )
            status = workload.get_status()
            pool_sizes_mib.append(status["pool_bytes"] / MIB)
        hit_count, miss_count, resize_count = (
            status[name] - initial_status[name]
            for name in ("hit_count", "miss_count", "generation")
        )
        result.hourly_pool_mib.append(statistics.mean(pool_sizes_mib))
        result.hourly_miss_ratios.append(miss_count / (hit_count + miss_count))
        result.resize_count += resize_count
        print(
            f"{address} hour {hour + 1}/24: {result.hourly_pool_mib[-1]:.0f} MiB,"
            f" miss ratio {result.hourly_miss_ratios[-1]:.2%}",
            file=sys.stderr,
        )
    return result


def interpolate_size(
    sizes_mib: list[int], miss_ratios: list[float], miss_ratio: float
) -> float | None:
    for (small_mib, high), (large_mib, low) in itertools.pairwise(
        zip(sizes_mib, miss_ratios, strict=True)
    ):
        if low <= miss_ratio < high:
            return small_mib + (large_mib - small_mib) * (high - miss_ratio) / (high - low)
    return None


def print_report(fixed_sizes_mib: list[int], results: list[DayResult]) -> None:
    print(f"{'pool':>10} {'GiB-hours':>10} {'miss ratio':>11} {'worst hour':>11} {'resizes':>8}")
    names = ["autoscaled", *(f"{size_mib} MiB" for size_mib in fixed_sizes_mib)]
    day_ratios = [statistics.mean(result.hourly_miss_ratios) for result in results]
    worst_ratios = [max(result.hourly_miss_ratios) for result in results]
    for index, result in enumerate(results):
        print(
            f"{names[index]:>10} {sum(result.hourly_pool_mib) / 1024:10.2f}"
            f" {day_ratios[index]:11.2%} {worst_ratios[index]:11.2%} {result.resize_count:8}"
        )
    for period, miss_ratios in [("over the day", day_ratios), ("in the worst hour", worst_ratios)]:
        size_mib = interpolate_size(fixed_sizes_mib, miss_ratios[1:], miss_ratios[0])
        if size_mib is None:
            print(f"same miss ratio {period}: outside the range of --fixed-mib")
        else:
            saving = 1 - statistics.mean(results[0].hourly_pool_mib) / size_mib
            print(f"same miss ratio {period}: fixed {size_mib:.0f} MiB, {saving:.0%} saved")


@contextlib.contextmanager
def start_process(command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=sys.stderr) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_experiment(options: argparse.Namespace, directory: Path) -> None:
    fixed_sizes_mib = sorted(options.fixed_mib)
    up_options = [
        f"--count={len(fixed_sizes_mib) + 1}",
        f"--volume-size={options.peak_mib}MiB",
        f"--data-dir={directory}",
        "--workers=1",
    ]
    with start_process([options.pagepool, "fleet", "up", *up_options]) as launcher:
        while not (directory / "hosts.txt").exists():
            if launcher.poll() is not None:
                sys.exit(f"fleet up exited with code {launcher.returncode}")
            time.sleep(0.1)
        addresses = (directory / "hosts.txt").read_text().splitlines()[1:]
        for address, size_mib in zip(addresses[1:], fixed_sizes_mib, strict=True):
            redis.Redis.from_url(f"redis://{address}").execute_command(
                "POOL.RESIZE", size_mib * MIB
            )
        (directory / "autoscaled.txt").write_text(addresses[0])
        # The server refreshes its miss ratio curve once per second, however short an hour is.
        autoscale_options = [
            f"--hosts={directory}/autoscaled.txt",
            f"--target-miss-ratio={options.target_miss_ratio}",
            "--interval=500ms",
            "--cooldown=500ms",
            f"--shrink-delay={max(2, options.hour_seconds / 12):f}",
            "--pressure-threshold=1",
        ]
        with (
            start_process([options.pagepool, "fleet", "autoscale", *autoscale_options]),
            ProcessPoolExecutor(len(addresses)) as executor,
        ):
            results = list(executor.map(run_day, addresses, itertools.repeat(options)))
    print_report(fixed_sizes_mib, results)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--pagepool", default="build/pagepool", help="path of the executable")
    parser.add_argument("--hour-seconds", type=float, default=8, help="length of a simulated hour")
    parser.add_argument("--peak-mib", type=int, default=1024, help="largest working set")
    parser.add_argument("--trough-mib", type=int, default=160, help="smallest working set")
    parser.add_argument("--zipf-exponent", type=float, default=0.99, help="0 is uniform")
    parser.add_argument("--reads-per-second", type=int, default=30_000, help="for each instance")
    parser.add_argument("--target-miss-ratio", default="0.05", help="for the autoscaler")
    parser.add_argument(
        "--fixed-mib", type=int, nargs="+", default=[448, 576, 704, 832], help="sizes to compare"
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the reads")
    options = parser.parse_args()
    print(f"seed {options.seed}")
    with tempfile.TemporaryDirectory(prefix="pagepool-day-") as directory:
        run_experiment(options, Path(directory))


if __name__ == "__main__":
    main()
