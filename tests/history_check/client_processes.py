"""Runs each client in a process of its own, which a fault may stop or kill."""

import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.binaries import REPOSITORY_DIRECTORY
from history_check import resp_clients
from history_check.backup_client import BackupClient
from history_check.library_client import LibraryClient, LockingClient
from history_check.record import RecordWriter

_CLIENT_CLASSES = {
    "mixed": resp_clients.MixedClient,
    "bulk": resp_clients.BulkClient,
    "reading": resp_clients.ReadingClient,
    "volume": resp_clients.VolumeClient,
    "resize": resp_clients.ResizeClient,
    "durable": LibraryClient,
    "deferred": LibraryClient,
    "locking": LockingClient,
    "backup": BackupClient,
}


class ClientProcess:
    """`options` are arguments of the client's class."""

    _process_indexes = itertools.count(100)  # Lower ones are for the writers of the parent.

    def __init__(self, record_directory, seed, kind, client_index, node=None, **options):
        self.name = f"{kind}-{client_index}"
        self.node = node  # The node to which it attaches.
        self.process = None
        self._arguments = [str(record_directory), self.name, seed, kind, client_index, options]

    def start(self):
        arguments = json.dumps([next(self._process_indexes), *self._arguments])
        self.process = subprocess.Popen(
            [sys.executable, "-m", __name__, arguments],
            cwd=REPOSITORY_DIRECTORY / "tests",
            process_group=0,
        )

    def kill(self):
        if self.process.returncode is None:
            os.killpg(self.process.pid, signal.SIGKILL)  # With the command that it runs.
        self.process.wait()

    def restart_if_killed(self):
        """The server may kill an attached process that stalls inside a call."""
        exit_code = self.process.poll()
        assert exit_code in (None, -signal.SIGKILL), f"{self.name} exited with {exit_code}"
        if exit_code is not None:
            self.start()


def run_client(process_index, record_directory, name, seed, kind, client_index, options):
    writer = RecordWriter(Path(record_directory), name, process_index)
    generator = random.Random(f"{seed} {process_index}")
    client = _CLIENT_CLASSES[kind](writer, generator, client_index, **options)
    while True:
        client.run_step()
        time.sleep(generator.uniform(0, 2 * client.interval_s))


if __name__ == "__main__":
    run_client(*json.loads(sys.argv[1]))
