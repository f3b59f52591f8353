"""T29: the bytes that the block device writes per byte that clients write."""

import dataclasses
import math
from functools import partial

from targets.disk import Sample, read_counters
from targets.environment import MIB, Environment, MeasurementError, Report
from targets.floors import measure_beside_floor
from targets.reports import count_writes, get_time_range
from targets.scenario import Metrics, Scenario
from targets.steady_state import WARMUP_MARGIN, plan_steady_run

# At production scale, 44 GiB of data have a log of 4 GiB and 11 GiB of spare space.
LOG_SHARE = 4 / 44
SPARE_SHARE = 11 / 44
MIN_LOG_MIB = 64
MEASURED_LAP_COUNT = 2
MIN_MEASURED_SECONDS = 6
MAX_ATTEMPT_COUNT = 3

# The flags and the limit of each variant.
LOADS = {
    "random-uniform": ("--page-contents=random --pattern=uniform-writes", 2.35),
    "random-zipf": ("--page-contents=random --zipf-exponent=0.99", 1.8),
    "database-zipf": ("--page-contents=database --zipf-exponent=0.99", 0.8),
}


def compute_amplification(report: Report, first: Sample, last: Sample) -> float:
    """Returns the device's written bytes over the clients', between two samples of the counters."""
    write_count = count_writes(report, (first["unix_seconds"], last["unix_seconds"]))
    if write_count == 0:
        raise MeasurementError("no write completed in half of the measurement")
    client_bytes: int = write_count * report["configuration"]["page_size_bytes"]
    return (last["write_bytes"] - first["write_bytes"]) / client_bytes


def describe_amplification(report: Report) -> Metrics:
    start_time, end_time = get_time_range(report, report["measurement"])
    samples = [
        sample
        for sample in report["host_counters"]
        if start_time <= sample["unix_seconds"] <= end_time
    ]
    first, middle, last = samples[0], samples[len(samples) // 2], samples[-1]
    return {
        "writes/s": report["measurement"]["write"]["per_second"],
        "first half": compute_amplification(report, first, middle),
        "second half": compute_amplification(report, middle, last),
        "device/client": compute_amplification(report, first, last),
    }


def measure_amplification(environment: Environment, flags: str) -> Metrics:
    if "write_bytes" not in read_counters(environment.temporary_directory):
        raise MeasurementError(f"--temp-dir={environment.temporary_directory} has no block device")
    data_mib = environment.resolve_load()["data_bytes"] // MIB
    run = plan_steady_run(
        environment,
        f"--transport=library --zipf-exponent={environment.scale.zipf_exponent} {flags} "
        f"--wal-size={max(MIN_LOG_MIB, round(data_mib * LOG_SHARE))}MiB "
        f"--spare-size={round(data_mib * SPARE_SHARE)}MiB",
    )
    for _ in range(MAX_ATTEMPT_COUNT):
        seconds = max(MIN_MEASURED_SECONDS, math.ceil(MEASURED_LAP_COUNT * run.lap_seconds))
        report = environment.run_bench(
            f"{run.make_flags()} --duration={seconds}", allows_slow_requests=True
        )
        warmup_percent = run.compute_warmup_percent(report)
        if warmup_percent >= 100:
            return describe_amplification(report)
        # The server was slower than the write rate, so it needs longer for the same writes.
        factor = 100 * WARMUP_MARGIN / max(warmup_percent, 10)
        run = dataclasses.replace(run, lap_seconds=run.lap_seconds * factor)
    raise MeasurementError(
        f"the last of {MAX_ATTEMPT_COUNT} warm-ups had only {warmup_percent:.0f}% of the writes "
        "that the steady state needs"
    )


def define_write_amplification(environment: Environment) -> Scenario:
    """Device bytes written per client byte in the steady state; nothing else may use the disk"""
    scenario = Scenario()
    for name, (flags, limit) in LOADS.items():
        measure = partial(measure_amplification, environment, flags)
        scenario.variants[name] = partial(measure_beside_floor, environment, measure)
        scenario.limit_variant(name, "device/client", "<=", limit, aggregate=max)
    return scenario
