"""Temporary cgroups, in either version of the hierarchy."""

import contextlib
import os
from pathlib import Path

import psutil

from harness.wait import wait_until


class Cgroup:
    """A child of this process's cgroup for `controller`."""

    def __init__(self, controller):
        lines = Path("/proc/self/cgroup").read_text().splitlines()
        paths = dict(line.split(":", 2)[1:] for line in lines)
        self._is_version_1 = controller in paths
        parent = f"/{controller}{paths[controller]}" if self._is_version_1 else paths[""]
        # Pids repeat between the PID namespaces of tools/isolate.sh, which removes these by name.
        name = f"pagepool-test-{os.environ.get('PAGEPOOL_TEST_RUN_ID', 'host')}-{os.getpid()}"
        self.directory = Path(f"/sys/fs/cgroup{parent}/{name}")
        self.directory.mkdir()
        self.command_prefix = (
            "sh",
            "-c",
            'echo $$ > "$0" && exec "$@"',
            self.directory / "cgroup.procs",
        )

    def set_memory_limit(self, limit_bytes):
        file_name = "memory.limit_in_bytes" if self._is_version_1 else "memory.max"
        (self.directory / file_name).write_text(str(limit_bytes))

    def reclaim_memory(self):
        """Evicts the cached pages, dentries and inodes that are charged to this cgroup."""
        file_name = "memory.force_empty" if self._is_version_1 else "memory.reclaim"
        with contextlib.suppress(BlockingIOError):  # Version 2 reclaimed less than the request.
            (self.directory / file_name).write_text("1T")


@contextlib.contextmanager
def create_cgroup(controller):
    cgroup = Cgroup(controller)
    yield cgroup
    wait_until(lambda: not (cgroup.directory / "cgroup.procs").read_text(), "an empty cgroup")
    cgroup.directory.rmdir()


@contextlib.contextmanager
def freeze_process(pid):
    """Inside the block the process is in uninterruptible sleep, and outlives SIGKILL."""
    directory = Cgroup("freezer").directory
    state_path = directory / "freezer.state"
    try:
        (directory / "cgroup.procs").write_text(str(pid))
        state_path.write_text("FROZEN")
        wait_until(lambda: state_path.read_text() == "FROZEN\n", "the freezer")
        yield
    finally:
        for member_pid in (directory / "cgroup.procs").read_text().split():
            (directory.parent / "cgroup.procs").write_text(member_pid)
        directory.rmdir()


def freeze_stopped_process(pid):
    wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED, "SIGSTOP")
    return freeze_process(pid)
