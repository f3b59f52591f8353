"""T1, T3 and T5 to T8: latency, speed and hit ratio of resizes, with and without faults."""

import math
import statistics
from collections.abc import Callable
from functools import partial

from targets.environment import (
    BUILD_DIRECTORY,
    GIB,
    Environment,
    MeasurementError,
    Report,
    run_program,
)
from targets.mariadb import DIRTY_PERCENT, measure_mariadb_shrink
from targets.scenario import Metrics, Scenario

KINDS = ("read", "write")
TRANSPORTS = ("resp", "library")
MAX_RESIZE_IMPACT = 1.25
MAX_CACHED_P999_MS = 0.5
MAX_GENERATOR_SHARE = 0.5
MAX_LATENCY_MS = 250
CACHED_FLAGS = """
    --preset=production --transport=library --data-size=2GiB --wal-size=2GiB --spare-size=0
    --small-pool=16GiB --large-pool=100GiB --write-rate=0 --no-read-back --warmup=3 --control=6
    --resizes=6 --resize-interval=4"""
SERVICE_FAULTS = "wal_writer=0.1,checkpointer=0.1,coordinator=0.1"
CHURN_FLAGS = {"resp": "--kill=worker=50", "library": "--exit-rate=25 --kill=attached=25"}


def compare_transports(
    environment: Environment, measure: Callable[[Environment, str], Metrics]
) -> Scenario:
    return Scenario({name: partial(measure, environment, name) for name in TRANSPORTS})


def get_rate_percent(environment: Environment, transport: str) -> int:
    return environment.scale.resp_rate_percent if transport == "resp" else 100


def make_phase_flags(environment: Environment, transport: str = "resp") -> str:
    scale = environment.scale
    return f"""
        --transport={transport} --zipf-exponent={scale.zipf_exponent} --ramp-up
        --rate-percent={get_rate_percent(environment, transport)}
        --warmup={scale.phase_seconds} --control={scale.phase_seconds}
        --duration={scale.phase_seconds}"""


def require_commits(report: Report) -> Report:
    for resize in report["resizes"]:
        if resize["outcome"] != "committed":
            raise MeasurementError(resize["reply"])
    return report


def run_resizes(environment: Environment, transport: str, flags: str = "") -> Report:
    resize_flag = f"--resizes={environment.scale.resize_count}"
    phase_flags = make_phase_flags(environment, transport)
    return require_commits(environment.run_bench(f"{phase_flags} {resize_flag} {flags}"))


def measure_resize_impact(
    environment: Environment, scenario: Scenario, variant: str, run_bench: Callable[[], Report]
) -> Metrics:
    from targets.plot import plot_resizes

    report = require_commits(run_bench())
    plot_resizes(report, environment.get_output_path(".png"))
    for resize in report["resizes"]:
        for kind, impact in resize["t1"].items():
            for name in ("ratio", "worst_p999_ms", "control_ratio", "generator_share"):
                row_name = f"{variant} {resize['direction']} {kind} {name}"
                scenario.samples.setdefault(row_name, []).append(impact[name])
    return {"slowest ms": report["slowest_request_ms"]}


def judge_resize_impact(series_name: str, rows: dict[str, list[float]]) -> str:
    """Returns the verdict on one variant, direction and kind, such as "cached grow read"."""

    def get_median(name: str) -> float:
        return statistics.median(rows[f"{series_name} {name}"])

    is_cached = series_name.startswith("cached ")
    if is_cached and get_median("worst_p999_ms") <= MAX_CACHED_P999_MS:
        return f"worst_p999_ms<={MAX_CACHED_P999_MS} met"
    if (
        not 1 / MAX_RESIZE_IMPACT <= get_median("control_ratio") <= MAX_RESIZE_IMPACT
        or get_median("generator_share") > MAX_GENERATOR_SHARE
    ):
        return f"worst_p999_ms<={MAX_CACHED_P999_MS} MISSED" if is_cached else "INCONCLUSIVE"
    outcome = "met" if get_median("ratio") <= MAX_RESIZE_IMPACT else "MISSED"
    return f"<={MAX_RESIZE_IMPACT} {outcome}"


