"""T9, T27 and T28: the slowest request of long runs at high rates."""

import math
from collections.abc import Callable
from functools import partial

from targets.environment import Environment, Report
from targets.floors import measure_beside_floor
from targets.resize_targets import (
    KINDS,
    MAX_LATENCY_MS,
    TRANSPORTS,
    get_rate_percent,
    make_phase_flags,
)
from targets.scenario import Metrics, Scenario
from targets.steady_state import plan_steady_run

EXIT_FLAGS = {"resp": "--kill=worker=30", "library": "--exit-rate=30"}
# With 15 s between resizes, these take 3 and 10 minutes.
SHORT_RESIZE_COUNT = 12
LONG_RESIZE_COUNT = 40


def get_resize_interval_seconds(environment: Environment) -> float:
    return environment.scale.phase_seconds * 3 / 8


def describe_measurement(report: Report) -> Metrics:
    metrics = {"seconds": report["measurement"]["duration_ms"] / 1000}
    if report["resizes"]:
        outcomes = [resize["outcome"] for resize in report["resizes"]]
        metrics["uncommitted resizes"] = len(outcomes) - outcomes.count("committed")
    return metrics


def add_variant(
    scenario: Scenario,
    environment: Environment,
    name: str,
    measure: Callable[[], Metrics],
    limit_ms: float = MAX_LATENCY_MS,
) -> None:
    scenario.variants[name] = partial(measure_beside_floor, environment, measure)
    scenario.limit_variant(name, "slowest ms", "<=", limit_ms, aggregate=max)
    scenario.limit_variant(name, "uncommitted resizes", "<=", 0, aggregate=max)
    scenario.limit_variant(name, "warm-up%", ">=", 100, aggregate=min)


def measure_resizes_with_exits(
    environment: Environment, transport: str, zipf_exponent: float, resize_count: int
) -> Metrics:
    report = environment.run_bench(
        f"""{make_phase_flags(environment, transport)} {EXIT_FLAGS[transport]}
            --zipf-exponent={zipf_exponent} --rate-percent=100 --control=0 --resizes={resize_count}
            --resize-interval={get_resize_interval_seconds(environment)}""",
        allows_slow_requests=True,
    )
    return describe_measurement(report) | {"slowest ms": report["slowest_request_ms"]}


def define_resizes_with_exits(environment: Environment) -> Scenario:
    """Slowest request with resizes and 30 exits per second, for 3 minutes and once for 10"""
    scenario = Scenario(single_runs={"library-long"})
    measure = partial(measure_resizes_with_exits, environment)
    for transport in TRANSPORTS:
        for exponent in sorted({environment.scale.zipf_exponent, 0.99}):
            measure_short = partial(measure, transport, exponent, SHORT_RESIZE_COUNT)
            add_variant(scenario, environment, f"{transport}-zipf{exponent}", measure_short)
    measure_long = partial(measure, "library", 0.99, LONG_RESIZE_COUNT)
    add_variant(scenario, environment, "library-long", measure_long)
    return scenario


def measure_steady_latency(
    environment: Environment, transport: str, rate_percent: int, flags: str, has_resizes: bool
) -> Metrics:
    rate_percent = rate_percent * get_rate_percent(environment, transport) // 100
    run = plan_steady_run(
        environment,
        f"--transport={transport} --zipf-exponent={environment.scale.zipf_exponent} "
        f"--rate-percent={rate_percent} {flags}",
    )
    seconds = math.ceil(max(run.lap_seconds, environment.scale.phase_seconds))
    phase_flags = f"--duration={seconds}"
    if has_resizes:
        interval_seconds = get_resize_interval_seconds(environment)
        resize_count = 2 * math.ceil(seconds / interval_seconds / 2)
        phase_flags = f"--resizes={resize_count} --resize-interval={interval_seconds}"
    report = environment.run_bench(f"{run.make_flags()} {phase_flags}", allows_slow_requests=True)
    # Unlike the measurement's own maximum, this includes requests that completed after its end.
    slowest_ms = max(
        sample[kind]["max_ms"]
        for sample in report["series_100ms"]
        for kind in KINDS
        if kind in sample and sample["start_seconds"] >= report["measurement"]["start_seconds"]
    )
    return describe_measurement(report) | {
        "warm-up%": run.compute_warmup_percent(report),
        "slowest with warm-up ms": report["slowest_request_ms"],
        "slowest ms": slowest_ms,
    }


def define_double_rates(environment: Environment) -> Scenario:
    """Slowest request at twice the rates, with database pages and resizes, in the steady state"""
    scenario = Scenario()
    for transport in TRANSPORTS:
        flags = "--page-contents=database"
        measure = partial(
            measure_steady_latency, environment, transport, 200, flags, has_resizes=True
        )
        add_variant(scenario, environment, transport, measure)
    return scenario


def define_scattered_writes(environment: Environment) -> Scenario:
    """Slowest request with uniform writes in the steady state; random pages at 80% of the rates"""
    scenario = Scenario()
    for transport in TRANSPORTS:
        for contents, rate_percent, limit_ms in [
            ("database", 100, MAX_LATENCY_MS),
            ("random", 80, 2000),
        ]:
            flags = f"--page-contents={contents} --pattern=uniform-writes"
            measure = partial(
                measure_steady_latency,
                environment,
                transport,
                rate_percent,
                flags,
                has_resizes=False,
            )
            add_variant(scenario, environment, f"{transport}-{contents}", measure, limit_ms)
    return scenario
