"""T19 and T15: `pagepool restart` under load, and the start of a large pool after a crash."""

import ctypes
import json
import os
import shlex
import signal
import time
from contextlib import ExitStack, suppress
from functools import partial

from targets import servers
from targets.environment import GIB, Environment, MeasurementError, run_program
from targets.resize_targets import compare_transports, make_phase_flags
from targets.scenario import Metrics, Scenario

MAX_EAGER_POOL_BYTES = 8 * GIB  # A larger pool is populated after the start.


def kill_instance(port: int) -> None:
    for process in json.loads(servers.send_command(port, "POOL.PROCESSES")):
        if process["role"] != "attached":
            with suppress(ProcessLookupError):
                os.kill(process["pid"], signal.SIGKILL)


def measure_large_pool_crashes(environment: Environment) -> Metrics:
    """From SIGKILL to the first page: with an attached process, which keeps the pool, and alone."""
    scale = environment.scale
    log_bytes = 4 * scale.peer_data_bytes
    port = servers.choose_port()
    library = ctypes.CDLL(str(environment.build_directory / "libpagepool.so"))
    handle = ctypes.c_void_p()
    log_path = environment.get_output_path(".log")
    log_path.unlink(missing_ok=True)
    with environment.create_directory() as directory, ExitStack() as stack:
        flags = f"""--wal-size={log_bytes} --pool-size={scale.crash_pool_bytes}
            --checkpoint-start-percent=90"""
        command = servers.make_pagepool_command(environment, directory / "data", port, flags)
        server = stack.enter_context(
            servers.start_server(environment, command, partial(servers.send_command, port, "PING"))
        )
        while scale.crash_pool_bytes > MAX_EAGER_POOL_BYTES and (
            "populated the whole pool" not in log_path.read_text()
        ):
            time.sleep(0.1)
        server_flag = f"--server=127.0.0.1:{port}"
        record_path = shlex.quote(str(directory / "record"))
        report = environment.run_bench(
            f"{server_flag} --preset=quick --data-size={log_bytes * 85 // 100} --warmup=0 "
            f"--duration=0 --no-read-back --save-record={record_path}"
        )
        key = report["configuration"]["volume"] + ":0"
        if library.pagepool_attach(bytes(directory / "data/pagepool.sock"), ctypes.byref(handle)):
            raise MeasurementError("pagepool_attach failed")
        metrics = {}
        for name in ("attached", "alone"):
            status = json.loads(servers.send_command(port, "POOL.STATUS"))
            metrics[f"{name} log used%"] = 100 * status["log_used_bytes"] / status["log_bytes"]
            start_time = time.monotonic()
            kill_instance(port)
            server.wait()
            read_page = partial(servers.send_command, port, "GET", key)
            server = stack.enter_context(servers.start_server(environment, command, read_page))
            metrics[f"{name} ms"] = 1000 * (time.monotonic() - start_time)
            library.pagepool_detach(handle)
            handle = ctypes.c_void_p()
        environment.run_bench(f"{server_flag} --verify-record={record_path}", suffix="-verify")
    return metrics


def measure_restarts(environment: Environment, transport: str) -> Metrics:
    build_directory = environment.build_directory
    run_program("cmake", "--build", build_directory, "--target", "pagepool_other_layout")
    flags = f"""{make_phase_flags(environment, transport)} --control=0 --restarts=3 --shrink-first
        --restart-executable={build_directory}/other-layout/pagepool"""
    restarts = environment.run_bench(flags, allows_slow_requests=True)["restarts"]
    return {
        "pause ms": max(restart["reply"]["pause_ms"] for restart in restarts),
        "slowest ms": max(
            restart["after"][kind]["max_ms"] for restart in restarts for kind in ("read", "write")
        ),
        "hit points lost": max(
            100 * (restart["before"]["hit_ratio"] - restart["after"]["hit_ratio"])
            for restart in restarts
        ),
    }


def define_upgrade(environment: Environment) -> Scenario:
    """The worst of 3 restarts of the large pool, between two builds with different layouts"""
    scenario = compare_transports(environment, measure_restarts)
    scenario.limit_metric("slowest ms", "<=", 2000, aggregate=max)
    scenario.limit_metric("hit points lost", "<=", 2, aggregate=max)
    return scenario
