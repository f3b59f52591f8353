"""A worker or service that cannot run is replaced long before --stall-timeout."""

import contextlib
import ctypes
import os
import re
import signal
import time

import psutil
import pytest

from fault.process_faults import stop_by_freezer, wait_for_exit
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.pages import read_write_ids, write_pages
from harness.processes import pause_supervisor, start_process
from harness.resizer import Resizer
from harness.server_log import wait_for_log

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


@contextlib.contextmanager
def stop_by_signal(pid):
    os.kill(pid, signal.SIGSTOP)
    yield


@contextlib.contextmanager
def stop_by_debugger(pid):
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert ctypes.CDLL(None).ptrace(request, pid, None, None) == 0
    os.waitpid(pid, 0)
    yield
    os.waitpid(pid, 0)


def check_early_kill(server, role, pid, state):
    """The watchdog's own measure does not depend on how busy the host is."""
    pattern = f"killed {role} {pid}: .* it is {state} and has made no progress for ([0-9.]+) ms"
    wait_for_log(server, f"killed {role} {pid}")
    assert float(re.search(pattern, server.read_log())[1]) < 250


@pytest.mark.parametrize("stop_process", [stop_by_signal, stop_by_debugger, stop_by_freezer])
@pytest.mark.parametrize("role", ["worker", "wal_writer", "checkpointer", "coordinator"])
def test_stopped_process_is_killed_once_a_request_waits(start_server, role, stop_process):
    server = start_server(workers=1, volume="main=1MiB", wal_size="33MiB")
    client = server.connect()
    [pid] = server.get_pids(role)
    command = {
        "checkpointer": ("VOLUME.CREATE", "new", "1MiB"),
        "coordinator": ("POOL.RESIZE", "64MiB"),
    }.get(role, ("SET", "main:0", bytes(8192)))
    with stop_process(pid):
        client.connection.send_command(*command)
        check_early_kill(server, role, pid, "stopped")
    client.connection.read_response()
    assert server.get_status()["kill_count"] == 1


@pytest.mark.parametrize(
    "name",
    ["wal_writer.after_record", "wal_writer.during_publish", "worker.before_write_submit"],
)
def test_write_passes_a_process_in_uninterruptible_sleep(file_system, start_server, modes, name):
    (file_system.backing_directory / "blocker").write_text("x")
    delay = file_system.add_rule("read", "/blocker", "delay", 120_000)
    server = start_server(failpoints=True, **modes)
    file_path = file_system.mount_directory / "blocker"
    with VerifiedLoad(server, page_count=256, client_count=0) as load:
        rule = server.failpoints.arm(name, Action.READ_FILE, file_path=file_path)
        client = load.create_client()
        for _ in range(20):
            client.write_pages([0, 1])
        pid = rule.wait_until_fired()
        check_early_kill(server, name.partition(".")[0], pid, "sleeping")
        assert server.resize_pool("192MiB")["outcome"] == "committed"
        assert psutil.Process(pid).status() == psutil.STATUS_DISK_SLEEP
        delay.remove()
        wait_for_exit(pid)
    write_ids = read_write_ids(server.connect(), range(256))
    server.restart(kill=True)
    assert read_write_ids(server.connect(), range(256)) == write_ids


def test_service_that_outlives_an_external_kill_is_replaced(file_system, start_server):
    (file_system.backing_directory / "blocker").write_text("x")
    delay = file_system.add_rule("read", "/blocker", "delay", 120_000)
    server = start_server(failpoints=True, stall_timeout="1h")
    file_path = file_system.mount_directory / "blocker"
    rule = server.failpoints.arm("wal_writer.after_record", Action.READ_FILE, file_path=file_path)
    client = server.connect(socket_timeout=10)
    client.ping()
    # The watchdog's first sample must follow the kill: its second is due at stall_timeout / 8.
    with pause_supervisor(server):
        client.connection.send_command("SET", "main:0", bytes(8192))
        delay.wait_until_fired()
        os.kill(rule.wait_until_fired(), signal.SIGKILL)
    assert client.connection.read_response() == b"OK"
    delay.remove()
    wait_for_log(server, "wal_writer .* reason_code=signal_9")
    assert server.get_status()["kill_count"] == 0


def test_worker_that_is_stopped_while_it_awaits_a_read_is_replaced(file_system, create_fuse_server):
    server = create_fuse_server(workers=1).start()
    write_pages(server.connect(), [0])
    server.kill_and_discard_pool()
    server.start()
    [pid] = server.get_pids("worker")
    client = server.connect()
    delay = file_system.add_rule("read", "*/wal", "delay", 120_000, count=None)
    client.connection.send_command("GET", "main:0")
    delay.wait_until_fired()
    with stop_by_debugger(pid):
        delay.remove()
        wait_for_log(server, f"killed worker {pid}")
    assert len(client.connection.read_response()) == 8192


def test_processes_that_share_one_overloaded_cpu_are_not_killed(start_server):
    prefix = ("taskset", "-c", str(max(os.sched_getaffinity(0))))
    server = start_server(command_prefix=prefix, workers=8)
    with VerifiedLoad(server, page_count=1024) as load, contextlib.ExitStack() as stack:
        stack.enter_context(load.expect_outage(allows_disconnect=False))
        for _ in range(4):
            stack.enter_context(start_process(*prefix, "sh", "-c", "while :; do :; done"))
        stack.enter_context(Resizer(load))
        time.sleep(4)
    assert server.get_status()["kill_count"] == 0
