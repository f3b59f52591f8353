"""SIGTERM while deferred writes have returned, but are not durable."""

import signal
import subprocess

import pytest

from fault.test_deferred_commit import stall_log
from harness.group import Group
from harness.pages import write_pages
from harness.server import send_signal
from harness.server_log import wait_for_log
from library.binding import Handle

PAGE_NUMBERS = range(20)


def write_deferred_pages(server):
    with Handle(server.socket_path) as handle:
        handle.call_function("set_commit_mode", 1)
        for page_number in PAGE_NUMBERS:
            handle.write_pages([page_number], 1)


@pytest.mark.parametrize("writer_signal", [signal.SIGCONT, signal.SIGKILL, signal.SIGSTOP])
def test_stop_waits_for_deferred_writes(file_system, start_server, writer_signal):
    server = start_server(wal_dir=file_system.mount_directory / "log")
    [writer_pid] = server.get_pids("wal_writer")
    rule = stall_log(file_system)
    write_deferred_pages(server)
    server.process.terminate()
    wait_for_log(server, "stopping")
    send_signal(writer_pid, writer_signal)
    with pytest.raises(subprocess.TimeoutExpired):
        server.process.wait(2.5)
    rule.remove()
    assert server.process.wait(30) == 0
    with Handle(server.start().socket_path) as handle:
        assert handle.read_pages(PAGE_NUMBERS).has_sequence(1)


def test_stop_reports_deferred_writes_that_the_log_has_rejected(file_system, start_server):
    server = start_server(wal_dir=file_system.mount_directory / "log")
    file_system.add_rule("write", "*/wal", "fail_slowly", 1000, count=None)
    write_deferred_pages(server)
    server.process.terminate()
    assert server.process.wait(90) == 1
    assert "deferred writes may be lost" in server.read_log()


def test_standby_takes_over_while_a_stop_waits_for_deferred_writes(
    start_group, create_member, file_system
):
    healthy = start_group(copies=2)
    member = create_member(wal_dir=file_system.mount_directory / "log").start()
    group = Group([*healthy.members, member])
    group.wait_until_in_sync()
    member.run_cli("promote")
    group.wait_until_in_sync()
    rule = stall_log(file_system)
    try:
        write_deferred_pages(member)
        member.process.terminate()
        write_pages(healthy.wait_for_primary().connect(), [100])
    finally:
        rule.remove()
