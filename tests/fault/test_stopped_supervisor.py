"""A supervisor that alone is stopped is resumed, and a paused instance stays paused."""

import os
import signal

import psutil
import pytest
import redis

from harness.cgroups import freeze_process
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import ZERO_PAGE
from harness.processes import pause_processes
from harness.wait import wait_until


def test_new_client_is_served_while_the_supervisor_is_stopped(server):
    with pause_processes([server.process.pid]):
        assert server.connect(socket_timeout=4).get("main:0") == ZERO_PAGE


def test_slow_pause_of_an_instance_ends_with_a_stopped_supervisor(server):
    supervisor = psutil.Process(server.process.pid)
    child_pids = set(server.get_pids()) - {supervisor.pid}
    supervisor.suspend()
    wait_until(lambda: "resumed supervisor" in server.read_log())
    with pause_processes(child_pids):
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        os.kill(supervisor.pid, signal.SIGCONT)
    assert server.get_status()["kill_count"] == 0


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="no signal ends a freeze")
def test_new_client_is_served_while_the_supervisor_is_frozen(server):
    with freeze_process(server.process.pid), mark_bug_assertion(redis.TimeoutError):
        assert server.connect(socket_timeout=2).get("main:0") == ZERO_PAGE
