"""A request of a closed connection undoes no newer change, and one of a half-closed one runs."""

import contextlib
import errno
import fcntl
import os
import signal
import socket
import ssl
import termios
import time
from pathlib import Path

import psutil
import pytest
import redis

from e2e.test_tls import options  # noqa: F401
from fault.raw_connection import RawConnection
from harness.failpoints import Action
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import ZERO_PAGE, make_page, read_write_ids, write_pages
from harness.processes import pause_processes
from harness.restarts import restart_in_place
from harness.wait import wait_until

PAGE = make_page(0, 1)
WRITE = ("SET", "main:0", PAGE)
TRANSACTION = [("MULTI",), WRITE, ("EXEC",)]
TCP_REPAIR = 19


@pytest.fixture(params=["tcp", "tls"])
def transport(request):
    return request.param


@pytest.fixture
def server(start_server, options):  # noqa: F811
    return start_server(
        password="full-secret", failpoints=True, workers=1, stall_timeout="1h", **options
    )


@contextlib.contextmanager
def open_connection(server, transport):
    """At the end, waits until the server has closed the connection too."""
    with RawConnection(server, transport) as connection:
        _, client_id = connection.execute_pipeline(("AUTH", "full-secret"), ("CLIENT", "ID"))
        yield connection
    wait_until(lambda: not server.execute_command("CLIENT", "LIST", "ID", client_id))


def send_with_half_close(server, connection, transport, commands):
    with pause_processes(server.get_pids("worker")):
        connection.send_commands(*commands)
        connection.shut_down_output()
        wait_for_forwarded_close(server, transport)


def count_unacknowledged_bytes(connection):
    return int.from_bytes(fcntl.ioctl(connection.socket, termios.TIOCOUTQ, bytes(4)), "little")


def close_without_fin(connection):
    """The server learns of this close only by the reset that answers its next segment."""
    wait_until(lambda: count_unacknowledged_bytes(connection) == 0)
    try:
        connection.socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    except PermissionError:
        pytest.skip("TCP_REPAIR needs CAP_NET_ADMIN")
    connection.close()


def wait_for_forwarded_close(server, transport):
    """The tls_proxy handles its events in order."""
    RawConnection(server, transport).close()


def test_request_that_arrives_with_its_close_undoes_nothing(server, client, transport):
    for commands in [WRITE], TRANSACTION, [("VOLUME.RESIZE", "main", 0)]:
        with open_connection(server, transport) as connection:
            if commands[0][0] == "VOLUME.RESIZE":
                client.execute_command(*commands[0])
                client.execute_command("VOLUME.RESIZE", "main", "1MiB")
            write_pages(client, [0], 2)
            if commands == TRANSACTION and transport == "tcp":
                restart_in_place(server)
            with pause_processes(server.get_pids("worker")):
                connection.send_commands(*commands)
                connection.close()
                wait_for_forwarded_close(server, transport)
        assert read_write_ids(client, [0]) == [2]


def test_first_copy_of_a_retried_write_is_dropped_if_its_close_is_lost(server, client, transport):
    with open_connection(server, transport) as connection:
        client.execute_command(*WRITE)
        write_pages(client, [0], 2)
        with pause_processes(server.get_pids("worker")):
            connection.send_commands(WRITE)
            close_without_fin(connection)
    assert read_write_ids(client, [0]) == [2]


def test_first_copy_is_dropped_before_the_write_after_its_retry_is_visible(server, client):
    with open_connection(server, "tcp") as connection:
        version = client.execute_command("PAGE.SET", "main:0", PAGE)
        time.sleep(0.25)
        with pause_processes(server.get_pids("worker")):
            connection.send_commands(WRITE)
            close_without_fin(connection)
    assert client.execute_command("PAGE.GET", "main:0") == [PAGE, version]


def test_first_copy_of_a_retried_write_is_refused_after_a_half_close(server, client, transport):
    """A proxy can forward a close as a half-close."""
    with open_connection(server, transport) as connection:
        client.execute_command(*WRITE)
        write_pages(client, range(300), 2)
        send_with_half_close(server, connection, transport, [WRITE])
        assert connection.read_reply().startswith("CONFLICT")
    assert read_write_ids(client, [0]) == [2]


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="a proxy that withholds the close looks current"
)
def test_first_copy_of_a_retried_write_is_dropped_behind_an_open_proxy(server, client, transport):
    with open_connection(server, transport) as connection:
        client.execute_command(*WRITE)
        write_pages(client, [0], 2)
        connection.execute_command(*WRITE)
    with mark_bug_assertion():
        assert read_write_ids(client, [0]) == [2]


@pytest.mark.xfail(
    raises=BugAssertionError,
    strict=True,
    reason="without a retry, a late write through a proxy looks current",
)
@pytest.mark.parametrize("is_half_closed", [False, True])
def test_late_write_without_a_retry_is_dropped_behind_a_proxy(server, client, is_half_closed):
    with open_connection(server, "tcp") as connection:
        write_pages(client, [0], 2)
        if is_half_closed:
            send_with_half_close(server, connection, "tcp", [WRITE])
        else:
            connection.send_commands(WRITE)
        connection.read_reply()
    with mark_bug_assertion():
        assert read_write_ids(client, [0]) == [2]


