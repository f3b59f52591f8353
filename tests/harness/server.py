"""Starts, controls and stops one `pagepool serve`."""

import contextlib
import json
import os
import socket
import subprocess
from pathlib import Path

import psutil
import redis

from harness.binaries import BUILD_DIRECTORY, FAILPOINT_BUILD_DIRECTORY, run_cli
from harness.checksum import compute_crc32c
from harness.failpoints import Failpoints
from harness.processes import has_unmapped_segment, start_segment_creator
from harness.wait import wait_until

SYSTEM_STATE_DIRECTORY = Path("/var/lib/pagepool-state")
DEFAULT_OPTIONS = {
    "init": True,
    "volume": "main=256MiB",
    "wal_size": "64MiB",
    "pool_size": "128MiB",
    "workers": 4,
}
# On tmpfs, allocating the default volume takes half of a server's CPU time, and a start is fast
# enough to take over the segments that the kernel is about to release after a kill.
LOGIC_TEST_OPTIONS = {"volume": "main=32MiB", "kill_waits_for_release": True}


class ServerExitedError(RuntimeError):
    """The server exited before it answered PING."""


def is_process_alive(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def send_signal(pid, signal_number):
    """Signals a server process, which may have exited since it was listed."""
    assert pid > 0, f"pid={pid} would address a process group"
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


def reserve_port():
    """Returns a bound socket that never listens, which keeps its port for a server that is down."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


class Server:
    """One instance in `directory`.

    Keyword options become flags: pool_size="1GiB" is --pool-size 1GiB, True is a flag without a
    value, a list repeats the flag, and None or False omits it. `options` may change between starts.
    With failpoints=True, the failpoint build runs and `self.failpoints` controls it.
    `command_prefix` is a program that execs the server, such as prlimit.
    """

    def __init__(
        self,
        directory,
        failpoints=False,
        command_prefix=(),
        password=None,
        kill_waits_for_release=False,
        **options,
    ):
        self._port_reservation = reserve_port()
        self.port = self._port_reservation.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        self.options = DEFAULT_OPTIONS | {"data_dir": directory / "data", "listen": self.address}
        self.options |= options
        self.data_directory = self.options["data_dir"]
        self.socket_path = self.options.get("socket_path") or self.data_directory / "pagepool.sock"
        self.log_path = directory / "server.log"
        self.failpoints = Failpoints() if failpoints else None
        self.binary = (FAILPOINT_BUILD_DIRECTORY if failpoints else BUILD_DIRECTORY) / "pagepool"
        self.command_prefix = command_prefix
        self.password = password
        self._kill_waits_for_release = kill_waits_for_release
        self.process = None
        directory.mkdir(parents=True, exist_ok=True)
        self.log_path.touch()

    def build_command(self):
        command = [*self.command_prefix, self.binary, "serve"]
        for name, values in self.options.items():
            flag = "--" + name.replace("_", "-")
            for value in values if isinstance(values, list) else [values]:
                if value is True:
                    command.append(flag)
                elif value is not None and value is not False:
                    command += [flag, value]
        return list(map(str, command))

    def launch(self, **popen_options):
        """Starts the supervisor without waiting for it."""
        assert not self.is_running(), f"server {self.address} is already running"
        environment = os.environ | (self.failpoints.environment if self.failpoints else {})
        with self.log_path.open("ab") as log_file:
            defaults = {"stdout": log_file, "stderr": log_file, "env": environment}
            self.process = start_segment_creator(
                self.build_command(), stdin=subprocess.DEVNULL, **defaults | popen_options
            )

    def wait_until_ready(self, timeout_s=60.0):
        def try_ping():
            if not self.is_running():
                raise ServerExitedError(
                    f"exit code {self.process.returncode}: {self.read_log()[-2000:]}"
                )
            with contextlib.suppress(redis.ConnectionError):
                return self.execute_command("PING")

        wait_until(try_ping, f"PING on {self.address}", timeout_s)

    def start(self, **popen_options):
        self.launch(**popen_options)
        self.wait_until_ready()
        return self

    def stop(self, timeout_s=30.0):
        """Sends SIGTERM and checks that the exit code is 0."""
        self.process.terminate()
        exit_code = self.process.wait(timeout_s)
        assert exit_code == 0, f"exit code after SIGTERM is {exit_code}"

    def kill(self):
        """Sends SIGKILL to every process. By default it waits only for the supervisor, as a shell
        would."""
        processes = self.list_process_tree()
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        self.process.wait(60)
        if self._kill_waits_for_release:
            wait_until(lambda: not any(entry.is_running() for entry in processes), "the exits")
            wait_until(lambda: not has_unmapped_segment(self.process.pid), "the segments' release")

    def kill_and_discard_pool(self):
        """The next start could otherwise take the pages over from a child that is still exiting."""
        self.kill()
        (self.data_directory / "segment").unlink(missing_ok=True)

    def list_host_witness_files(self):
        if self.data_directory is None:  # Only a config file names it.
            return []
        directories = "/dev/shm", self.options.get("state_dir") or SYSTEM_STATE_DIRECTORY
        checksum = compute_crc32c(os.fsencode(os.path.realpath(self.data_directory)))
        pattern = f"pagepool-witness-*-{checksum:08x}"
        return [path for directory in directories for path in Path(directory).glob(pattern)]

    def remove_host_witness(self):
        """Lets the next start accept files that lack acknowledged writes, as another host would."""
        for path in self.list_host_witness_files():
            path.unlink(missing_ok=True)

    def restart(self, kill=False):
        if kill:
            self.kill()
        else:
            self.stop()
        self.start()

    def close(self):
        if self.process:
            self.kill()
            self.remove_host_witness()
        if self.failpoints:
            self.failpoints.close()
        self._port_reservation.close()

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def list_process_tree(self):
        """Returns the supervisor and its descendants as the kernel reports them."""
        if not self.is_running():
            return []
        supervisor = psutil.Process(self.process.pid)
        return [supervisor, *supervisor.children(recursive=True)]

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def connect(self, **client_options):
        """Returns a redis-py client with one connection, whose loss raises ConnectionError."""
        defaults = {
            "password": self.password,
            "socket_timeout": 90,
            "single_connection_client": True,
        }
        return redis.Redis("127.0.0.1", self.port, **defaults | client_options)

    def execute_command(self, *arguments):
        """Runs one command on a new connection."""
        client = self.connect()
        try:
            return client.execute_command(*arguments)
        finally:
            client.connection.disconnect()

    def execute_json_command(self, *arguments):
        return json.loads(self.execute_command(*arguments))

    def get_status(self):
        return self.execute_json_command("POOL.STATUS")

    def get_processes(self):
        return self.execute_json_command("POOL.PROCESSES")

    def get_history(self):
        return self.execute_json_command("POOL.HISTORY")

    def get_pids(self, role=None):
        return [entry["pid"] for entry in self.get_processes() if role in (None, entry["role"])]

    def resize_pool(self, size, *arguments):
        """Returns the outcome. A refusal or rollback raises redis.ResponseError."""
        return self.execute_json_command("POOL.RESIZE", size, *arguments)

    def run_cli(self, *arguments, **options):
        return run_cli(*arguments, "--server", self.address, **options)
