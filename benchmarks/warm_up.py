"""T31: how soon Zipf reads regain their hit ratio on a limited disk, and their p99 meanwhile.

Usage: PYTHONPATH=tests:benchmarks python3 benchmarks/warm_up.py [grow|moved|start]...

It needs the v1 blkio cgroup. PAGEPOOL_BUILD_DIR selects another build. With the small pool, the
misses take about a quarter of the disk. In `moved`, other pages are hot after the grow.
"""

import contextlib
import itertools
import random
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.pages import read_write_ids, write_pages
from harness.server import Server
from harness.wait import wait_until
from targets.disk import enter_disk_cgroup

PAGE_COUNT = 65_536
LARGE_POOL_SIZE = "256MiB"
SMALL_POOL_SIZE = "64MiB"
LIMITS = {"read_iops": 3000, "read_bps": 125 << 20}
READS_PER_SECOND = 3000
READS_PER_REQUEST = 6
MAX_SECONDS = 100
CUMULATIVE_WEIGHTS = list(itertools.accumulate((rank + 1) ** -0.99 for rank in range(PAGE_COUNT)))


class ZipfReader:
    def __init__(self, server: Server) -> None:
        self.server = server
        self.pages_by_rank = random.sample(range(PAGE_COUNT), PAGE_COUNT)

    def draw_pages(self, page_count: int) -> list[int]:
        return random.choices(self.pages_by_rank, cum_weights=CUMULATIVE_WEIGHTS, k=page_count)

    def measure_hit_ratio(self, read_count: int) -> float:
        miss_count = self.server.get_status()["miss_count"]
        read_write_ids(self.server.connect(), self.draw_pages(read_count))
        return 1 - (self.server.get_status()["miss_count"] - miss_count) / read_count

    def read_until(self, is_done: Callable[[list[float]], bool]) -> tuple[list[float], float]:
        """Returns the hit ratio of each second, and the p99 in ms from the scheduled times."""
        client = self.server.connect()
        hit_ratios: list[float] = []
        latencies_ms = []
        miss_count = self.server.get_status()["miss_count"]
        while not is_done(hit_ratios) and len(hit_ratios) < MAX_SECONDS:
            start_time = time.monotonic()
            for index in range(0, READS_PER_SECOND, READS_PER_REQUEST):
                pages = self.draw_pages(READS_PER_REQUEST)
                request_time = start_time + index / READS_PER_SECOND
                time.sleep(max(request_time - time.monotonic(), 0))
                assert read_write_ids(client, pages) == [1] * len(pages)
                latencies_ms.append(1000 * (time.monotonic() - request_time))
            previous_count, miss_count = miss_count, self.server.get_status()["miss_count"]
            hit_ratios.append(1 - (miss_count - previous_count) / READS_PER_SECOND)
        return hit_ratios, statistics.quantiles(latencies_ms, n=100)[98]


def measure_scenario(scenario: str, server: Server, set_limits: Callable[..., None]) -> str:
    reader = ZipfReader(server.start())
    write_pages(server.connect(), range(PAGE_COUNT))
    server.run_cli("checkpoint")
    reader.measure_hit_ratio(4 * PAGE_COUNT)
    warm_ratio = reader.measure_hit_ratio(PAGE_COUNT)
    if scenario == "start":
        path = server.data_directory / "hot_pages"
        path.unlink(missing_ok=True)
        wait_until(lambda: reader.measure_hit_ratio(1) >= 0 and path.exists())
    else:
        server.resize_pool(SMALL_POOL_SIZE)
    set_limits(**LIMITS)
    hit_ratios, earlier_p99_ms = reader.read_until(lambda ratios: len(ratios) == 8)
    if scenario == "moved":
        random.shuffle(reader.pages_by_rank)
    first_ratio = 0 if scenario == "start" else statistics.mean(hit_ratios)
    target_ratio = first_ratio + 0.9 * (warm_ratio - first_ratio)
    with ThreadPoolExecutor() as executor:
        if scenario == "start":
            server.kill_and_discard_pool()
            server.start()
        else:
            executor.submit(server.resize_pool, LARGE_POOL_SIZE)
        start_time = time.monotonic()
        _, p99_ms = reader.read_until(lambda ratios: min(ratios[-2:], default=0) >= target_ratio)
        seconds = time.monotonic() - start_time - 1  # The last second only confirms the ratio.
    set_limits()
    return (
        f"{scenario}: from {first_ratio:.1%} to {target_ratio:.1%} of hits in "
        f"{seconds:.0f} s; p99 {p99_ms:.1f} ms, before {earlier_p99_ms:.1f} ms; "
        + "; ".join(re.findall("warm-up loaded.*", server.read_log()))
    )


def main() -> None:
    options = {"volume": "main=512MiB", "pool_size": LARGE_POOL_SIZE, "wal_size": "64MiB"}
    for scenario in sys.argv[1:] or ["grow", "moved", "start"]:
        with (
            tempfile.TemporaryDirectory() as directory,
            enter_disk_cgroup(Path(directory)) as set_limits,
            contextlib.closing(Server(Path(directory), **options)) as server,
        ):
            print(measure_scenario(scenario, server, set_limits), flush=True)


if __name__ == "__main__":
    main()
