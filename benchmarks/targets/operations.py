"""The operations outside the main job, each at its usual size and at ten times that."""

import ctypes
import json
import os
import shlex
import shutil
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from targets import servers
from targets.environment import BUILD_DIRECTORY, GIB, Environment, MeasurementError, run_program
from targets.scenario import Metrics, Scenario

PAGE_SIZE_BYTES = 8192
SCAN_PAGE_COUNT = 1024  # In one call.


@dataclass
class Instance:
    """A data directory, and the metrics of the servers that run on it."""

    environment: Environment
    directory: Path
    port: int = field(default_factory=servers.choose_port)
    metrics: Metrics = field(default_factory=dict)

    def get_socket_path(self) -> bytes:
        return bytes(self.directory / "pagepool.sock")

    def send_command(self, *arguments: object) -> bytes:
        return servers.send_command(self.port, *map(str, arguments))

    @contextmanager
    def run_server(self, start_metric: str = "", worker_count: int = 2) -> Iterator[None]:
        """Records the time until the first reply as `start_metric`. Ends with SIGKILL."""
        flags = f"--pool-size=256MiB --wal-size=256MiB --workers={worker_count}"
        command = servers.make_pagepool_command(self.environment, self.directory, self.port, flags)
        start_time = time.monotonic()
        with servers.start_server(self.environment, command, partial(self.send_command, "PING")):
            if start_metric:
                self.metrics[start_metric] = 1000 * (time.monotonic() - start_time)
            yield

    def verify_pages(self) -> None:
        run_program(BUILD_DIRECTORY / "pagepool", "verify", f"--data-dir={self.directory}")


def measure_milliseconds(function: Callable[[], object], call_count: int = 1) -> float:
    """Returns the median duration of the calls."""
    durations = []
    for _ in range(call_count):
        start_time = time.monotonic()
        function()
        durations.append(1000 * (time.monotonic() - start_time))
    return statistics.median(durations)


def require_equal(name: str, actual: int, expected: int) -> None:
    if actual != expected:
        raise MeasurementError(f"{name} is {actual}, expected {expected}")


class Library:
    def __init__(self) -> None:
        self.functions = ctypes.CDLL(str(BUILD_DIRECTORY / "libpagepool.so"))
        self.functions.pagepool_get_last_error.restype = ctypes.c_char_p

    def call_function(self, name: str, *arguments: object) -> None:
        if getattr(self.functions, f"pagepool_{name}")(*arguments) != 0:
            raise MeasurementError(self.functions.pagepool_get_last_error().decode())

    @contextmanager
    def open_volume(self, socket_path: bytes) -> Iterator[tuple[ctypes.c_void_p, ctypes.c_uint32]]:
        """Attaches, and yields the handle and the id of the volume `main`."""
        handle, volume_id = ctypes.c_void_p(), ctypes.c_uint32()
        self.call_function("attach", socket_path, ctypes.byref(handle))
        try:
            self.call_function("open_volume", handle, b"main", ctypes.byref(volume_id))
            yield handle, volume_id
        finally:
            self.functions.pagepool_detach(handle)


def measure_workers(instance: Instance, worker_count: int) -> None:
    with instance.run_server():
        pass
    with instance.run_server("start ms", worker_count):
        for name in ("status", "processes"):
            send_query = partial(instance.send_command, f"POOL.{name.upper()}")
            instance.metrics[f"{name} ms"] = measure_milliseconds(send_query, 21)


def measure_forks(instance: Instance, process_count: int) -> None:
    """Forks children one after another. Each reads a page and stays attached until the end."""
    library = Library()
    page = ctypes.create_string_buffer(PAGE_SIZE_BYTES)
    child_pids = []
    reply_reader, reply_writer = os.pipe()
    exit_reader, exit_writer = os.pipe()

    def attach_and_read() -> None:
        with library.open_volume(instance.get_socket_path()) as volume:
            library.call_function("read_page", *volume, ctypes.c_uint64(0), page)

    def fork_and_read(volume: tuple[object, ...]) -> None:
        child_pids.append(os.fork())
        if child_pids[-1] == 0:
            try:
                os.close(exit_writer)
                code = library.functions.pagepool_read_page(*volume, ctypes.c_uint64(0), page)
                os.write(reply_writer, bytes([abs(code)]))
                os.read(exit_reader, 1)
            finally:
                os._exit(0)
        require_equal("the child's error code", os.read(reply_reader, 1)[0], 0)

    try:
        with instance.run_server():
            instance.send_command("VOLUME.CREATE", "main", PAGE_SIZE_BYTES)
            instance.send_command("SET", "main:0", "x" * PAGE_SIZE_BYTES)
            with library.open_volume(instance.get_socket_path()) as volume:
                fork_child = partial(fork_and_read, volume)
                instance.metrics["fork ms"] = measure_milliseconds(fork_child, process_count)
                instance.metrics["attach ms"] = measure_milliseconds(attach_and_read, 101)
    finally:
        for descriptor in (reply_reader, reply_writer, exit_reader, exit_writer):
            os.close(descriptor)
        for pid in child_pids:
            os.waitpid(pid, 0)


