"""A delayed request does not take effect after its connection or its volume's name has ended."""

import contextlib
import os
import select
import signal
import socket
import struct
import time

import psutil
import pytest

from fault.process_faults import restart_after_crash
from fault.raw_connection import RawConnection
from harness.failpoints import Action
from harness.pages import make_key, make_page, read_write_ids
from harness.wait import wait_until

OLD_PAGE, NEW_PAGE = make_page(0, 1), make_page(0, 2)


@pytest.fixture
def server(start_server):
    """Consecutive connections get different workers, and a stopped process is not killed."""
    return start_server(failpoints=True, stall_timeout="60s")


@contextlib.contextmanager
def delay_command(server, failpoint_name, connection, command):
    rule = server.failpoints.arm(failpoint_name, Action.STOP)
    connection.send_commands(command)
    pid = rule.wait_until_fired()
    wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED, "the stop")
    yield
    os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def open_connection_pair(server, transport="tcp"):
    with RawConnection(server, transport) as first:
        wait_until(lambda: b"\nworker_count:4\r" in first.execute_command("INFO"))
        with RawConnection(server, transport) as second:
            assert second.execute_command("PING") == "PONG"
            yield first, second


def has_reply(connection):
    return select.select([connection.socket], [], [], 0.3)[0] != []


@pytest.mark.parametrize("transport", ["unix", "tcp"])
@pytest.mark.parametrize(
    "command", [["SET", "main:0", OLD_PAGE], ["VOLUME.DELETE", "main"]], ids=["set", "delete"]
)
def test_request_of_a_closed_connection_is_dropped(server, transport, command):
    with open_connection_pair(server, transport) as (old, new):
        with delay_command(server, "worker.before_request", old, command):
            old.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            old.close()
            assert new.execute_command("SET", "main:0", NEW_PAGE) == "OK"
        wait_until(lambda: b"\nconnection_count:1\r" in new.execute_command("INFO"))
        # These are ordered behind any request that the closed connection has submitted.
        new.execute_pipeline(["VOLUME.CREATE", "other", 1], ["SET", "other:0", NEW_PAGE])
        assert new.execute_command("GET", "main:0") == NEW_PAGE


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_write_of_a_stalled_worker_does_not_replace_a_newer_one(server, transport):
    with open_connection_pair(server, transport) as (old, new):
        with delay_command(server, "write.before_submit", old, ["SET", "main:0", OLD_PAGE]):
            time.sleep(0.02)  # A shorter delay does not count as a stall.
            old.close()
            assert new.execute_command("SET", "main:0", NEW_PAGE) == "OK"
        wait_until(lambda: b"\nconnection_count:1\r" in new.execute_command("INFO"))
        assert new.execute_command("SET", "main:1", NEW_PAGE) == "OK"
        assert new.execute_command("GET", "main:0") == NEW_PAGE


@pytest.mark.parametrize("selector", ["ID", "NAME"])
@pytest.mark.parametrize(
    ("failpoint_name", "command"),
    [
        ("worker.before_request", ["SET", "main:0", OLD_PAGE]),
        ("write.before_submit", ["SET", "main:0", OLD_PAGE]),
        ("wal_writer.before_record", ["SET", "main:0", OLD_PAGE]),
        ("volume.before_commit", ["VOLUME.RESIZE", "main", "1MiB"]),
    ],
)
def test_client_kill_waits_for_the_requests_of_a_closed_connection(
    server, selector, failpoint_name, command
):
    with open_connection_pair(server) as (old, new):
        client_id, _ = old.execute_pipeline(["CLIENT", "ID"], ["CLIENT", "SETNAME", "writer"])
        with delay_command(server, failpoint_name, old, command):
            old.close()
            value = client_id if selector == "ID" else "writer"
            new.send_commands(["CLIENT", "KILL", selector, value], ["SET", "main:0", NEW_PAGE])
            assert not has_reply(new)
        assert [new.read_reply(), new.read_reply()] == [1, "OK"]
        assert new.execute_command("GET", "main:0") == NEW_PAGE


def test_client_kill_selects_no_later_connection(server):
    old_id = server.execute_command("CLIENT", "ID")
    for _ in range(2):
        clients = [server.connect(client_name="writer") for _ in range(8)]
        assert old_id not in [client.client_id() for client in clients]
        assert clients[0].client_kill_filter(_id=old_id) == 0
        assert clients[3].execute_command("CLIENT", "KILL", "NAME", "writer") == 3
        wait_until(lambda: server.get_status()["connection_count"] == 6)
        assert clients[7].client_getname() == "writer"
        server.restart()


@pytest.mark.parametrize(
    "command",
    [["VOLUME.DELETE", "main"], ["VOLUME.RESIZE", "main", 0], ["VOLUME.RENAME", "main", "other"]],
)
def test_volume_command_does_not_follow_a_renamed_volume(server, command):
    with open_connection_pair(server) as (renamer, other):
        other.execute_command("SET", "main:0", OLD_PAGE)
        rename = ["VOLUME.RENAME", "main", "final"]
        with delay_command(server, "volume.before_commit", renamer, rename):
            rule = server.failpoints.arm("worker.after_control_submit", Action.SLEEP)
            other.send_commands(command)
            rule.wait_until_fired()
        assert renamer.read_reply() == "OK"
        assert other.read_reply().startswith('ERR unknown volume "main"')
        assert other.execute_command("GET", "final:0") == OLD_PAGE


@pytest.mark.parametrize("failpoint_name", ["write.before_submit", "wal_writer.before_record"])
def test_rename_waits_for_a_write_to_the_old_name(server, failpoint_name):
    with open_connection_pair(server) as (writer, renamer):
        with delay_command(server, failpoint_name, writer, ["SET", "main:0", OLD_PAGE]):
            renamer.send_commands(["VOLUME.RENAME", "main", "final"], ["GET", "final:0"])
            assert not has_reply(renamer)
        assert [renamer.read_reply(), renamer.read_reply()] == ["OK", OLD_PAGE]
        assert writer.read_reply() == "OK"


def test_crash_keeps_a_prefix_of_pipelined_writes(server):
    commands = [
        ["MSET", *(value for number in numbers for value in (make_key(number), make_page(number)))]
        for first in range(0, 1803, 601)
        for numbers in (range(first, first + 600), [first + 600])
    ]
    rule = server.failpoints.arm("wal_writer.during_publish", Action.KILL_INSTANCE, skip_count=700)
    with RawConnection(server) as connection:
        with contextlib.suppress(ConnectionError):
            connection.send_commands(*commands)
        restart_after_crash(server, rule)
    write_ids = read_write_ids(server.connect(), range(1803))
    assert write_ids == sorted(write_ids, reverse=True)
    assert sum(write_ids) in (1201, 1202)
