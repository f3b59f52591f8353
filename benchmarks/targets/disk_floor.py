"""T2 and T26: latencies over those of `io_floor`, a program with the same I/O and no cache."""

import json
import statistics
from functools import partial

from targets.environment import BUILD_DIRECTORY, Environment, MeasurementError, Report, run_program
from targets.reports import get_host_rates, get_time_range, select_seconds
from targets.resize_targets import KINDS, make_phase_flags
from targets.scenario import Goal, Metrics, Scenario, get_metric

MAX_TAIL_RATIOS = {"library": 1.5, "resp": 3}
PAGE_SIZE_BYTES = 8192


def run_floor(environment: Environment, report: Report) -> Report:
    """Repeats the control's I/O. What is neither a miss nor the log counts as checkpoints."""
    control, configuration = report["control"], report["configuration"]
    disk_rates = get_host_rates(report, control)
    if "read_bytes" not in disk_rates:
        raise MeasurementError(f"--temp-dir={environment.temporary_directory} has no block device")
    read_rate, write_rate = (control[kind]["per_second"] for kind in KINDS)
    miss_rate = read_rate * (1 - control["hit_ratio"])
    # Each batch has a header of half a page.
    log_rate = write_rate + min(write_rate, disk_rates["flush_count"]) / 2
    with environment.create_directory() as directory:
        output = run_program(
            BUILD_DIRECTORY / "io_floor",
            directory,
            configuration["page_count"] * PAGE_SIZE_BYTES,
            report["server_status"]["log_bytes"],
            environment.scale.process_count,
            min(20, environment.scale.phase_seconds),
            round(read_rate - miss_rate),
            round(miss_rate),
            round(write_rate),
            max(0, round(disk_rates["read_bytes"] / PAGE_SIZE_BYTES - miss_rate)),
            max(0, round(disk_rates["write_bytes"] / PAGE_SIZE_BYTES - log_rate)),
        )
    floor: Report = json.loads(output)
    return floor


def run_control(environment: Environment, transport: str) -> Report:
    flags = f"{make_phase_flags(environment, transport)} --duration=0 --no-read-back"
    return environment.run_bench(flags, allows_slow_requests=True)


def compare_tails(environment: Environment, transport: str) -> Metrics:
    report = run_control(environment, transport)
    floor = run_floor(environment, report)
    metrics: Metrics = {}
    for kind in KINDS:
        seconds = select_seconds(report, get_time_range(report, report["control"]), kind)
        tail_ms = statistics.median(second["p999_ms"] for second in seconds)
        metrics |= {f"{kind} ms": tail_ms, f"{kind}/floor": tail_ms / floor[kind]["p999_ms"]}
    return metrics


def define_control_latency(environment: Environment) -> Scenario:
    """p99.9 of the control's median second, over that of io_floor"""
    scenario = Scenario()
    for transport, limit in MAX_TAIL_RATIOS.items():
        scenario.variants[transport] = partial(compare_tails, environment, transport)
        for kind in KINDS:
            get_value = partial(get_metric, transport, f"{kind}/floor")
            scenario.goals.append(Goal(f"{transport} {kind}/floor", get_value, "<=", limit))
    return scenario


def compare_write_medians(environment: Environment) -> Metrics:
    report = run_control(environment, "library")
    median_ms = report["control"]["write"]["p50_ms"]
    floor_ms = run_floor(environment, report)["write"]["p50_ms"]
    return {"write ms": median_ms, "floor ms": floor_ms, "write/floor": median_ms / floor_ms}


def define_write_latency(environment: Environment) -> Scenario:
    """Median write through the library, over that of io_floor"""
    scenario = Scenario({"library": partial(compare_write_medians, environment)})
    scenario.limit_metric("write/floor", "<=", 1.25)
    return scenario