def test_write_before_a_half_close_replaces_an_earlier_write(server, client, transport):
    for commands, expected_replies in [
        ([WRITE], ["OK"]),
        ([("PING",), WRITE, WRITE], ["PONG", "OK", "OK"]),
        (TRANSACTION, ["OK", "QUEUED", ["OK"]]),
        ([("PAGE.SET", "main:0", PAGE)], None),
    ]:
        with open_connection(server, transport) as connection:
            write_pages(client, [0], 2)
            send_with_half_close(server, connection, transport, commands)
            replies = [connection.read_reply() for _ in commands]
        page, version = client.execute_command("PAGE.GET", "main:0")
        assert (page, replies) == (PAGE, expected_replies or [version])


def test_reply_after_a_half_close_survives_its_worker(server, client, transport):
    with open_connection(server, transport) as connection:
        write_pages(client, [0], 2)
        rule = server.failpoints.arm("worker.after_write_result", Action.STOP)
        send_with_half_close(server, connection, transport, [WRITE, ("PING",)])
        os.kill(rule.wait_until_fired(), signal.SIGKILL)
        assert [connection.read_reply(), connection.read_reply()] == ["OK", "PONG"]


def test_client_may_pause_within_the_replies_after_a_half_close(server, transport):
    with contextlib.ExitStack() as stack:
        # Some of these replies end within the buffers between the worker and the tls_proxy.
        page_counts = range(16, 640, 16) if transport == "tls" else [16]
        connections = [stack.enter_context(open_connection(server, transport)) for _ in page_counts]
        for connection, page_count in zip(connections, page_counts, strict=True):
            connection.send_commands(("PAGE.SCAN", "main", 0, page_count))
            connection.shut_down_output()
        time.sleep(5.5 if transport == "tls" else 0)
        for connection, page_count in zip(connections, page_counts, strict=True):
            assert connection.read_reply() == [ZERO_PAGE] * page_count


def test_client_that_closes_within_a_reply_loses_its_connection(server, transport):
    with (
        open_connection(server, transport) as connection,
        pause_processes(server.get_pids("worker")),
    ):
        connection.send_commands(("PAGE.SCAN", "main", 0, 1024))
        connection.socket.setblocking(False)
        if transport == "tls":
            with pytest.raises(ssl.SSLWantReadError):
                connection.socket.unwrap()  # Sends close_notify.
        connection.close()


def test_shutdown_of_a_socket_that_stays_open_counts_as_a_close(server, client):
    """That is how redis-py disconnects while a forked child has the descriptor."""
    with RawConnection(server) as connection:
        _, client_id = connection.execute_pipeline(("AUTH", "full-secret"), ("CLIENT", "ID"))
        write_pages(client, [0], 2)
        with pause_processes(server.get_pids("worker")):
            connection.send_commands(WRITE)
            connection.socket.shutdown(socket.SHUT_RDWR)
        wait_until(lambda: not client.client_list(client_id=[str(client_id)]))
    assert read_write_ids(client, [0]) == [2]


def test_half_closed_first_copy_is_refused_after_a_restart(server, client):
    with open_connection(server, "tcp") as connection:
        client.execute_command(*WRITE)
        write_pages(client, [0], 2)
        restart_in_place(server)
        send_with_half_close(server, connection, "tcp", [WRITE])
        assert connection.read_reply().startswith("CONFLICT")


def test_probe_does_not_block_a_client_that_reads_after_its_last_request(server, client):
    with open_connection(server, "tls") as connection:
        client.execute_command(*WRITE)
        write_pages(client, [0], 2)
        connection.socket.settimeout(20)
        commands = [("GET", "main:1")] * 64 + [WRITE] + [("SET", "main:2", PAGE)] * 2000
        assert connection.execute_pipeline(*commands)[64:] == ["OK"] * 2001


def test_transaction_that_restores_a_page_gets_its_conflict(server, client):
    commands = [("MULTI",), WRITE, ("PAGE.SET", "main:1", PAGE, "IFVERSION", 1), ("EXEC",)]
    for is_half_closed in False, True:
        with open_connection(server, "tls") as connection:
            if not is_half_closed:
                client.execute_command(*WRITE)
            write_pages(client, [0, 1], 2)
            if is_half_closed:
                send_with_half_close(server, connection, "tls", commands)
            else:
                connection.send_commands(*commands)
            assert [connection.read_reply() for _ in commands][-1].startswith("CONFLICT")


