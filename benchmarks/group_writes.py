"""Measures replicated writes through a stock Sentinel client, on pagepool or Valkey.

Prints the rate, the latency, the gaps between acknowledgements, and the number of lost writes.
pagepool needs a volume `main` of 16 MiB for each process. The password is in REDISCLI_AUTH.
"""

import argparse
import contextlib
import functools
import itertools
import multiprocessing
import os
import statistics
import time
from typing import Any, NamedTuple

import redis

PAGE_SIZE_BYTES = 8192
PAGES_PER_PROCESS = 2048
MIN_GAP_SECONDS = 0.2


class ProcessResult(NamedTuple):
    intervals: list[tuple[float, float]]  # Of each acknowledged pipeline, in Unix time.
    lost_count: int


def write_pipeline(client: Any, pages: dict[str, bytes], replica_count: int) -> bool:
    pipeline = client.pipeline(transaction=False)
    for key, page in pages.items():
        pipeline.set(key, page)
    if replica_count:
        pipeline.execute_command("WAITAOF", 1, replica_count, 0)
    try:
        pipeline.execute()
    except redis.RedisError:
        client.connection_pool.disconnect()
        time.sleep(0.01)
        return False
    return True


def fence_old_connections(connection: Any) -> None:
    connection.on_connect()
    connection.send_command("CLIENT", "KILL", "NAME", connection.client_name)
    with contextlib.suppress(redis.ResponseError):  # Redis has no NAME filter.
        connection.read_response()


def run_process(options: argparse.Namespace, process_index: int) -> ProcessResult:
    addresses = [
        (host, int(port)) for host, port in (text.split(":") for text in options.sentinels)
    ]
    password = os.environ.get("REDISCLI_AUTH")
    sentinel = redis.Sentinel(
        addresses, sentinel_kwargs={"socket_timeout": 0.1, "password": password}, password=password
    )
    client = sentinel.master_for(
        options.name,
        socket_timeout=options.timeout,
        client_name=f"writer-{os.getpid()}",
        redis_connect_func=fence_old_connections,
    )
    contents = os.urandom(PAGE_SIZE_BYTES - 8)
    interval_s = options.depth * options.processes / options.rate if options.rate else 0
    sequences = itertools.count(time.time_ns())
    acknowledged_prefixes: dict[str, bytes] = {}
    first_page = process_index * PAGES_PER_PROCESS
    intervals = []
    due_time = time.time()
    end_time = due_time + options.duration
    while (start_time := time.time()) < end_time:
        pages = {
            f"main:{first_page + sequence % PAGES_PER_PROCESS}": sequence.to_bytes(8, "big")
            + contents
            for sequence in itertools.islice(sequences, options.depth)
        }
        if write_pipeline(client, pages, options.wait_aof):
            intervals.append((start_time, time.time()))
            acknowledged_prefixes |= {key: page[:8] for key, page in pages.items()}
        due_time = max(due_time + interval_s, start_time)
        time.sleep(max(due_time - time.time(), 0))
    pipeline = sentinel.master_for(options.name, socket_timeout=30).pipeline(transaction=False)
    for key in acknowledged_prefixes:
        pipeline.get(key)
    stored_pages = zip(pipeline.execute(), acknowledged_prefixes.values(), strict=True)
    return ProcessResult(intervals, sum((page or b"") < prefix for page, prefix in stored_pages))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sentinels", nargs="+", metavar="HOST:PORT")
    parser.add_argument("--name", default="orders", help="of the group")
    parser.add_argument("--wait-aof", type=int, default=0, help="replicas for Valkey's WAITAOF")
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--depth", type=int, default=32, help="writes in each pipeline")
    parser.add_argument("--rate", type=float, default=0, help="writes per second; 0 for the peak")
    parser.add_argument("--duration", type=float, default=10, help="seconds")
    parser.add_argument("--timeout", type=float, default=0.5, help="seconds for each reply")
    options = parser.parse_args()
    with multiprocessing.Pool(options.processes) as pool:
        results = pool.map(functools.partial(run_process, options), range(options.processes), 1)
    intervals = [interval for result in results for interval in result.intervals]
    for start, end in itertools.pairwise(sorted(end for _, end in intervals)):
        if end - start >= MIN_GAP_SECONDS:
            print(f"unix_time={start:.1f} write_gap_s={end - start:.2f}")
    print(
        f"writes_per_s={len(intervals) * options.depth / options.duration:.0f}",
        f"p50_ms={1000 * statistics.median(end - start for start, end in intervals):.2f}",
        f"lost_count={sum(result.lost_count for result in results)}",
    )


if __name__ == "__main__":
    main()
