"""A request of a closed connection undoes no newer change, and one of a half-closed one runs."""

import contextlib
import fcntl
import os
import signal
import socket
import ssl
import termios
import time

import pytest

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