@contextlib.contextmanager
def overtake_pipeline(server, connection, transport):
    """Submits a pipeline that writes page 0 after 8 other writes. The block ends the connection's
    output. The wal_writer then orders another connection's later write of page 0 first."""

    def submit_writes(connection, commands):
        rule = server.failpoints.arm("worker.after_write_submit", Action.SLEEP, len(commands))
        connection.send_commands(*commands)
        rule.wait_until_fired()

    commands = [("SET", "main:1", make_page(1, index)) for index in range(1, 11)]
    commands[8] = WRITE
    with open_connection(server, "tcp") as other:
        with pause_processes(server.get_pids("wal_writer")):
            submit_writes(connection, commands)
            yield
            wait_for_forwarded_close(server, transport)
            assert other.execute_command("PING") == "PONG"
            submit_writes(other, [("SET", "main:0", make_page(0, 2))])
        assert other.read_reply() == "OK"


@pytest.mark.parametrize("transport", ["tcp", "tls", "unix"])
def test_begun_write_of_a_closed_connection_replaces_no_newer_one(server, client, transport):
    with (
        open_connection(server, transport) as connection,
        overtake_pipeline(server, connection, transport),
    ):
        connection.close()
    write_pages(client, [2], 1)
    assert read_write_ids(client, [0, 1]) == [2, 8]


def test_overtaken_pipeline_runs_in_order_after_a_half_close(server, client, transport):
    with open_connection(server, transport) as connection:
        with overtake_pipeline(server, connection, transport):
            connection.shut_down_output()
        assert [connection.read_reply() for _ in range(10)] == ["OK"] * 10
    assert read_write_ids(client, [0, 1]) == [1, 10]


def test_volume_command_before_a_half_close_gets_its_reply(server, client):
    for index, (command, expected_reply) in enumerate(
        [
            (("VOLUME.RENAME", "main", "other0"), "ERR volume 'other0' already exists"),
            (("VOLUME.RESIZE", "main", "64TiB"), "ERR volume 'main' cannot have page_count"),
            (("VOLUME.RENAME", "main", "new"), "OK"),
        ]
    ):
        with open_connection(server, "tls") as connection:
            client.execute_command("VOLUME.CREATE", f"other{index}", "1MiB")
            send_with_half_close(server, connection, "tls", [command])
            assert connection.read_reply().startswith(expected_reply)


@pytest.mark.parametrize(
    "scenario",
    [
        "failed_log",
        "pipeline",
        pytest.param(
            "failing_log",
            marks=pytest.mark.xfail(
                raises=BugAssertionError, strict=True, reason="the probe rules out an error reply"
            ),
        ),
    ],
)
def test_write_before_a_half_close_gets_its_error(start_server, options, file_system, scenario):  # noqa: F811
    data_directory = file_system.mount_directory / "data"
    server = start_server(
        password="full-secret", workers=1, stall_timeout="1h", data_dir=data_directory, **options
    )
    client = server.connect()
    with open_connection(server, "tls") as connection:
        end_lsn = client.execute_command("PAGE.SET", "main:0", make_page(0, 2)) + len(PAGE) // 4096
        wait_until(
            lambda: server.get_status()["durable_lsn"] > end_lsn, "the idle log's last batch"
        )
        file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
        if scenario == "failed_log":
            with pytest.raises(redis.ResponseError):
                write_pages(client, [1], 2)
        commands = [("PING",), WRITE] if scenario == "pipeline" else [WRITE]
        send_with_half_close(server, connection, "tls", commands)
        with mark_bug_assertion(ConnectionError):
            assert [connection.read_reply() for _ in commands][-1].startswith(("IOERR", "UNKNOWN"))
    server.kill()


def test_handover_makes_release_0_4_0_close_a_connection_with_a_probe(server, client):
    """That release ignores `sent_reply_type`, and would send the byte again."""
    with open_connection(server, "tls") as connection, RawConnection(server, "unix") as control:
        write_pages(client, [0], 2)
        with contextlib.ExitStack() as stack:
            proxy_pids = server.get_pids("tls_proxy")
            worker = psutil.Process(*server.get_pids("worker"))
            # It must have passed worker.after_send for that reply.
            wait_until(lambda: worker.status() == psutil.STATUS_SLEEPING)
            with pause_processes([worker.pid]):
                connection.send_commands(WRITE)
                connection.shut_down_output()
                wait_for_forwarded_close(server, "tls")
                stack.enter_context(pause_processes(proxy_pids))
                probe = server.failpoints.arm("worker.after_send", Action.SLEEP)
            probe.wait_until_fired()
            rule = server.failpoints.arm("restart.before_exec", Action.STOP)
            control.send_commands(("POOL.RESTART",))
            pid = rule.wait_until_fired()
            wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED)
            paths = Path(f"/proc/{pid}/fd").iterdir()
            [record] = [path.read_bytes() for path in paths if "handover" in str(path.readlink())]
        os.kill(pid, signal.SIGCONT)
        assert b"sent_reply_type\x18+" in record  # CBOR, in which 0xf5 is true.
        assert b"is_closing\xf5" in record
        assert connection.read_reply() == "OK"
