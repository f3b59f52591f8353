"""T33: a light client beside one that saturates a limited disk. It needs the v1 blkio cgroup."""

import json
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from targets import servers
from targets.disk import enter_disk_cgroup
from targets.environment import MIB, Environment
from targets.reports import select_seconds
from targets.scenario import BASELINE_PREFIX, Goal, Metrics, Round, Scenario

BULK_FLAGS = "--clients=1 --read-rate=1 --write-rate=0 --bulk-clients=4"
NEIGHBOR_FLAGS = {
    "readers": "--clients=100 --closed-loop --write-rate=0",
    "scans": f"{BULK_FLAGS} --bulk-operation=scan",
    "writers-128": f"{BULK_FLAGS} --bulk-operation=write",
    "writers-1024": f"{BULK_FLAGS} --bulk-operation=write --bulk-pages=1024",
}
LIMITS = {"read_iops": 3000, "write_iops": 3000, "read_bps": 125 * MIB, "write_bps": 125 * MIB}
KINDS = ("read", "write")


def measure_beside_neighbor(environment: Environment, neighbor: str, transport: str) -> Metrics:
    data_bytes = environment.scale.peer_data_bytes
    seconds = environment.scale.phase_seconds // 2 + 3
    port = servers.choose_port()
    counter = "written_page_count" if neighbor.startswith("writers") else "miss_count"

    def read_counter() -> tuple[float, int]:
        return time.time(), json.loads(servers.send_command(port, "POOL.STATUS"))[counter]

    with (
        environment.create_directory() as directory,
        enter_disk_cgroup(directory) as set_limits,
        ThreadPoolExecutor() as executor,
    ):
        server_flags = f"--pool-size={max(data_bytes // 2, 64 * MIB)} --workers=4"
        command = servers.make_pagepool_command(environment, directory, port, server_flags)
        flags = f"""--server={directory}/pagepool.sock --transport={transport} --no-read-back
            --data-size={data_bytes} --warmup=0 --request-timeout=100"""
        run_bench = partial(environment.run_bench, allows_slow_requests=True)
        is_started = threading.Event()
        samples = []

        def limit_disk(_: int) -> None:
            servers.send_command(port, "POOL.CHECKPOINT")
            set_limits(**LIMITS)
            samples.append(read_counter())
            time.sleep(seconds)
            samples.append(read_counter())

        with servers.start_server(
            environment, command, partial(servers.send_command, port, "PING")
        ):
            light_run = executor.submit(
                run_bench,
                f"""{flags} --clients=50 --read-rate=4000 --write-rate=120 --zipf-exponent=1.1
                    --duration={seconds + 25}""",
                suffix="-light",
                observe_measurement=lambda _: is_started.set(),
            )
            light_run.add_done_callback(lambda _: is_started.set())
            is_started.wait()
            run_bench(
                f"{flags} {NEIGHBOR_FLAGS[neighbor]} --pattern=uniform --duration={seconds + 6}",
                observe_measurement=limit_disk,
            )
            light = light_run.result()
    (start_time, first_count), (end_time, last_count) = samples
    last_time = light["start_unix_time_ms"] / 1000 + light["series_1s"][-1]["start_seconds"]
    metrics = {"k pages/s": (last_count - first_count) / (end_time - start_time) / 1000}
    for kind in KINDS:
        beside = select_seconds(light, (start_time, end_time), kind)
        alone = select_seconds(light, (last_time - 5, last_time), kind)
        metrics |= {
            f"{kind} p99 ms": statistics.median(second["p99_ms"] for second in beside),
            f"{kind} max ms": max(second["max_ms"] for second in beside),
            f"{kind} alone ms": statistics.median(second["p99_ms"] for second in alone),
        }
    return metrics


def compare_with_allowance(variant: str, kind: str, runs: Round) -> float:
    return runs[variant][f"{kind} p99 ms"] / max(3 * runs[variant][f"{kind} alone ms"], 10)


def define_neighbors(environment: Environment) -> Scenario:
    """A light client's p99 beside a neighbor, over 3 times its own or 10 ms; all pages moved"""
    scenario = Scenario()
    for transport in ("library", "resp-unix"):
        for neighbor in NEIGHBOR_FLAGS:
            name = f"{neighbor}-{transport}"
            scenario.variants[name] = partial(
                measure_beside_neighbor, environment, neighbor, transport
            )
            for kind in KINDS:
                compute_ratio = partial(compare_with_allowance, name, kind)
                scenario.goals.append(Goal(f"{name} {kind}", compute_ratio, "<=", 1))
            scenario.require_ratio("k pages/s", name, BASELINE_PREFIX + name, 0.8)
    return scenario
