"""T10 to T12 and T15: throughput and restart time beside the peers."""

import json
import os
import shlex
import time
from functools import partial

from targets import servers
from targets.environment import Environment, run_program
from targets.restart_target import measure_large_pool_crashes
from targets.scenario import BASELINE_PREFIX, Goal, Metrics, Round, Scenario
from targets.slow_disk import measure_limited_writes

CPU_COUNT = len(os.sched_getaffinity(0))
THREAD_COUNT = max(4, CPU_COUNT // 2)  # Of the generator, and of pagepool or memcached.
VALKEY_THREAD_COUNTS = sorted({5, max(5, THREAD_COUNT // 2), max(5, THREAD_COUNT - 1)})
VOLATILE_VALKEY_VARIANTS = {
    f"valkey{count}": servers.make_valkey_flags(count) for count in VALKEY_THREAD_COUNTS
}
DURABLE_VALKEY_VARIANTS = {
    f"aof{count}": f"{servers.make_valkey_flags(count)} {servers.VALKEY_DURABLE_FLAGS}"
    for count in VALKEY_THREAD_COUNTS
} | {"aof6": f"{servers.VALKEY_SIX_THREAD_FLAGS} {servers.VALKEY_DURABLE_FLAGS}"}
VALKEY_VARIANTS = VOLATILE_VALKEY_VARIANTS | DURABLE_VALKEY_VARIANTS


def measure_throughput(environment: Environment, flags: str) -> Metrics:
    phase = environment.run_bench(f"--closed-loop {flags}", allows_slow_requests=True)[
        "measurement"
    ]
    rate = sum(phase[kind]["per_second"] for kind in ("read", "write") if kind in phase)
    return {"k/s": rate / 1000}


def measure_network_server(environment: Environment, name: str, flags: str) -> Metrics:
    data_bytes = environment.scale.peer_data_bytes
    seconds = min(5, environment.scale.phase_seconds)
    flags += f" --data-size={data_bytes} --threads={THREAD_COUNT} --warmup=1 --duration={seconds}"
    if name == "pagepool":
        sizes = f"--small-pool={2 * data_bytes} --wal-size={8 * data_bytes}"
        return measure_throughput(environment, f"{flags} {sizes} --workers={THREAD_COUNT}")
    port = servers.choose_port()
    with environment.create_directory() as directory:
        if name == "memcached":
            command = servers.make_memcached_command(port, THREAD_COUNT)
            flags += " --transport=memcached"
        else:
            command = servers.make_valkey_command(directory, port, VALKEY_VARIANTS[name])
        with servers.start_server(environment, command, partial(servers.connect_to_port, port)):
            return measure_throughput(environment, f"{flags} --server=127.0.0.1:{port}")


def compare_with_best_peer(load: str, peers: list[str], runs: Round) -> float:
    return runs[f"{load}-pagepool"]["k/s"] / max(runs[f"{load}-{peer}"]["k/s"] for peer in peers)


def define_network_throughput(environment: Environment) -> Scenario:
    """Requests/s by connections x depth; aofN is durable Valkey with N threads"""
    scenario = Scenario()
    for connection_count, depth in [(64, 1), (64, 16), (1500, 1)]:
        for mix, write_percent, peers, minimum in [
            ("mixed", 14, [*DURABLE_VALKEY_VARIANTS], 3),
            ("reads", 0, [*VOLATILE_VALKEY_VARIANTS, "memcached"], 1),
        ]:
            load = f"{connection_count}x{depth}-{mix}"
            flags = f"--connections={connection_count} --depth={depth} "
            flags += f"--read-rate={100 - write_percent} --write-rate={write_percent}"
            for name in ["pagepool", *peers]:
                measure = partial(measure_network_server, environment, name, flags)
                scenario.variants[f"{load}-{name}"] = measure
            scenario.references |= {f"{load}-{name}" for name in peers}
            compute_ratio = partial(compare_with_best_peer, load, peers)
            scenario.goals.append(Goal(f"{load} over best peer", compute_ratio, ">=", minimum))
    return scenario


def measure_page_access(
    environment: Environment, method: str, process_count: int, seconds: int, exponent: float = 0
) -> Metrics:
    data_bytes = 4 * environment.scale.peer_data_bytes
    program = partial(run_program, environment.build_directory / "page_access_speed", method)
    arguments = (process_count, data_bytes, seconds, exponent)
    with environment.create_directory() as directory:
        if not method.startswith("library"):
            return {"k/s": float(program(directory / "pages", *arguments)) / 1000}
        port = servers.choose_port()
        flags = f"--pool-size={data_bytes * 3 // 2} --wal-size={data_bytes // 2} --workers=1"
        command = servers.make_pagepool_command(environment, directory, port, flags)
        with servers.start_server(
            environment, command, partial(servers.send_command, port, "PING")
        ):
            return {"k/s": float(program(directory / "pagepool.sock", *arguments)) / 1000}


def define_library_reads(environment: Environment) -> Scenario:
    """Cached pages/s with one process per CPU; lmdb and library-pin do not copy"""
    scenario = Scenario()
    for method in ("library", "memcpy", "pread", "lmdb-copy", "library-pin", "lmdb"):
        scenario.variants[method] = partial(measure_page_access, environment, method, CPU_COUNT, 2)
    scenario.references = {name for name in scenario.variants if "library" not in name}
    scenario.require_ratio("k/s", "library", "memcpy", 0.9)
    scenario.require_ratio("k/s", "library-pin", "lmdb", 2)
    return scenario


def define_durable_writes(environment: Environment) -> Scenario:
    """Sustained durable page writes/s, against the same processes with O_DSYNC"""
    scale = environment.scale
    process_count = min(300, scale.process_count)
    scenario = Scenario()
    for name, exponent in [("zipf", 0.99), ("uniform", 0)]:
        # The warm-up fills the log and the spare file, so that the rate includes the sweep.
        flags = (
            f"--transport=library --read-rate=0 --zipf-exponent={exponent} "
            f"--clients={process_count} --data-size={4 * scale.peer_data_bytes} "
            f"--wal-size={scale.peer_data_bytes // 2} "
            f"--spare-size={scale.peer_data_bytes * 3 // 2} --small-pool={scale.peer_data_bytes} "
            f"--warmup={scale.phase_seconds / 4} --duration={scale.phase_seconds}"
        )
        scenario.variants[f"{name}-library"] = partial(measure_throughput, environment, flags)
        scenario.variants[f"{name}-dsync"] = partial(
            measure_page_access, environment, "dsync", process_count, scale.phase_seconds, exponent
        )
        scenario.references.add(f"{name}-dsync")
        scenario.require_ratio("k/s", f"{name}-library", f"{name}-dsync", 2)
        scenario.variants[f"{name}-limited"] = partial(
            measure_limited_writes,
            environment,
            "iops",
            data_bytes=4 * scale.peer_data_bytes,
            log_bytes=scale.peer_data_bytes // 2,
            spare_bytes=scale.peer_data_bytes * 3 // 2,
            pattern=name,
        )
        scenario.require_ratio("k/s", f"{name}-limited", f"{BASELINE_PREFIX}{name}-limited", 0.95)
    return scenario


def get_log_used_percent(port: int) -> float:
    status = json.loads(servers.send_command(port, "POOL.STATUS"))
    return 100 * status["log_used_bytes"] / status["log_bytes"]


def measure_restart(environment: Environment, name: str) -> Metrics:
    log_bytes = 4 * environment.scale.peer_data_bytes
    port = servers.choose_port()
    server_flag = f"--server=127.0.0.1:{port}"
    metrics = {}
    with environment.create_directory() as directory:
        if name != "valkey":
            flags = (
                f"--wal-size={log_bytes} --pool-size={log_bytes // 4} --checkpoint-start-percent=90"
            )
            command = servers.make_pagepool_command(environment, directory / "data", port, flags)
        else:
            command = servers.make_valkey_command(directory, port, VALKEY_VARIANTS["aof6"])
        record_path = shlex.quote(str(directory / "record"))
        with servers.start_server(
            environment, command, partial(servers.send_command, port, "PING")
        ):
            data_bytes = log_bytes * (5 if name == "small-batches" else 85) // 100
            # Each run of unpipelined writes fills about 5% of the log, and keeps its volume.
            while name == "small-batches" and get_log_used_percent(port) < 77:
                environment.run_bench(
                    f"{server_flag} --preset=quick --data-size={data_bytes} --warmup=0 "
                    "--no-preload --connections=64 --read-rate=0 --write-rate=16000 "
                    f"--duration={log_bytes / 3e9:.2f} --no-read-back --save-record={record_path}"
                )
                (directory / "record").unlink()
            report = environment.run_bench(
                f"{server_flag} --preset=quick --data-size={data_bytes} --warmup=0 "
                f"--duration=0 --no-read-back --save-record={record_path}"
            )
            if name != "valkey":
                metrics["log used%"] = get_log_used_percent(port)
        read_page = partial(
            servers.send_command, port, "GET", report["configuration"]["volume"] + ":0"
        )
        start_time = time.monotonic()
        with servers.start_server(environment, command, read_page):
            metrics["ms"] = 1000 * (time.monotonic() - start_time)
            environment.run_bench(f"{server_flag} --verify-record={record_path}", suffix="-verify")
    return metrics


def define_restart(environment: Environment) -> Scenario:
    """First page after SIGKILL and restart, with a full log"""
    names = ("pagepool", "small-batches", "valkey")
    scenario = Scenario({name: partial(measure_restart, environment, name) for name in names})
    scenario.require_ratio("ms", "valkey", "pagepool", 2)
    scenario.require_ratio("ms", "valkey", "small-batches", 2)
    scenario.variants["large-pool"] = partial(measure_large_pool_crashes, environment)
    for metric in ("attached ms", "alone ms"):
        scenario.limit_metric(metric, "<=", 1000, aggregate=max)
    return scenario
