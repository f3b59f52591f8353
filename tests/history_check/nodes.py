"""A server with its own disk, which can lose its power."""

import contextlib
import json
import shutil

import psutil
import redis

from harness.fault_file_system import FaultFileSystem
from harness.pages import PAGE_SIZE_BYTES
from harness.server import Server
from history_check.workload import PAGE_COUNT


def choose_options(generator, has_fault_disk, is_group):
    options = {
        "io_backend": generator.choice(["io_uring", "io_uring", "aio"]),
        "barrier_mode": generator.choice(["concurrent", "blocking"]),
        "drain_mode": generator.choice(["log", "log", "checkpoint"]),
    }
    if has_fault_disk:
        options["shared_flush"] = generator.choice(["on", "on", "off"])
    if not is_group:  # A member's disk is replaced as one directory.
        options["has_log_directory"] = generator.random() < 0.3
    return options


class Node(Server):
    """`file_system` is None if the files are directly in `directory`."""

    def __init__(self, directory, has_fault_disk, **options):
        directory.mkdir()
        self.name = directory.name
        self.file_system = FaultFileSystem(directory) if has_fault_disk else None
        root = self.file_system.mount_directory if has_fault_disk else directory
        self._backing_root = self.file_system.backing_directory if has_fault_disk else directory
        self._snapshot_directory = directory / "snapshot"
        if options.get("shared_flush") == "on":
            self.file_system.share_flushes()
        if options.pop("has_log_directory", False):
            options["wal_dir"] = root / "data-log"
        defaults = {
            "data_dir": root / "data",
            "state_dir": root / "state",
            "volume": f"main={PAGE_COUNT * PAGE_SIZE_BYTES}",
            "max_pool_size": "1GiB",
            "workers": 2,
        }
        super().__init__(directory, failpoints=True, **defaults | options)

    def list_process_tree(self):
        with contextlib.suppress(psutil.NoSuchProcess):
            return super().list_process_tree()
        return []

    def query_status(self):
        """Returns None if the node does not answer at once."""
        with contextlib.suppress(redis.ConnectionError, redis.TimeoutError):
            client = self.connect(socket_timeout=0.5)
            with contextlib.closing(client):
                return json.loads(client.execute_command("POOL.STATUS"))

    def query_role(self):
        return (status := self.query_status()) and status["replication"]["role"]

    def cut_power(self, seed):
        """Leaves the server down, and its disk without a subset of what was not synced."""
        if self.file_system:
            self.file_system.cut_power(seed)
        self.kill()
        if self.file_system:
            self.file_system.restore_power()

    def discard_memory(self):
        """Like a reboot. The attached processes must have ended too."""
        (self._backing_root / "data/segment").unlink(missing_ok=True)
        for path in self.list_host_witness_files():
            if path.parent.samefile("/dev/shm"):
                path.unlink()

    def has_snapshot(self):
        return self._snapshot_directory.exists()

    def save_snapshot(self):
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)
        ignore = shutil.ignore_patterns("*.sock")
        shutil.copytree(self._backing_root / "data", self._snapshot_directory, ignore=ignore)

    def replace_disk(self, uses_snapshot):
        shutil.rmtree(self._backing_root / "data")
        if uses_snapshot:
            self._snapshot_directory.rename(self._backing_root / "data")

    def remove_file(self, name):
        (self._backing_root / "data" / name).unlink(missing_ok=True)

    def remove_state_directory(self):
        self.remove_host_witness()
        shutil.rmtree(self._backing_root / "state", ignore_errors=True)

    def close(self):
        super().close()
        if self.file_system:
            self.file_system.close()
