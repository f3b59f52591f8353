"""The kernel refuses new threads and processes.

RLIMIT_NPROC stands for pids.max, kernel.pid_max and kernel.threads-max, which also give EAGAIN.
"""

import contextlib
import os
import re
import resource
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psutil
import pytest
import redis

from fault.process_faults import wait_for_spares
from harness.cgroups import create_cgroup
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import read_write_ids, write_pages
from harness.server import is_process_alive, send_signal
from harness.wait import wait_until

# RLIMIT_NPROC does not apply to root.
UNPRIVILEGED_PREFIX = (
    ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"] if os.getuid() == 0 else []
)
PAGE_NUMBERS = range(64)


@pytest.fixture
def server(create_server):
    with tempfile.TemporaryDirectory() as name:
        if UNPRIVILEGED_PREFIX:
            shutil.chown(name, "nobody")
        server = create_server(
            command_prefix=UNPRIVILEGED_PREFIX, data_dir=Path(name, "data"), io_backend="aio"
        )
        server.binary = shutil.copy(server.binary, name)
        write_pages(server.start().connect(), PAGE_NUMBERS)
        yield server
        server.kill()


def forbid_threads(server):
    set_thread_limit(server, 0)


def allow_threads(server):
    set_thread_limit(server, resource.getrlimit(resource.RLIMIT_NPROC)[0])


def set_thread_limit(server, soft_limit):
    for process in server.list_process_tree():
        command = ["prlimit", f"--pid={process.pid}", f"--nproc={soft_limit}:"]
        exit_code = subprocess.call([*UNPRIVILEGED_PREFIX, *command])
        assert exit_code == 0 or not is_process_alive(process.pid)


def assert_write_id(server, expected_id):
    assert set(read_write_ids(server.connect(), PAGE_NUMBERS)) == {expected_id}


def test_checkpoints_continue(server, client):
    forbid_threads(server)
    for write_id in range(2, 400):  # Three times the log.
        write_pages(client, PAGE_NUMBERS, write_id)
    server.restart(kill=True)
    assert_write_id(server, write_id)


@pytest.mark.parametrize(
    "command",
    [
        "VOLUME.CREATE other 1MiB",
        "VOLUME.RESIZE main 1MiB",
        "POOL.RESIZE 256MiB",
        "POOL.RESIZE 64MiB",
    ],
)
def test_command_succeeds(server, client, command):
    forbid_threads(server)
    client.execute_command(*command.split())
    write_pages(client, PAGE_NUMBERS, 2)
    assert_write_id(server, 2)
    assert "cannot start a thread" not in server.read_log()


@pytest.mark.parametrize("role", ["wal_writer", "checkpointer", "coordinator", "worker"])
def test_killed_processes_are_replaced_once_fork_succeeds(server, client, role):
    forbid_threads(server)
    for pid in server.get_pids(role):
        send_signal(pid, signal.SIGKILL)
    wait_until(lambda: re.search(r"(fork|clone) \(limits", server.read_log()))

    allow_threads(server)
    write_pages(client, PAGE_NUMBERS, 2)
    client.execute_command("POOL.CHECKPOINT")
    server.resize_pool("192MiB")
    assert_write_id(server, 2)


@pytest.mark.parametrize("roles", [("wal_writer", "worker"), ("checkpointer", "coordinator")])
def test_spares_replace_two_roles_without_a_fork(server, roles):
    spare_pids = wait_for_spares(server)
    client = server.connect(socket_timeout=2)
    forbid_threads(server)
    for pid in [pid for role in roles for pid in server.get_pids(role)]:
        send_signal(pid, signal.SIGKILL)
    for write_id in range(2, 400):  # Three times the log.
        write_pages(client, PAGE_NUMBERS, write_id)
    server.resize_pool("192MiB")
    assert sorted(pid for role in roles for pid in server.get_pids(role)) == sorted(spare_pids)
    server.restart(kill=True)
    assert_write_id(server, write_id)


