"""A grow leaves the CPUs of a saturated host to the requests (P4)."""

import os
import signal
import subprocess
import time

import psutil
import pytest

from harness.pages import MIB
from harness.processes import get_segment_memory_bytes
from harness.wait import wait_until


@pytest.fixture
def server(start_server):
    """It has one population thread."""
    cpu_list = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    return start_server(max_pool_size="3GiB", command_prefix=("taskset", "-c", cpu_list))


@pytest.fixture
def saturated_server(server):
    """The busy processes have a priority that delays no request."""
    command = ["nice", "-n", "19", "sh", "-c", "while :; do :; done"]
    processes = [subprocess.Popen(command) for _ in range(os.cpu_count())]
    yield server
    for process in processes:
        process.kill()
        process.wait()


def start_grow(server, *arguments):
    """Returns the status of the grow before and after 1 s, and its CPU time in that second."""
    (pid,) = server.get_pids("coordinator")
    server.execute_command("POOL.RESIZE", "3GiB", "NOWAIT", *arguments)
    time.sleep(0.3)
    first_status = server.get_status()["resize"]
    start_cpu_s = sum(psutil.Process(pid).cpu_times()[:2])
    time.sleep(1)
    cpu_s = sum(psutil.Process(pid).cpu_times()[:2]) - start_cpu_s
    return first_status, server.get_status()["resize"], cpu_s


def test_grow_waits_for_an_idle_cpu(saturated_server):
    first_status, last_status, cpu_s = start_grow(saturated_server)
    assert cpu_s < 0.5
    assert last_status["activity"] == "populate"
    assert last_status["timeout_ms"] == first_status["timeout_ms"]


def test_explicit_timeout_includes_the_wait_for_an_idle_cpu(saturated_server):
    _, last_status, _ = start_grow(saturated_server, "TIMEOUT", 50_000)
    assert last_status["timeout_ms"] == 50_000


def test_grow_commits_on_a_host_that_is_never_idle(saturated_server):
    assert saturated_server.resize_pool("512MiB")["outcome"] == "committed"


def test_replacement_coordinator_keeps_the_populated_memory(server):
    """Otherwise a slow grow would never finish while coordinators are killed."""

    def has_populated_three_extents():
        resize = server.get_status()["resize"]
        return resize is None or (
            resize["activity"] == "populate" and resize["progress_percent"] >= 9
        )

    (pid,) = server.get_pids("coordinator")
    initial_bytes = get_segment_memory_bytes(server.process.pid)
    server.execute_command("POOL.RESIZE", "3GiB", "NOWAIT")
    wait_until(has_populated_three_extents, "three populated extents", timeout_s=200)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: set(server.get_pids("coordinator")) - {pid}, "a replacement coordinator")
    for _ in range(200):
        assert get_segment_memory_bytes(server.process.pid) >= initial_bytes + 128 * MIB
        time.sleep(0.005)
