"""Starts and stops a private etcd server."""

import contextlib
import os
import shutil
import subprocess

from harness.processes import pause_processes
from harness.server import reserve_port
from harness.wait import wait_until


class Etcd:
    """One server in `directory`. `arguments` are further flags, such as those for TLS. Servers
    with the same `peer_url` have the same cluster id."""

    def __init__(self, directory, scheme="http", arguments=(), peer_url=None):
        self._reservations = [reserve_port(), reserve_port()]
        client_port, peer_port = (entry.getsockname()[1] for entry in self._reservations)
        self.port = client_port
        self.url = f"{scheme}://127.0.0.1:{client_port}"
        self.data_directory = directory / "etcd"
        self.log_path = directory / "etcd.log"
        self.process = None
        listen_url = f"http://127.0.0.1:{peer_port}"
        self.peer_url = peer_url = peer_url or listen_url
        self._snapshot_path = directory / "etcd.snapshot"
        self._cluster_arguments = [
            f"--data-dir={self.data_directory}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        ]
        self._command = [
            "etcd",
            *self._cluster_arguments,
            f"--listen-client-urls={self.url}",
            f"--advertise-client-urls={self.url}",
            f"--listen-peer-urls={listen_url}",
            "--heartbeat-interval=10",
            "--election-timeout=100",
            *map(str, arguments),
        ]

    def start(self):
        def is_ready():
            log = self.log_path.read_text(errors="replace")
            assert self.process.poll() is None, log[-2000:]
            return "client requests on" in log

        with self.log_path.open("wb") as log_file:
            self.process = subprocess.Popen(self._command, stdout=log_file, stderr=log_file)
        wait_until(is_ready, f"etcd on {self.url}")
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()

    def erase_data(self):
        self.kill()
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.data_directory)

    def run_etcdctl(self, *arguments):
        command = ["etcdctl", f"--endpoints={self.url}", *arguments]
        environment = {"PATH": os.environ["PATH"]}
        return subprocess.run(command, check=True, capture_output=True, env=environment).stdout

    def save_snapshot(self):
        self.run_etcdctl("snapshot", "save", self._snapshot_path)

    def restore_snapshot(self, source=None, cluster_token=None):
        """Starts from the snapshot of `source`, by default this server. A `cluster_token` gives the
        cluster another id."""
        if self.process:
            self.erase_data()
        path = (source or self)._snapshot_path
        token_flags = [f"--initial-cluster-token={cluster_token}"] if cluster_token else []
        self.run_etcdctl("snapshot", "restore", path, *self._cluster_arguments, *token_flags)
        self.start()

    def copy_directory(self):
        """Like a snapshot of its disk, which includes the Raft log."""
        with pause_processes([self.process.pid]):
            shutil.copytree(self.data_directory, self.data_directory.with_suffix(".copy"))

    def restore_directory(self):
        self.erase_data()
        self.data_directory.with_suffix(".copy").rename(self.data_directory)
        self.start()

    def close(self):
        if self.process:
            self.erase_data()
        for reservation in self._reservations:
            reservation.close()
