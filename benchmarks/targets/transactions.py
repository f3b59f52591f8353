"""T20: a TPC-B engine on pagepool, and on plain shared memory with its own log."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from targets import servers
from targets.environment import Environment, run_program
from targets.scenario import Metrics, Scenario


def measure_on_server(environment: Environment, program: Callable[[Path], str]) -> float:
    """Passes the socket of a new server to the program, and returns the rate that it prints."""
    data_bytes = environment.scale.peer_data_bytes
    port = servers.choose_port()
    flags = f"--pool-size={data_bytes} --wal-size={data_bytes * 2} --workers=1"
    with environment.create_directory() as directory:
        command = servers.make_pagepool_command(environment, directory, port, flags)
        with servers.start_server(
            environment, command, partial(servers.send_command, port, "PING")
        ):
            return float(program(directory / "pagepool.sock"))


def bind_program(environment: Environment, name: str, *arguments: str) -> Callable[[Path], str]:
    duration_flag = f"--seconds={min(environment.scale.phase_seconds, 10)}"
    return partial(run_program, environment.build_directory / name, duration_flag, *arguments)


def measure_transactions(environment: Environment, storage: str, backend_count: int) -> Metrics:
    accounts_flag = f"--accounts-per-branch={environment.scale.peer_data_bytes // 10_000}"
    program = bind_program(
        environment, "tpcb", f"--backends={backend_count}", accounts_flag, storage
    )
    if storage != "memory":
        return {"commits/s": measure_on_server(environment, program)}
    with environment.create_directory() as directory:
        return {"commits/s": float(program(directory / "redo"))}


def measure_single_writer(environment: Environment, mode: str) -> Metrics:
    pages_flag = f"--pages={environment.scale.peer_data_bytes // 16384}"
    program = bind_program(environment, "single_writer", pages_flag, mode)
    return {"writes/s": measure_on_server(environment, program)}


def define_transactions(environment: Environment) -> Scenario:
    """TPC-B commits/s by storage and number of backends, and one writer's writes/s by mode"""
    scenario = Scenario()
    for backend_count in (1, 64):
        for storage in ("deferred", "durable", "memory"):
            scenario.variants[f"{storage}-{backend_count}"] = partial(
                measure_transactions, environment, storage, backend_count
            )
    for mode in ("deferred", "durable"):
        scenario.variants[f"writer-{mode}"] = partial(measure_single_writer, environment, mode)
    scenario.references = set(scenario.variants)
    scenario.require_ratio("commits/s", "deferred-64", "memory-64", 1)
    scenario.require_ratio("writes/s", "writer-deferred", "writer-durable", 8)
    return scenario
