"""Runs the programs that show the host's own latency, beside a measurement."""

import json
import sys
from collections.abc import Callable

from targets.environment import BUILD_DIRECTORY, Environment, Report, run_program
from targets.scenario import BusyHostError, Metrics

# At production scale, these give 16 GiB, 19,000 misses per second, and 1,000 pages read and 6,000
# written per second in the background. They do not depend on the I/O of the measured server.
DATA_SHARE = 16 / 44
MISS_SHARE = 19 / 250
BACKGROUND_READS_PER_WRITE = 1 / 40
BACKGROUND_WRITES_PER_WRITE = 6 / 40

PEAK_PAGE_COUNT = 512  # The pages in flight when the peak rate is measured.
MAX_FLOOR_WRITE_MS = 3
MAX_ATTEMPT_COUNT = 3


def run_io_floor(environment: Environment, rate_percent: int = 100) -> Report:
    """Returns the latencies of `read` and `write` at the preset's rates."""
    load = environment.resolve_load(f"--rate-percent={rate_percent}")
    read_rate, write_rate = load["read_rate"], load["write_rate"]
    with environment.create_directory() as directory:
        output = run_program(
            BUILD_DIRECTORY / "io_floor",
            directory,
            round(load["data_bytes"] * DATA_SHARE),
            load["log_bytes"] // 2,
            load["client_count"],
            min(15, environment.scale.phase_seconds),
            round(read_rate * (1 - MISS_SHARE)),
            round(read_rate * MISS_SHARE),
            write_rate,
            round(write_rate * BACKGROUND_READS_PER_WRITE),
            round(write_rate * BACKGROUND_WRITES_PER_WRITE),
        )
    floor: Report = json.loads(output)
    return floor


def run_flush_floor(environment: Environment) -> Report:
    """Returns the figures of one page at a time as `write`, and the best rate as `peak`."""
    log_bytes = environment.resolve_load()["log_bytes"]
    seconds = min(3, environment.scale.phase_seconds / 4)
    with environment.create_directory() as directory:

        def write_batches(thread_count: int, page_count: int) -> Report:
            arguments = (directory, log_bytes, seconds, thread_count, page_count)
            result: Report = json.loads(run_program(BUILD_DIRECTORY / "flush_floor", *arguments))
            return result

        single = write_batches(1, 1)
        peaks = [write_batches(count, PEAK_PAGE_COUNT // count) for count in (1, 2, 4)]
    return {"write": single, "peak": max(peaks, key=lambda peak: peak["per_second"])}


def measure_beside_floor(
    environment: Environment,
    measure: Callable[[], Metrics],
    run_floor: Callable[[Environment], Report] = run_io_floor,
    compare: Callable[[Metrics, Report], Metrics] = lambda metrics, floor: {},
) -> Metrics:
    """Runs the floor after `measure`, and repeats both if the floor shows a busy host.

    `compare` adds metrics. Those of a replaced run get a prefix such as busy1, and no verdict.
    """
    run_name = environment.run_name
    replaced_metrics: Metrics = {}
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        metrics = measure()
        floor = run_floor(environment)
        environment.get_output_path("-floor.json").write_text(json.dumps(floor))
        metrics |= compare(metrics, floor) | {"floor write ms": floor["write"]["p50_ms"]}
        if floor["write"]["p50_ms"] <= MAX_FLOOR_WRITE_MS:
            return metrics | replaced_metrics
        print(f"=== {environment.run_name}: the host is busy: {metrics}", file=sys.stderr)
        replaced_metrics |= {f"busy{attempt} {name}": value for name, value in metrics.items()}
        environment.run_name = f"{run_name}-attempt{attempt + 1}"
    raise BusyHostError(
        f"the floor's write median exceeded {MAX_FLOOR_WRITE_MS} ms in {MAX_ATTEMPT_COUNT} "
        "attempts; use an idle host",
        replaced_metrics,
    )
