"""Compares Zipf reads after a restart with and without the hot page list.

Usage: PYTHONPATH=tests python3 benchmarks/warm_up.py
"""

import contextlib
import itertools
import random
import re
import statistics
import tempfile
import time
from pathlib import Path

from harness.pages import read_write_ids, write_pages
from harness.server import Server
from harness.wait import wait_until

PAGE_COUNT = 131_072
READS_PER_SECOND = 2000
READS_PER_REQUEST = 4
DURATION_SECONDS = 5
PAGES_BY_RANK = random.sample(range(PAGE_COUNT), PAGE_COUNT)
CUMULATIVE_WEIGHTS = list(itertools.accumulate((rank + 1) ** -0.99 for rank in range(PAGE_COUNT)))


def draw_pages(page_count: int) -> list[int]:
    return random.choices(PAGES_BY_RANK, cum_weights=CUMULATIVE_WEIGHTS, k=page_count)


def create_hot_page_list(server: Server, path: Path) -> bytes:
    client = server.start().connect()
    write_pages(client, range(PAGE_COUNT))
    read_write_ids(client, draw_pages(4 * PAGE_COUNT))
    path.unlink(missing_ok=True)
    wait_until(lambda: read_write_ids(client, draw_pages(1)) and path.exists())
    server.run_cli("checkpoint")
    server.stop()
    return path.read_bytes()


def measure_start(server: Server) -> str:
    client = server.start().connect()
    latencies_ms = []
    miss_counts = [0]
    start_time = time.monotonic()
    for second in range(DURATION_SECONDS):
        for index in range(0, READS_PER_SECOND, READS_PER_REQUEST):
            pages = draw_pages(READS_PER_REQUEST)
            time.sleep(max(start_time + second + index / READS_PER_SECOND - time.monotonic(), 0))
            request_time = time.monotonic()
            assert read_write_ids(client, pages) == [1] * len(pages)
            latencies_ms.append(1000 * (time.monotonic() - request_time))
        miss_counts.append(server.get_status()["miss_count"])
    server.stop()
    hit_ratios = " ".join(
        f"{1 - (count - previous_count) / READS_PER_SECOND:.0%}"
        for previous_count, count in itertools.pairwise(miss_counts)
    )
    percentiles = statistics.quantiles(latencies_ms, n=100)
    return (
        f"hit ratio by second {hit_ratios}, {miss_counts[-1]} misses, "
        f"p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms"
    )


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(
            Server(Path(directory), volume="main=1GiB", pool_size="512MiB", wal_size="256MiB")
        ) as server,
    ):
        path = server.data_directory / "hot_pages"
        contents = create_hot_page_list(server, path)
        for _ in range(3):
            path.unlink()
            print("without the list:", measure_start(server))
            path.write_bytes(contents)
            print("with the list:   ", measure_start(server))
        print(*re.findall("warm-up.*", server.read_log()), sep="\n")


if __name__ == "__main__":
    main()
