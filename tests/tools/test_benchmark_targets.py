"""The arithmetic and the verdicts of benchmarks/run, on constructed reports."""

import random
import sys
from functools import partial
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks"))

from targets.environment import GIB, SCALES, Environment
from targets.floors import measure_beside_floor
from targets.scenario import Build, Scenario, run_scenario
from targets.steady_state import SteadyRun, compute_distinct_share, compute_lap_write_count
from targets.write_amplification import describe_amplification

PAGE_SIZE_BYTES = 8192
START_TIME = 1_000_000


@pytest.fixture
def environment(tmp_path):
    return Environment(SCALES["smoke"], tmp_path, tmp_path, None, [], [])


def make_report(device_pages_per_second):
    """Clients write 100 pages per second for 20 s, of which the last 10 s are the measurement."""
    return {
        "start_unix_time_ms": START_TIME * 1000,
        "configuration": {"page_size_bytes": PAGE_SIZE_BYTES},
        "measurement": {"start_seconds": 10, "duration_ms": 10_000, "write": {"per_second": 100}},
        "series_100ms": [
            {"start_seconds": index / 10, "duration_ms": 100, "write": {"count": 10}}
            for index in range(200)
        ],
        "host_counters": [
            {
                "unix_seconds": START_TIME + second,
                "write_bytes": sum(device_pages_per_second[:second]) * PAGE_SIZE_BYTES,
            }
            for second in range(len(device_pages_per_second) + 1)
        ],
    }


def test_amplification_excludes_the_warmup_and_the_read_back():
    metrics = describe_amplification(make_report([100] * 10 + [200] * 5 + [400] * 5 + [9000] * 3))
    assert metrics == {"writes/s": 100, "first half": 2, "second half": 4, "device/client": 3}


def test_warmup_counts_the_writes_before_the_measurement():
    run = SteadyRun("", lap_write_count=1000, lap_seconds=1)
    assert run.compute_warmup_percent(make_report([])) == 50


@pytest.mark.parametrize("zipf_exponent", [0, 0.99, 1.1])
def test_distinct_share_matches_a_sample(zipf_exponent):
    page_count, write_count = 100_000, 20_000
    weights = [rank**-zipf_exponent for rank in range(1, page_count + 1)]
    pages = random.Random(1).choices(range(page_count), weights, k=write_count)
    expected_share = pytest.approx(len(set(pages)) / write_count, rel=0.03)
    assert compute_distinct_share(write_count, page_count, zipf_exponent) == expected_share


@pytest.mark.parametrize(
    ("pattern", "page_contents", "expected_factor"),
    [
        ("uniform-writes", "random", 1.05),
        ("uniform-writes", "database", 2),
        ("zipf", "random", 2.7),
    ],
)
def test_lap_is_longer_if_a_server_can_store_less(pattern, page_contents, expected_factor):
    load = {"data_bytes": 44 * GIB, "log_bytes": 4 * GIB, "spare_bytes": 11 * GIB}
    load |= {"pattern": pattern, "page_contents": page_contents, "zipf_exponent": 0.99}
    write_count = compute_lap_write_count(load | {"page_size_bytes": PAGE_SIZE_BYTES})
    assert write_count * PAGE_SIZE_BYTES / (15 * GIB) == pytest.approx(expected_factor, rel=0.05)


def run_beside_floors(environment, latencies_ms, floors_ms, round_count=1):
    latencies, floors = iter(latencies_ms), iter(floors_ms)
    run_variant = partial(
        measure_beside_floor,
        environment,
        lambda: {"ms": next(latencies)},
        lambda _: {"write": {"p50_ms": next(floors)}},
    )
    scenario = Scenario({"load": run_variant})
    scenario.limit_variant("load", "ms", "<=", 250, aggregate=max)
    return run_scenario("T0", [Build("", environment, scenario)], round_count)


def test_run_on_a_busy_host_is_reported_and_replaced(environment):
    result = run_beside_floors(environment, [900, 100], [3.1, 3])
    assert result.values["load busy1 ms"] == [900]
    assert result.verdicts == {"load ms": "<=250 met"}
    assert not result.failures


def test_one_slow_run_on_an_idle_host_misses_the_goal(environment):
    result = run_beside_floors(environment, [100, 900, 100], [1, 1, 1], round_count=3)
    assert result.verdicts == {"load ms": "<=250 MISSED"}


def test_host_that_stays_busy_gives_a_failure_and_no_verdict(environment):
    result = run_beside_floors(environment, [100, 110, 120], [4, 4, 4])
    assert result.values["load busy3 ms"] == [120]
    assert not result.verdicts
    assert "use an idle host" in result.failures[0]


def test_single_run_is_in_the_first_round_only(environment):
    scenario = Scenario(
        {"short": lambda: {"ms": 1}, "long": lambda: {"ms": 2}}, single_runs={"long"}
    )
    result = run_scenario("T0", [Build("", environment, scenario)], round_count=3)
    assert result.values == {"short ms": [1, 1, 1], "long ms": [2]}
