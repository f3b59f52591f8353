"""T21: SQLite on the pagepool VFS and on its stock VFS, from one Python process."""

import contextlib
import itertools
import multiprocessing
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import sqlite_speed
from targets import servers
from targets.environment import GIB, Environment, MeasurementError
from targets.scenario import Metrics, Scenario

# Returns operations per second. The arguments are the URI, the row ids and the duration in seconds.
Measurement = Callable[[str, list[int], float], float]


def repeat_operation(
    run_operation: Callable[[int], object], row_ids: list[int], seconds: float
) -> int:
    """Returns the number of calls."""
    end_time = time.monotonic() + seconds
    for call_count, row_id in enumerate(itertools.cycle(row_ids)):
        if time.monotonic() >= end_time:
            return call_count
        run_operation(row_id)
    return 0


def measure_connections(uri: str, row_ids: list[int], seconds: float) -> float:
    def run_request(row_id: int) -> None:
        connection = sqlite3.connect(uri, uri=True)
        sqlite_speed.read_one_row(connection, row_id)
        connection.close()

    return repeat_operation(run_request, row_ids, seconds) / seconds


def measure_connections_beside_another(uri: str, row_ids: list[int], seconds: float) -> float:
    """Another process keeps the WAL and its index open."""
    with sqlite_speed.keep_idle_connections([uri], process_count=1):
        return measure_connections(uri, row_ids, seconds)


def measure_commits(synchronous: str, uri: str, row_ids: list[int], seconds: float) -> float:
    initial_sum = sqlite_speed.sum_counters(uri)
    with sqlite_speed.open_database(uri) as connection:
        connection.execute(f"PRAGMA synchronous = {synchronous}")
        count = repeat_operation(partial(sqlite_speed.update_one_row, connection), row_ids, seconds)
    assert sqlite_speed.sum_counters(uri) - initial_sum == count
    return count / seconds


def run_client(
    environment: Environment, uri: str, journal_mode: str, measure_rate: Measurement
) -> float:
    scale = environment.scale
    sqlite_speed.table_row_count = sqlite_speed.DEFAULT_ROW_COUNT * scale.peer_data_bytes // GIB
    sqlite_speed.load_extension(environment.build_directory)
    sqlite_speed.create_table(uri, journal_mode)
    return measure_rate(uri, sqlite_speed.draw_row_ids(), scale.phase_seconds / 10)


def measure_variant(
    environment: Environment, parameters: str | None, journal_mode: str, measure_rate: Measurement
) -> Metrics:
    """`parameters` ends the URI of the pagepool VFS. None selects the stock VFS."""
    with environment.create_directory() as directory, contextlib.ExitStack() as stack:
        uri = f"file:{directory}/stock.db"
        if parameters is not None:
            uri = f"file:test?vfs=pagepool&socket={directory}/pagepool.sock{parameters}"
            port = servers.choose_port()
            flags = f"--pool-size={environment.scale.peer_data_bytes // 2} --workers=1"
            command = servers.make_pagepool_command(environment, directory, port, flags)
            probe_server = partial(servers.send_command, port, "PING")
            stack.enter_context(servers.start_server(environment, command, probe_server))
        # A process can load the extension of only one build.
        with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
            rate = executor.submit(run_client, environment, uri, journal_mode, measure_rate)
    if error := rate.exception():
        raise MeasurementError(repr(error))
    return {"requests/s": rate.result()}


def define_sqlite(environment: Environment) -> Scenario:
    """SQLite over its stock VFS: a connection per read, and commits with FULL and NORMAL"""
    workloads = [
        ("open-delete", "DELETE", measure_connections, "", 0.7),
        ("open-wal", "WAL", measure_connections, "", 0.7),
        ("open-shared-wal", "WAL", measure_connections_beside_another, "", 0.7),
        ("full-delete", "DELETE", partial(measure_commits, "FULL"), "", 1),
        ("full-wal", "WAL", partial(measure_commits, "FULL"), "", 1),
        ("normal-wal", "WAL", partial(measure_commits, "NORMAL"), "&commit=deferred", 0.5),
    ]
    scenario = Scenario()
    for name, journal_mode, measure_rate, parameters, min_ratio in workloads:
        measure = partial(measure_variant, environment)
        scenario.variants[name] = partial(measure, parameters, journal_mode, measure_rate)
        scenario.add_reference(f"{name}-stock", partial(measure, None, journal_mode, measure_rate))
        scenario.require_ratio("requests/s", name, f"{name}-stock", min_ratio)
    return scenario