def scan_volume(instance: Instance, page_count: int) -> None:
    library = Library()
    buffer = ctypes.create_string_buffer(SCAN_PAGE_COUNT * PAGE_SIZE_BYTES)
    with library.open_volume(instance.get_socket_path()) as volume:
        for first_page in range(0, page_count, SCAN_PAGE_COUNT):
            count = ctypes.c_size_t(min(SCAN_PAGE_COUNT, page_count - first_page))
            library.call_function("scan_pages", *volume, ctypes.c_uint64(first_page), count, buffer)


def measure_stored_data(instance: Instance, size_bytes: int) -> None:
    def record_rate(name: str, function: Callable[[], object]) -> None:
        instance.metrics[f"{name} MB/s"] = size_bytes / 1000 / measure_milliseconds(function)

    with instance.run_server():
        instance.environment.run_bench(
            f"--server=127.0.0.1:{instance.port} --preset=quick --volume=main --warmup=0 "
            f"--duration=0 --no-read-back --data-size={size_bytes} "
            f"--save-record={shlex.quote(str(instance.directory / 'record'))}"
        )
        instance.send_command("POOL.CHECKPOINT")
        record_rate("scan", partial(scan_volume, instance, size_bytes // PAGE_SIZE_BYTES))
    record_rate("verify", instance.verify_pages)
    (path,) = instance.directory.glob("volumes/*.pages")
    dd_arguments = [f"if={path}", "of=/dev/null", "bs=16M", "iflag=direct"]
    record_rate("dd", partial(run_program, "dd", *dd_arguments))


def measure_large_volume(instance: Instance, size_bytes: int) -> None:
    instance.metrics["GiB"] = size_bytes / GIB
    with instance.run_server():
        create_volume = partial(instance.send_command, "VOLUME.CREATE", "main", size_bytes)
        instance.metrics["create ms"] = measure_milliseconds(create_volume)
    with instance.run_server("restart ms"):
        delete_volume = partial(instance.send_command, "VOLUME.DELETE", "main")
        instance.metrics["delete ms"] = measure_milliseconds(delete_volume)


def measure_small_volumes(instance: Instance, volume_count: int) -> None:
    library = Library()
    names = (f"volume{index}".encode() for index in range(1, volume_count))
    volume_id = ctypes.byref(ctypes.c_uint32())
    with instance.run_server():
        instance.send_command("VOLUME.CREATE", "main", PAGE_SIZE_BYTES)
        with library.open_volume(instance.get_socket_path()) as (handle, _):
            instance.metrics["create ms"] = measure_milliseconds(
                lambda: library.call_function(
                    "create_volume", handle, next(names), ctypes.c_uint64(1), volume_id
                ),
                volume_count - 1,
            )
            open_volume = partial(library.functions.pagepool_open_volume, handle, b"x", volume_id)
            instance.metrics["missing name us"] = 1000 * measure_milliseconds(open_volume, 101)
    with instance.run_server("restart ms"):
        list_volumes = partial(instance.send_command, "VOLUME.LIST")
        instance.metrics["list ms"] = measure_milliseconds(list_volumes, 3)
        require_equal("the volume count", len(json.loads(list_volumes())), volume_count)
    instance.metrics["verify ms"] = measure_milliseconds(instance.verify_pages)


def measure_sqlite(instance: Instance, row_count: int) -> None:
    """Records the ratio columns of sqlite_speed.py: the rate over that of stock SQLite."""
    environment = instance.environment
    table = run_program(
        sys.executable,
        Path(__file__).parents[1] / "sqlite_speed.py",
        f"--data-dir={instance.directory}",
        f"--rows={row_count}",
        f"--seconds={min(2, environment.scale.phase_seconds / 10)}",
        "--repeats=1",
    )
    environment.get_output_path(".md").write_text(table)
    rows = [line.strip("| ").split(" | ") for line in table.splitlines() if line.startswith("| ")]
    for name, *_, wal_ratio, delete_ratio in rows[1:]:
        instance.metrics[f"{name}, WAL: x stock"] = float(wal_ratio)
        instance.metrics[f"{name}, DELETE: x stock"] = float(delete_ratio)


def measure_operation(
    environment: Environment, measure: Callable[[Instance, int], None], size: int
) -> Metrics:
    with environment.create_directory() as directory:
        instance = Instance(environment, directory)
        measure(instance, size)
        return instance.metrics


def define_operations(environment: Environment) -> Scenario:
    """Start, status, fork, scan, verify, volumes and SQLite, at 1 and 10 times a usual size"""
    data_bytes = environment.scale.peer_data_bytes
    # A volume is preallocated, so the larger one is limited to 60% of the free disk space.
    max_volume_gib = shutil.disk_usage(environment.temporary_directory).free * 6 // 100 // GIB
    usual_sizes = {
        "workers": (measure_workers, 150 * data_bytes // GIB),
        "forks": (measure_forks, 150 * data_bytes // GIB),
        "data": (measure_stored_data, data_bytes // 2),
        "large-volume": (measure_large_volume, min(200 * data_bytes, max_volume_gib * GIB)),
        "small-volumes": (measure_small_volumes, 10_000 * data_bytes // GIB),
        "sqlite": (measure_sqlite, 500_000 * data_bytes // GIB),
    }
    return Scenario(
        {
            f"{name}-{factor}x": partial(measure_operation, environment, measure, factor * size)
            for name, (measure, size) in usual_sizes.items()
            for factor in (1, 10)
        }
    )
