"""Times SQLite on the pagepool VFS in both journal modes, beside stock SQLite in WAL mode."""

import argparse
import contextlib
import dataclasses
import itertools
import math
import multiprocessing
import multiprocessing.synchronize
import os
import random
import signal
import sqlite3
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

DEFAULT_ROW_COUNT = 500_000
PAYLOAD_BYTES = 200
SCAN_ROW_COUNT = 1000
ZIPF_EXPONENT = 0.99
KEYS_PER_PROCESS = 50_000

table_row_count = DEFAULT_ROW_COUNT  # Set by main() before it forks the clients.

# Runs one transaction on a row id, checks its result, and returns the number of rows incremented.
Transaction = Callable[[sqlite3.Connection, int], int]


def increment_rows(connection: sqlite3.Connection, row_id: int, row_count: int) -> int:
    first_id = min(row_id, table_row_count - row_count)
    cursor = connection.execute(
        "UPDATE items SET counter = counter + 1 WHERE id >= ? AND id < ?",
        (first_id, first_id + row_count),
    )
    assert cursor.rowcount == row_count
    return row_count


def update_one_row(connection: sqlite3.Connection, row_id: int) -> int:
    return increment_rows(connection, row_id, 1)


def update_range(connection: sqlite3.Connection, row_id: int) -> int:
    return increment_rows(connection, row_id, SCAN_ROW_COUNT)


def update_table(connection: sqlite3.Connection, row_id: int) -> int:
    return increment_rows(connection, row_id, table_row_count)


def read_one_row(connection: sqlite3.Connection, row_id: int) -> int:
    rows = connection.execute("SELECT id_copy FROM items WHERE id = ?", (row_id,)).fetchall()
    assert rows == [(row_id,)]
    return 0


def read_range(connection: sqlite3.Connection, row_id: int) -> int:
    first_id = min(row_id, table_row_count - SCAN_ROW_COUNT)
    rows = connection.execute(
        "SELECT sum(id_copy = id) FROM items WHERE id >= ? AND id < ?",
        (first_id, first_id + SCAN_ROW_COUNT),
    ).fetchall()
    assert rows == [(SCAN_ROW_COUNT,)]
    return 0


@dataclasses.dataclass(frozen=True)
class Workload:
    name: str
    timed: list[Transaction]  # One element per process.
    background: list[Transaction] = dataclasses.field(default_factory=list)


WORKLOADS = [
    Workload("Update 1 row, 1 process", [update_one_row]),
    Workload("Update 1 row, 64 processes", [update_one_row] * 64),
    Workload("Update 1,000 rows", [update_range]),
    Workload("Update every row", [update_table]),
    Workload("Read 1 row, 1 process", [read_one_row]),
    Workload("Read 1 row, 4 processes", [read_one_row] * 4),
    Workload("Read 1,000 rows", [read_range]),
    Workload("Read 1 row, 4 processes beside a writer", [read_one_row] * 4, [update_one_row]),
    Workload("Update 1 row beside 4 reading processes", [update_one_row], [read_one_row] * 4),
]


def open_database(uri: str) -> contextlib.closing[sqlite3.Connection]:
    connection = sqlite3.connect(uri, timeout=600, uri=True, isolation_level=None)
    connection.execute("PRAGMA synchronous = FULL")
    return contextlib.closing(connection)


def load_extension(build_directory: Path) -> None:
    with open_database("file::memory:") as connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(build_directory.resolve() / "pagepool_sqlite"))


def create_table(uri: str, journal_mode: str) -> None:
    with open_database(uri) as connection:
        # The initial counter keeps the size of a row constant while it is incremented.
        connection.executescript(
            f"""PRAGMA journal_mode = {journal_mode};
                CREATE TABLE items (id INTEGER PRIMARY KEY, id_copy, counter, payload);
                WITH ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {table_row_count})
                INSERT INTO items SELECT id, id, 1 << 24, randomblob({PAYLOAD_BYTES}) FROM ids"""
        )


def sum_counters(uri: str) -> int:
    with open_database(uri) as connection:
        return connection.execute("SELECT sum(counter) FROM items").fetchone()[0]


def run_client(
    uri: str, transaction: Transaction, row_ids: list[int], start_time: float, end_time: float
) -> tuple[int, int, float]:
    """Returns the transaction count, the increment count and the time of the last commit."""
    transaction_count = increment_count = 0
    with open_database(uri) as connection:
        time.sleep(max(start_time - time.monotonic(), 0))
        for row_id in itertools.cycle(row_ids):
            increment_count += transaction(connection, row_id)
            transaction_count += 1
            if time.monotonic() >= end_time:
                break
        return transaction_count, increment_count, time.monotonic()


