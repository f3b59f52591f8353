"""T2 and T26: latencies and rates over those of bare programs on the same disk."""

import statistics
from functools import partial

from targets.environment import Environment, Report
from targets.floors import PEAK_PAGE_COUNT, measure_beside_floor, run_flush_floor, run_io_floor
from targets.reports import get_time_range, select_seconds
from targets.resize_targets import KINDS, TRANSPORTS, get_rate_percent, make_phase_flags
from targets.scenario import Metrics, Scenario

# The suffix of a variant's name, the server's flags, and the limit of each ratio.
VERIFICATION_MODES = [("", "", 2.5), ("-unverified", "--wal-verification=off", 1.25)]
# The name of a latency, and its kind and field in the output of io_floor.
CONTROL_LATENCIES = {
    "write p50": ("write", "p50_ms"),
    "read p99.9": ("read", "p999_ms"),
    "write p99.9": ("write", "p999_ms"),
}
PEAK_CLIENT_COUNT = 32
# Few pages, so that the commit path is the limit and not the background work.
COMMIT_FLAGS = "--transport=library --data-size=16MiB --small-pool=256MiB --clients=1 --warmup=1"


def measure_control(environment: Environment, transport: str, server_flags: str) -> Metrics:
    flags = f"{make_phase_flags(environment, transport)} --duration=0"
    report = environment.run_bench(flags, server_flags, allows_slow_requests=True)
    metrics = {"write p50 ms": report["control"]["write"]["p50_ms"]}
    for kind in KINDS:
        seconds = select_seconds(report, get_time_range(report, report["control"]), kind)
        metrics[f"{kind} p99.9 ms"] = statistics.median(second["p999_ms"] for second in seconds)
    return metrics


def compare_control(metrics: Metrics, floor: Report) -> Metrics:
    return {
        f"{name}/floor": metrics[f"{name} ms"] / floor[kind][field]
        for name, (kind, field) in CONTROL_LATENCIES.items()
    }


def define_control_latency(environment: Environment) -> Scenario:
    """The write median, and the p99.9 of the control's median second, over those of io_floor"""
    scenario = Scenario()
    for transport in TRANSPORTS:
        run_floor = partial(run_io_floor, rate_percent=get_rate_percent(environment, transport))
        for suffix, server_flags, limit in VERIFICATION_MODES:
            variant = transport + suffix
            measure = partial(measure_control, environment, transport, server_flags)
            scenario.variants[variant] = partial(
                measure_beside_floor, environment, measure, run_floor, compare_control
            )
            for name in CONTROL_LATENCIES:
                scenario.limit_variant(variant, f"{name}/floor", "<=", limit, aggregate=max)
    return scenario


def run_commits(environment: Environment, flags: str) -> Report:
    duration_flag = f"--duration={min(10, environment.scale.phase_seconds)}"
    report = environment.run_bench(
        f"{COMMIT_FLAGS} {duration_flag} {flags}", allows_slow_requests=True
    )
    phase: Report = report["measurement"]
    return phase


def measure_one_writer(environment: Environment) -> Metrics:
    phase = run_commits(environment, "--closed-loop --read-rate=0")
    return {"p50 ms": phase["write"]["p50_ms"]}


def compare_one_writer(metrics: Metrics, floor: Report) -> Metrics:
    return {"p50/floor": metrics["p50 ms"] / floor["write"]["p50_ms"]}


def measure_peak(environment: Environment, page_contents: str) -> Metrics:
    page_count = PEAK_PAGE_COUNT // PEAK_CLIENT_COUNT
    phase = run_commits(
        environment,
        f"--page-contents={page_contents} --read-rate=1 --write-rate=0 --bulk-operation=write "
        f"--bulk-clients={PEAK_CLIENT_COUNT} --bulk-pages={page_count}",
    )
    return {"k/s": phase["bulk"]["per_second"] * page_count / 1000}


def compare_peak(metrics: Metrics, floor: Report) -> Metrics:
    floor_rate = floor["peak"]["per_second"] / 1000
    return {"floor k/s": floor_rate, "rate/floor": metrics["k/s"] / floor_rate}


def define_commit_speed(environment: Environment) -> Scenario:
    """One writer's median, and the peak rate of written pages, over those of flush_floor"""
    run_variant = partial(measure_beside_floor, environment, run_floor=run_flush_floor)
    measure = partial(measure_one_writer, environment)
    scenario = Scenario({"one-writer": partial(run_variant, measure, compare=compare_one_writer)})
    scenario.limit_variant("one-writer", "p50/floor", "<=", 2.2, aggregate=max)
    for page_contents, minimum in [("random", 0.4), ("database", 0.7)]:
        variant = f"peak-{page_contents}"
        measure = partial(measure_peak, environment, page_contents)
        scenario.variants[variant] = partial(run_variant, measure, compare=compare_peak)
        scenario.limit_variant(variant, "rate/floor", ">=", minimum, aggregate=min)
    return scenario
