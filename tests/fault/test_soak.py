"""Many resizes while processes start, exit and are killed. --full-size selects the large sizes."""

import contextlib
import itertools
import os
import resource
import shutil
import signal
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import pytest

from fault.attached_process import AttachedProcess
from fault.process_faults import POOL_ROLES, ProcessKiller, restart_after_crash, wait_for_exit
from harness.background import BackgroundLoop
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.pages import MIB
from harness.resizer import Resizer
from harness.server import send_signal
from harness.wait import wait_until

pytestmark = pytest.mark.timeout(3600)

RESIZE_PHASES = ("prepare", "start_barrier", "switch_barrier", "commit", "release")


class Scale(NamedTuple):
    worker_count: int
    client_count: int
    sizes_bytes: tuple[int, int]
    volume_size: str
    wal_size: str
    page_count: int
    resize_count: int
    small_resize_count: int


@pytest.fixture
def scale(request):
    if request.config.getoption("--full-size"):
        return Scale(300, 64, (1024 * MIB, 6400 * MIB), "12GiB", "8GiB", 1_572_864, 200, 3000)
    return Scale(16, 8, (64 * MIB, 192 * MIB), "256MiB", "128MiB", 32768, 60, 150)


def print_rates(start_time, **counts):
    duration_s = time.monotonic() - start_time
    print(*(f"{name}={count} ({count / duration_s:.1f}/s)" for name, count in counts.items()))


def test_resizes_with_kills_stops_and_a_crash_in_each_phase(start_server, modes, scale):
    server = start_server(
        failpoints=True,
        workers=scale.worker_count,
        pool_size=scale.sizes_bytes[1],
        volume=f"main={scale.volume_size}",
        wal_size=scale.wal_size,
        **modes,
    )
    with VerifiedLoad(server, scale.page_count, scale.client_count) as load:
        killer = ProcessKiller(load)
        with (
            Resizer(load, scale.sizes_bytes) as resizer,
            BackgroundLoop(killer.kill_random_process, 1 / 30),
        ):
            start_time = time.monotonic()
            for role in POOL_ROLES:
                pid = wait_until(lambda role=role: server.get_pids(role), role)[0]
                send_signal(pid, signal.SIGSTOP)
                wait_for_exit(pid)
                resizer.wait_for_steps(scale.resize_count // len(POOL_ROLES))
            print_rates(start_time, commits=resizer.commit_count, kills=len(killer.killed_pids))
            for phase in RESIZE_PHASES:
                with load.expect_outage():
                    rule = server.failpoints.arm(f"coordinator.{phase}", Action.KILL_INSTANCE)
                    restart_after_crash(server, rule)
                resizer.wait_for_steps(2)
    assert resizer.commit_count >= scale.resize_count


def test_every_resize_commits_while_workers_start_and_end(start_server, modes, scale):
    server = start_server(workers=16, **modes)
    with VerifiedLoad(server) as load:
        killer = ProcessKiller(load, ["worker"])
        connection = load.connect()
        worker_counts = itertools.cycle([14, 16])
        start_time = time.monotonic()
        # Each second, 30 workers are killed, 20 exit and 50 start.
        with (
            BackgroundLoop(killer.kill_random_process, 1 / 30),
            BackgroundLoop(
                lambda: connection.execute_command("POOL.WORKERS", next(worker_counts)), 1 / 20
            ) as exits,
            Resizer(load, interval_s=0) as resizer,
        ):
            resizer.wait_for_steps(scale.small_resize_count)
        print_rates(
            start_time,
            commits=resizer.commit_count,
            kills=len(killer.killed_pids),
            exits=exits.step_count,
        )
    assert server.get_status()["kill_count"] == 0


def test_every_resize_commits_while_attached_processes_fork_and_die(start_server, modes, scale):
    server = start_server(**modes)
    with VerifiedLoad(server) as load, contextlib.ExitStack() as stack:
        parents = [stack.enter_context(AttachedProcess(load)) for _ in range(4)]
        start_time = time.monotonic()
        for parent in parents:
            stack.enter_context(BackgroundLoop(parent.fork_and_kill_child, len(parents) / 50))
        with Resizer(load, interval_s=0) as resizer:
            resizer.wait_for_steps(scale.small_resize_count)
        print_rates(
            start_time,
            commits=resizer.commit_count,
            forks=sum(parent.child_count for parent in parents),
        )
    assert all(parent.operation_count > 0 for parent in parents)
    assert server.get_status()["kill_count"] == 0


def test_1500_workers_run_without_privileges_under_a_limit_of_1024_descriptors(
    create_server, modes
):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    credentials = {"user": 65534, "group": 65534, "extra_groups": []} if os.geteuid() == 0 else {}
    # Only their owner can enter pytest's directories and, possibly, the checkout.
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        os.chown(directory, credentials.get("user", -1), -1)
        server = create_server(
            command_prefix=("prlimit", f"--nofile=1024:{hard_limit}"),
            data_dir=Path(directory) / "data",
            workers=1500,
            **modes,
        )
        server.binary = shutil.copy(server.binary, directory)
        stack.callback(server.kill)
        server.start(**credentials)
        clients = [server.connect() for _ in range(600)]
        with VerifiedLoad(server) as load, Resizer(load) as resizer:
            resizer.wait_for_steps(4)
        assert all(client.ping() for client in clients)
        status = server.get_status()
        assert (status["worker_count"], status["restart_count"]) == (1500, 0)
        server.stop()
