"""Starts pagepool and its peers on loopback."""

import getpass
import json
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from targets.environment import Environment, MeasurementError, Report, merge_flags

START_TIMEOUT_SECONDS = 600

# The best settings that were found for 8 cores. Which durable one is faster depends on the load.
VALKEY_SIX_THREAD_FLAGS = "--io-threads 6"
VALKEY_DURABLE_FLAGS = "--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0"


def choose_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def make_pagepool_command(
    environment: Environment, directory: Path, port: int, flags: str
) -> list[str]:
    own_flags = ["--init", f"--data-dir={directory}", f"--listen=127.0.0.1:{port}", *flags.split()]
    all_flags = merge_flags(own_flags, environment.server_flags)
    return [str(environment.build_directory / "pagepool"), "serve", *all_flags]


def make_valkey_command(directory: Path, port: int, flags: str) -> list[str]:
    command = f"valkey-server --bind 127.0.0.1 --port {port} --tcp-backlog 4096 {flags}"
    return [*command.split(), "--save", "", "--dir", str(directory)]


def make_valkey_flags(thread_count: int) -> str:
    return f"--io-threads {thread_count} --min-io-threads-avoid-copy-reply 1"


def make_memcached_command(port: int, thread_count: int) -> list[str]:
    command = f"memcached -l 127.0.0.1 -p {port} -t {thread_count} -m 4096 -c 4096 -b 4096"
    return [*command.split(), "-u", getpass.getuser()]


def connect_to_port(port: int) -> None:
    socket.create_connection(("127.0.0.1", port)).close()


def send_command(port: int, *arguments: str) -> bytes:
    import redis

    with redis.Redis("127.0.0.1", port, socket_timeout=START_TIMEOUT_SECONDS) as client:
        return client.execute_command(*arguments)


def read_status(instance_directory: Path) -> Report:
    """Returns the status of the instance that pagepool bench runs with this --instance-dir."""
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as replies:
        connection.connect(str(instance_directory / "data/pagepool.sock"))
        connection.sendall(b"*1\r\n$11\r\nPOOL.STATUS\r\n")
        status: Report = json.loads(replies.read(int(replies.readline()[1:])))
    return status


@contextmanager
def start_server(
    environment: Environment, command: list[str], probe_server: Callable[[], object]
) -> Iterator[subprocess.Popen]:
    """Enters once `probe_server` raises no error, and sends SIGKILL on exit."""
    import redis

    log_path = environment.get_output_path(".log")
    with log_path.open("a") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while True:
                with suppress(OSError, redis.RedisError, MeasurementError):
                    probe_server()
                    break
                if process.poll() is not None or time.monotonic() > deadline:
                    raise MeasurementError(f"{command[0]} did not start; see {log_path}")
                time.sleep(0.002)
            yield process
        finally:
            process.kill()
