"""Runs `pagepool restart`, and measures what a restart must not leak."""

import contextlib

import psutil

from harness.processes import list_segments
from harness.wait import wait_until


def restart_in_place(server):
    start_epoch = server.get_status()["start_epoch"]
    outcome = server.execute_json_command("POOL.RESTART")
    assert outcome["outcome"] == "restarted"
    assert server.get_status()["start_epoch"] > start_epoch
    assert server.get_pids("supervisor") == [server.process.pid]
    return outcome


def install_binary(server, target_path):
    """Makes the server's path a symbolic link to `target_path`. Call it before the start too."""
    server.binary = server.log_path.parent / "pagepool"
    server.binary.unlink(missing_ok=True)
    server.binary.symlink_to(target_path)


def count_resources(server):
    supervisor = psutil.Process(server.process.pid)
    return {
        "descriptor_count": supervisor.num_fds(),
        "child_count": len(supervisor.children()),
        "segment_count": len(list_segments(supervisor.pid)),
    }


@contextlib.contextmanager
def check_for_leaks(server):
    """The block must close its connections, and end its attached processes."""
    initial_counts = count_resources(server)
    yield

    def list_increases():
        counts = count_resources(server)
        return {name: count for name, count in counts.items() if count > initial_counts[name]}

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not list_increases(), timeout_s=10)
    assert list_increases() == {}, initial_counts