@contextlib.contextmanager
def replace_without_threads(start_server, role, io_backend="aio"):
    """Yields a server whose `role` has no reserved thread, and a function that lifts the limit."""
    with create_cgroup("pids") as cgroup:
        server = start_server(command_prefix=cgroup.command_prefix, io_backend=io_backend)
        try:
            [pid] = server.get_pids(role)
            server.resize_pool("192MiB")  # It waits for the threads of the start.
            server.execute_command("POOL.CHECKPOINT")
            spare_pids = wait_for_spares(server)
            limit_path = cgroup.directory / "pids.max"
            limit_path.write_text("0")
            for victim_pid in [*spare_pids, pid]:
                victim = psutil.Process(victim_pid)
                processes = [victim, *victim.children()]
                victim.kill()
                assert not psutil.wait_procs(processes, timeout=30)[1]
            thread_count = sum(process.num_threads() for process in server.list_process_tree())
            limit_path.write_text(str(thread_count + 1))
            wait_until(lambda: set(server.get_pids(role)) - {pid})
            yield server, lambda: limit_path.write_text("max")
        finally:
            server.kill()


def test_wal_writer_without_a_thread_for_io_uring_writes(start_server):
    with replace_without_threads(start_server, "wal_writer", "io_uring") as (server, _):
        client = server.connect(socket_timeout=2)
        for write_id in range(1, 20):
            write_pages(client, PAGE_NUMBERS, write_id)
        assert_write_id(server, write_id)


def test_first_io_uring_writes_need_no_new_thread(start_server):
    with create_cgroup("pids") as cgroup:
        server = start_server(command_prefix=cgroup.command_prefix, io_backend="io_uring")
        try:
            (cgroup.directory / "pids.max").write_text("0")
            client = server.connect(socket_timeout=2)
            for write_id in range(1, 400):  # Three times the log.
                write_pages(client, PAGE_NUMBERS, write_id)
            client.execute_command("POOL.CHECKPOINT")
            assert_write_id(server, write_id)
        finally:
            server.kill()


def test_checkpointer_without_reserved_threads_fails_until_one_can_start(start_server):
    with replace_without_threads(start_server, "checkpointer") as (server, lift_limit):
        client = server.connect()
        with pytest.raises(redis.ResponseError, match="cannot start a thread"):
            client.execute_command("VOLUME.CREATE", "other", "1MiB")
        with pytest.raises(redis.ResponseError, match="checkpoint"):
            for write_id in range(1, 1000):
                write_pages(client, PAGE_NUMBERS, write_id)
        assert_write_id(server, write_id - 1)
        lift_limit()
        wait_until(lambda: server.get_status()["checkpoint_error"] is None)
        client.execute_command("VOLUME.CREATE", "other", "1MiB")
        write_pages(client, PAGE_NUMBERS, write_id)
        server.restart(kill=True)
        assert_write_id(server, write_id)


def test_coordinator_without_reserved_threads_resizes_once_one_can_start(start_server):
    with replace_without_threads(start_server, "coordinator") as (server, lift_limit):
        client = server.connect()
        client.connection.send_command("POOL.RESIZE", "64MiB")
        wait_until(lambda: "cannot start a thread" in server.read_log())
        write_pages(server.connect(), PAGE_NUMBERS)
        lift_limit()
        assert b"committed" in client.connection.read_response()
        assert_write_id(server, 1)


def test_shutdown_without_threads_loses_nothing(server):
    forbid_threads(server)
    server.restart()
    assert_write_id(server, 1)


def test_fleet_command_needs_no_thread(server):
    hosts_path = server.data_directory.parent / "hosts"
    hosts_path.write_text(server.address)
    command = [server.binary, "fleet", "resize", "192MiB", "--hosts", hosts_path]
    subprocess.run([*UNPRIVILEGED_PREFIX, "prlimit", "--nproc=0", *command], check=True)
    assert server.get_status()["pool_bytes"] == 192 << 20


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="only two spares are forked")
def test_wal_writer_is_replaced_without_a_spare_or_a_fork(server):
    pids = wait_for_spares(server) + server.get_pids("wal_writer")
    client = server.connect(socket_timeout=2)
    forbid_threads(server)
    for pid in pids:
        send_signal(pid, signal.SIGKILL)
    with mark_bug_assertion(redis.TimeoutError):
        write_pages(client, PAGE_NUMBERS, 2)
