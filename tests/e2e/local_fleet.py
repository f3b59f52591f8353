"""Runs instances through `pagepool fleet up`."""

import contextlib
import re
import shutil

import redis

from harness.binaries import query_json
from harness.pages import MIB
from harness.processes import pause_processes, start_cli
from harness.wait import wait_until


class LocalFleet:
    def __init__(self, directory, process):
        self.directory = directory
        self.process = process
        self.hosts_path = directory / "hosts.txt"
        wait_until(lambda: self.hosts_path.exists() or process.poll() is not None)
        log = (directory / "up.log").read_text()
        assert process.poll() is None, log
        self.addresses = self.hosts_path.read_text().splitlines()[1:]
        self.supervisor_pids = [int(pid) for pid in re.findall(r"with pid (\d+)", log)]

    def connect_client(self, host_index):
        return redis.Redis.from_url(f"redis://{self.addresses[host_index]}")

    def get_pool_sizes_mib(self):
        hosts = query_json("fleet", "status", "--hosts", self.hosts_path)["hosts"]
        return [host["status"]["pool_bytes"] // MIB for host in hosts]

    def get_pids(self, host_index, role=None):
        processes = query_json("processes", "--server", self.addresses[host_index])
        return [process["pid"] for process in processes if role in (None, process["role"])]

    def pause_host(self, host_index):
        """The supervisor stops first and continues last, so that it kills no process."""
        supervisor_pid = self.supervisor_pids[host_index]
        return pause_processes([supervisor_pid, *set(self.get_pids(host_index)) - {supervisor_pid}])


@contextlib.contextmanager
def start_fleet(directory, instance_count, *options, keep_data=False):
    directory.mkdir(exist_ok=True)
    (directory / "hosts.txt").unlink(missing_ok=True)
    arguments = ["fleet", "up", "--count", instance_count, "--data-dir", directory, *options]
    try:
        with (directory / "up.log").open("w") as log, start_cli(*arguments, stderr=log) as process:
            yield LocalFleet(directory, process)
    finally:
        if not keep_data:
            for data_directory in directory.glob("host-*/"):
                shutil.rmtree(data_directory)