def define_resize_impact(environment: Environment) -> Scenario:
    """Worst one-second p99.9 around a resize, over the controls'; all rounds' resizes together"""
    control_flag = f"--control={environment.scale.phase_seconds / 2}"
    runs = {
        transport + suffix: partial(run_resizes, environment, transport, f"{control_flag} {flag}")
        for transport in TRANSPORTS
        for suffix, flag in [("", ""), ("-filled", "--fill-before-shrink")]
    }
    if environment.scale.preset == "production":
        runs["cached"] = partial(environment.run_bench, CACHED_FLAGS)
    scenario = Scenario()
    for name, run_bench in runs.items():
        scenario.variants[name] = partial(
            measure_resize_impact, environment, scenario, name, run_bench
        )
        for metric in ("grow read", "grow write", "shrink read", "shrink write"):
            series_name = f"{name} {metric}"
            scenario.judges[f"{series_name} ratio"] = partial(judge_resize_impact, series_name)
    return scenario


def measure_faults(environment: Environment, transport: str, flags: str = "") -> Metrics:
    report = environment.run_bench(
        f"{make_phase_flags(environment, transport)} --control=0 "
        f"--resizes={environment.scale.resize_count} "
        f"--resize-interval=3 {CHURN_FLAGS[transport]},{SERVICE_FAULTS} "
        f"--stop=worker=0.2,{SERVICE_FAULTS} --change-workers-every=5 {flags}",
        suffix="-faults",
        allows_slow_requests=True,
    )
    return {"slowest ms": report["slowest_request_ms"]}


def define_faults(environment: Environment) -> Scenario:
    """Slowest request with stalls, kills, forks and exits"""
    scenario = compare_transports(environment, measure_faults)
    scenario.limit_metric("slowest ms", "<=", MAX_LATENCY_MS, aggregate=max)
    return scenario


def measure_shrink(environment: Environment, drain_mode: str, flags: str) -> Metrics:
    report = environment.run_bench(
        f"--shrink-first --resizes=1 --control=0 --resize-interval=1 {flags}",
        server_flags=f"--checkpoint-start-percent=90 --drain-mode={drain_mode}",
        allows_slow_requests=drain_mode == "checkpoint",
    )
    resize = require_commits(report)["resizes"][0]
    if "memory_return_ms" not in resize:
        raise MeasurementError(
            "/proc/meminfo did not show the memory back within 10 s of the reply"
        )
    removed_bytes = resize["previous_pool_bytes"] - resize["target_bytes"]
    return {
        "ms": resize["memory_return_ms"],
        "ms/GiB": resize["memory_return_ms"] * GIB / removed_bytes,
        "dirty%": 100 * resize["dirty_ratio"],
    }


def define_dirty_shrink(environment: Environment) -> Scenario:
    """Shrink by 84% with 30% dirty, until the kernel has the memory; MariaDB runs SQL"""
    process_count = environment.scale.process_count
    busy_flags = "--transport=library --touch-pool"
    idle_flags = f"{busy_flags} --clients={process_count // 4} --idle-processes={process_count}"
    scenario = Scenario({"mariadb": partial(measure_mariadb_shrink, environment)})
    dirty_flags = f"""
        --wal-size={environment.scale.dirty_log_bytes} --spare-size=0 --pattern=uniform-writes
        --dirty-ratio={DIRTY_PERCENT}%"""

    def add_hurried_variant(name: str, flags: str, limit_ms: int) -> None:
        flags += f" --resize-timeout={limit_ms * 4 // 5}ms"
        scenario.variants[name] = partial(measure_shrink, environment, "log", flags)
        scenario.limit_variant(name, "ms", "<=", limit_ms)

    for clients, flags in [("resp", ""), ("busy", busy_flags), ("idle", idle_flags)]:
        add_hurried_variant(f"{clients}-log", f"{flags} {dirty_flags}", 2500)
        checkpoint_flags = f"{flags} {dirty_flags} --resize-timeout=10m"
        scenario.variants[f"{clients}-checkpoint"] = partial(
            measure_shrink, environment, "checkpoint", checkpoint_flags
        )
        if environment.scale.preset == "production" and clients != "resp":
            large_flags = f"{flags} --small-pool=16GiB --large-pool=100GiB"
            add_hurried_variant(f"{clients}-100GiB", large_flags, 5000)
    return scenario


