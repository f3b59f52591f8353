"""T20: a TPC-B engine on pagepool, and on plain shared memory with its own log."""

from functools import partial

from targets import servers
from targets.environment import Environment, run_program
from targets.scenario import Metrics, Scenario


def measure_transactions(environment: Environment, storage: str, backend_count: int) -> Metrics:
    data_bytes = environment.scale.peer_data_bytes
    program = partial(
        run_program,
        environment.build_directory / "tpcb",
        f"--backends={backend_count}",
        f"--accounts-per-branch={data_bytes // 10_000}",
        f"--seconds={min(environment.scale.phase_seconds, 10)}",
        storage,
    )
    with environment.create_directory() as directory:
        if storage == "memory":
            return {"commits/s": float(program(directory / "redo"))}
        port = servers.choose_port()
        flags = f"--pool-size={data_bytes} --wal-size={data_bytes * 2} --workers=1"
        command = servers.make_pagepool_command(environment, directory, port, flags)
        with servers.start_server(
            environment, command, partial(servers.send_command, port, "PING")
        ):
            return {"commits/s": float(program(directory / "pagepool.sock"))}


def define_transactions(environment: Environment) -> Scenario:
    """TPC-B commits/s by storage and number of backends"""
    scenario = Scenario()
    for backend_count in (1, 64):
        for storage in ("deferred", "durable", "memory"):
            scenario.variants[f"{storage}-{backend_count}"] = partial(
                measure_transactions, environment, storage, backend_count
            )
    scenario.references = set(scenario.variants)
    scenario.require_ratio("commits/s", "deferred-64", "memory-64", 1)
    return scenario
