"""Times a shrink of MariaDB's buffer pool under sysbench, whose load is SQL and not pages."""

import getpass
import re
import time
from pathlib import Path

from targets.environment import GIB, Environment, MeasurementError, run_program
from targets.scenario import Metrics
from targets.servers import start_server

TABLE_COUNT = 8
POOL_BYTES_PER_ROW = 250  # The tables are then slightly larger than the pool.
DIRTY_PERCENT = 30
INNODB_SETTINGS = (
    "flush_method=O_DIRECT flush_log_at_trx_commit=1 max_dirty_pages_pct=35 "
    "max_dirty_pages_pct_lwm=30 io_capacity=2000 buffer_pool_load_at_startup=0"
)


class Database:
    def __init__(self, socket_path: Path, pool_bytes: int) -> None:
        self.socket_path = socket_path
        self.row_count = pool_bytes // POOL_BYTES_PER_ROW // TABLE_COUNT
        self.sysbench_command = [
            *f"sysbench oltp_read_write --tables={TABLE_COUNT} --mysql-user=root".split(),
            f"--table-size={self.row_count}",
            f"--mysql-socket={socket_path}",
        ]

    def run_query(self, query: str) -> str:
        socket_flag = f"--socket={self.socket_path}"
        return run_program("mariadb", "--no-defaults", socket_flag, "-uroot", "-NBe", query)

    def get_dirty_percent(self) -> float:
        rows = self.run_query("SHOW STATUS LIKE 'Innodb_buffer_pool_pages_%'")
        counts = dict(re.findall(r"pages_(\w+)\t(\d+)", rows))
        return 100 * int(counts["dirty"]) / int(counts["total"])

    def create_tables(self) -> None:
        self.run_query("CREATE DATABASE sbtest")
        run_program(*self.sysbench_command, f"--threads={TABLE_COUNT}", "prepare")
        for table_number in range(1, TABLE_COUNT + 1):
            self.run_query(f"SELECT COUNT(NULLIF(pad, '')) FROM sbtest.sbtest{table_number}")

    def dirty_pool(self) -> None:
        """Updates about one row of each page, a tenth of a table at a time."""
        step = self.row_count // 10
        for table_number in range(1, TABLE_COUNT + 1):
            for first_id in range(0, self.row_count, step):
                if self.get_dirty_percent() >= DIRTY_PERCENT - 1:
                    return
                self.run_query(
                    f"UPDATE sbtest.sbtest{table_number} SET pad = REVERSE(pad) "
                    f"WHERE id BETWEEN {first_id} AND {first_id + step} AND id % 50 = 0"
                )


def time_shrink(database: Database, pid: int, pool_bytes: int) -> Metrics:
    import psutil

    removed_bytes = pool_bytes - pool_bytes // 6
    dirty_percent = database.get_dirty_percent()
    process = psutil.Process(pid)
    initial_rss_bytes = process.memory_info().rss
    start_time = time.monotonic()
    database.run_query(f"SET GLOBAL innodb_buffer_pool_size = {pool_bytes - removed_bytes}")
    while process.memory_info().rss > initial_rss_bytes - 0.9 * removed_bytes:
        if time.monotonic() > start_time + 120:
            raise MeasurementError(f"MariaDB did not return 90% of {removed_bytes} bytes in 120 s")
        time.sleep(0.002)
    duration_ms = 1000 * (time.monotonic() - start_time)
    return {"ms/GiB": duration_ms * GIB / removed_bytes, "dirty%": dirty_percent}


def measure_mariadb_shrink(environment: Environment) -> Metrics:
    pool_bytes = 3 * environment.scale.peer_data_bytes
    with environment.create_directory() as directory:
        common_flags = [
            "--no-defaults",
            f"--datadir={directory}/data",
            f"--user={getpass.getuser()}",
        ]
        run_program("mariadb-install-db", *common_flags, "--auth-root-authentication-method=normal")
        database = Database(directory / "mariadb.sock", pool_bytes)
        sizes = f"buffer_pool_size={pool_bytes} log_file_size={pool_bytes * 2 // 3}"
        command = [
            "mariadbd",
            *common_flags,
            "--skip-networking",
            f"--socket={database.socket_path}",
        ]
        command += [f"--innodb_{setting}" for setting in f"{INNODB_SETTINGS} {sizes}".split()]
        with start_server(environment, command, database.socket_path.stat) as server:
            database.create_tables()
            database.dirty_pool()
            # A shrink fails some transactions with error 1206, which sysbench then retries.
            load_flags = "--threads=32 --rand-type=special --time=0 --report-interval=1 "
            load_flags += f"--rate={500 * pool_bytes // GIB} --mysql-ignore-errors=all run"
            load_command = database.sysbench_command + load_flags.split()
            with start_server(environment, load_command, lambda: time.sleep(3)) as load:
                metrics = time_shrink(database, server.pid, pool_bytes)
                if load.poll() is not None:
                    raise MeasurementError(f"sysbench exited early with {load.returncode}")
                return metrics