def measure_busy_grow(environment: Environment) -> Metrics:
    report = run_resizes(environment, "library", "--control=0")
    size_bytes = report["resizes"][0]["target_bytes"] - report["resizes"][0]["previous_pool_bytes"]
    grow = report["grow"]
    metrics = {"GiB/s": size_bytes / GIB / (grow["duration_ms"]["median"] / 1000)}
    for name in ("first_usable_ms", "tenth_fewer_misses_ms"):
        metrics[name] = grow[name]["median"] if grow[name] else math.inf
    return metrics


def measure_idle_grow(environment: Environment) -> Metrics:
    flags = "--warmup=2 --control=0 --read-rate=1 --write-rate=0"
    report = run_resizes(environment, "library", flags)
    grow = report["resizes"][0]
    size_bytes = grow["target_bytes"] - grow["previous_pool_bytes"]
    arguments = (size_bytes, report["server_status"]["page_backing"])
    population_ms = statistics.median(
        float(run_program(BUILD_DIRECTORY / "population_speed", *arguments)) for _ in range(3)
    )
    grow_ms = report["grow"]["duration_ms"]["median"]
    return {"ms": grow_ms, "bare population ms": population_ms, "ratio": grow_ms / population_ms}


def define_grow(environment: Environment) -> Scenario:
    """How soon a grow helps under load; its duration on an idle host, over populating alone"""
    scenario = Scenario(
        {
            "busy": partial(measure_busy_grow, environment),
            "idle": partial(measure_idle_grow, environment),
        }
    )
    scenario.limit_metric("first_usable_ms", "<=", 500)
    scenario.limit_metric("GiB/s", ">=", 3)
    scenario.limit_metric("tenth_fewer_misses_ms", "<=", 6000)
    scenario.limit_metric("ratio", "<=", 1.25)
    return scenario


def measure_churn(environment: Environment, transport: str) -> Metrics:
    resize_count = environment.scale.churn_resize_count
    report = environment.run_bench(
        f"--preset=quick --processes={environment.scale.process_count} --large-pool=576MiB "
        f"--transport={transport} --control=0 --resizes={resize_count} --resize-interval=0 "
        + CHURN_FLAGS[transport]
        + (" --pin-holders=50" if transport == "library" else "")
    )
    committed_count = report["resize_outcomes"].get("committed", 0)
    return {
        "uncommitted%": 100 * (1 - committed_count / len(report["resizes"])),
        "healthy processes killed": report["killed_by_server"],
        "slowest ms": report["slowest_request_ms"],
    }


def define_churn(environment: Environment) -> Scenario:
    """Resizes by 512 MiB with 50 forks and 50 exits or kills per second, and 50 pins"""
    scenario = compare_transports(environment, measure_churn)
    scenario.limit_metric("uncommitted%", "<=", 0.1, aggregate=max)
    scenario.limit_metric("healthy processes killed", "<=", 0, aggregate=max)
    return scenario


def measure_hit_ratio_after_shrink(environment: Environment) -> Metrics:
    interval_seconds = max(5, environment.scale.phase_seconds)
    report = run_resizes(environment, "resp", f"--resizes=2 --resize-interval={interval_seconds}")
    warm_percent = 100 * report["resizes"][0]["hit_ratio_before"]
    after_percent = 100 * report["shrink"]["hit_ratio_after"]["median"]
    return {"warm hit%": warm_percent, "points lost": warm_percent - after_percent}


def measure_hit_ratio_after_refusal(environment: Environment) -> Metrics:
    flags = "--shrink-first --resizes=1 --resize-timeout=1ms"
    resize = environment.run_bench(f"{make_phase_flags(environment)} {flags}")["resizes"][0]
    if resize["outcome"] == "committed":
        raise MeasurementError("the shrink committed within its timeout of 1 ms")
    return {"points lost": 100 * (resize["hit_ratio_before"] - resize["hit_ratio_after"])}


def define_hit_ratio(environment: Environment) -> Scenario:
    """Hit ratio in the 5 s after a shrink or a refusal"""
    scenario = Scenario(
        {
            "shrink": partial(measure_hit_ratio_after_shrink, environment),
            "refusal": partial(measure_hit_ratio_after_refusal, environment),
        }
    )
    scenario.limit_metric("points lost", "<=", 1)
    return scenario
