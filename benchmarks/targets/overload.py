"""T18: throughput and fairness when the load exceeds what the disk sustains."""

from functools import partial

from targets.environment import Environment, MeasurementError
from targets.scenario import Metrics, Scenario
from targets.serving_targets import THREAD_COUNT

# The operation and the page count of the bulk requests.
BULK_LOADS = {"scan": 16, "read": 128, "write": 128}
SMALL_CLIENT_COUNT = 32


def measure_load(environment: Environment, flags: str, bulk_page_count: int) -> Metrics:
    """Runs bulk clients beside a light open-loop load of single pages."""
    data_bytes = 8 * environment.scale.peer_data_bytes
    flags += (
        f" --bulk-pages={bulk_page_count} --clients={SMALL_CLIENT_COUNT} --read-rate=100"
        f" --write-rate=20 --data-size={data_bytes} --small-pool={data_bytes // 8}"
        f" --wal-size={data_bytes // 2} --workers={THREAD_COUNT} --threads={THREAD_COUNT // 2}"
        f" --warmup=2 --duration={min(10, environment.scale.phase_seconds)} --request-timeout=120"
    )
    report = environment.run_bench(flags, allows_slow_requests=True)
    phase, total = report["measurement"], report["total"]
    if "bulk" not in phase:
        raise MeasurementError("no bulk request completed during the measurement")
    # A starved request completes only after the measurement, when the load has ended.
    return {
        "k pages/s": phase["bulk"]["per_second"] * bulk_page_count / 1000,
        "max/p50": total["bulk"]["max_ms"] / phase["bulk"]["p50_ms"],
        "small read max ms": total["read"]["max_ms"],
        "small write max ms": total["write"]["max_ms"],
    }


def add_variants(
    scenario: Scenario, environment: Environment, transport: str, operation: str
) -> None:
    page_count = BULK_LOADS[operation]
    flags = f"--transport={transport} --bulk-operation={operation}"
    many_client_flags = f"{flags} --bulk-clients={environment.scale.process_count}"
    peak: Metrics = {}

    def measure_peak() -> Metrics:
        peak.update(measure_load(environment, f"{flags} --bulk-clients=16", page_count))
        return dict(peak)

    def measure_twice_the_peak() -> Metrics:
        rate = round(2 * (peak or measure_peak())["k pages/s"] * 1000 / page_count)
        metrics = measure_load(environment, f"{many_client_flags} --bulk-rate={rate}", page_count)
        del metrics["max/p50"]  # The backlog of an open loop grows without limit.
        return metrics

    name = f"{transport}-{operation}"
    scenario.variants |= {
        f"{name}-peak": measure_peak,
        f"{name}-twice": measure_twice_the_peak,
        f"{name}-closed": partial(measure_load, environment, many_client_flags, page_count),
    }
    for load in ("twice", "closed"):
        scenario.require_ratio("k pages/s", f"{name}-{load}", f"{name}-peak", 0.9)


def define_overload(environment: Environment) -> Scenario:
    """Bulk requests from 16 clients (peak), at twice that rate, and in a large closed loop"""
    scenario = Scenario()
    for transport in ("resp", "library"):
        for operation in BULK_LOADS:
            add_variants(scenario, environment, transport, operation)
    scenario.limit_metric("max/p50", "<=", 10)
    return scenario