def measure_rate(uri: str, workload: Workload, row_ids: list[int], seconds: float) -> float:
    """Returns the transactions per second of the timed processes."""
    initial_sum = sum_counters(uri)
    transactions = workload.timed + workload.background
    id_lists = [random.choices(row_ids, k=KEYS_PER_PROCESS) for _ in transactions]
    with multiprocessing.get_context("fork").Pool(len(transactions)) as pool:
        start_time = time.monotonic() + 0.2 + 0.02 * len(transactions)
        jobs = [
            (uri, transaction, ids, start_time, start_time + seconds)
            for transaction, ids in zip(transactions, id_lists, strict=True)
        ]
        results = pool.starmap(run_client, jobs, chunksize=1)
    assert sum_counters(uri) - initial_sum == sum(count for _, count, _ in results)
    timed_results = results[: len(workload.timed)]
    # The window ends with the first transaction after the deadline. Each other process has one
    # later transaction, which mostly measures the busy handler's sleep.
    elapsed_seconds = min(end_time for _, _, end_time in timed_results) - start_time
    return (sum(count - 1 for count, _, _ in timed_results) + 1) / elapsed_seconds


def draw_row_ids() -> list[int]:
    shuffled_ids = random.sample(range(table_row_count), table_row_count)
    weights = [rank**-ZIPF_EXPONENT for rank in range(1, table_row_count + 1)]
    return random.choices(shuffled_ids, weights, k=table_row_count)


@contextlib.contextmanager
def start_server(build_directory: Path, data_directory: Path) -> Iterator[None]:
    command = [str(build_directory / "pagepool"), "serve", "--data-dir", str(data_directory)]
    pool_size = f"{512 * math.ceil(table_row_count / DEFAULT_ROW_COUNT)}MiB"
    command += ["--init", "--pool-size", pool_size, "--workers", "1", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command) as server:
        try:
            while not (data_directory / "pagepool.sock").exists() and server.poll() is None:
                time.sleep(0.05)
            yield
        finally:
            server.terminate()


def run_idle_client(uris: list[str], ready: multiprocessing.synchronize.Semaphore) -> None:
    with contextlib.ExitStack() as stack:
        for uri in uris:
            read_one_row(stack.enter_context(open_database(uri)), 0)
        ready.release()
        signal.pause()


@contextlib.contextmanager
def keep_idle_connections(uris: list[str], process_count: int) -> Iterator[None]:
    context = multiprocessing.get_context("fork")
    ready = context.Semaphore(0)
    with contextlib.ExitStack() as stack:
        for _ in range(process_count):
            process = context.Process(target=run_idle_client, args=(uris, ready))
            process.start()
            stack.callback(process.kill)
            if not ready.acquire(timeout=60):
                raise TimeoutError("an idle process did not open the databases within 60 s")
        yield


def format_rates(rates: list[float]) -> str:
    median, lowest, highest = (
        f"{rate:,.{0 if rate >= 100 else 2}f}"
        for rate in (statistics.median(rates), min(rates), max(rates))
    )
    return f"{median} ({lowest} to {highest})"


def main() -> None:
    global table_row_count
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-dir", type=Path, default=Path(__file__).parents[1] / "build")
    parser.add_argument("--data-dir", default="/var/tmp", help="a directory on the disk to measure")
    parser.add_argument("--seconds", type=float, default=3, help="duration of one run")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each system")
    parser.add_argument("--workload", default="", help="a part of the names of the workloads")
    parser.add_argument("--rows", type=int, default=DEFAULT_ROW_COUNT, help="rows in the table")
    parser.add_argument(
        "--idle-processes", type=int, default=0, help="others with the databases open"
    )
    options = parser.parse_args()
    if options.rows < SCAN_ROW_COUNT:
        parser.error(f"--rows must be at least {SCAN_ROW_COUNT}")
    table_row_count = options.rows
    load_extension(options.build_dir)

    print(f"SQLite {sqlite3.sqlite_version}, {os.cpu_count()} CPUs, load {os.getloadavg()[0]:.1f}")
    with (
        tempfile.TemporaryDirectory(dir=options.data_dir) as directory,
        start_server(options.build_dir, Path(directory, "pool")),
    ):
        socket_path = f"{directory}/pool/pagepool.sock"
        stock_uri = f"file:{directory}/stock.db"
        journal_modes = {
            f"file:{mode}?vfs=pagepool&socket={socket_path}": mode for mode in ("WAL", "DELETE")
        } | {stock_uri: "WAL"}
        for uri, journal_mode in journal_modes.items():
            create_table(uri, journal_mode)
        print("| Transactions per second | WAL | DELETE | Stock WAL | WAL ratio | DELETE ratio |")
        print("|---|---|---|---|---|---|")
        row_ids = draw_row_ids()
        with keep_idle_connections(list(journal_modes), options.idle_processes):
            for workload in (entry for entry in WORKLOADS if options.workload in entry.name):
                rates: dict[str, list[float]] = {uri: [] for uri in journal_modes}
                for _, uri in itertools.product(range(options.repeats), rates):
                    rates[uri].append(measure_rate(uri, workload, row_ids, options.seconds))
                *medians, stock_median = (statistics.median(values) for values in rates.values())
                cells = [workload.name, *map(format_rates, rates.values())]
                cells += [f"{median / stock_median:.2f}" for median in medians]
                print(f"| {' | '.join(cells)} |", flush=True)
    print(f"load at the end: {os.getloadavg()[0]:.1f}")


if __name__ == "__main__":
    main()
