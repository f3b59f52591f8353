"""Connections whose client, worker or supervisor is slow or late."""

import contextlib
import socket
import ssl
import time
from pathlib import Path

import pytest

from e2e.test_tls import options  # noqa: F401
from fault.raw_connection import RawConnection
from fault.recorded_connection import encode_command, read_reply
from harness.background import BackgroundLoop
from harness.cgroups import create_cgroup, freeze_stopped_process
from harness.failpoints import Action
from harness.group import get_replication
from harness.pages import MIB, ZERO_PAGE, make_page, read_write_ids, write_pages
from harness.processes import get_segment_memory_bytes, pause_processes
from harness.server import reserve_port
from harness.server_log import get_logged_port
from harness.wait import wait_until


def test_redis_py_parses_client_info(client):
    assert client.client_info()["id"] == client.client_id()


def test_discarded_reply_frees_its_memory(server):
    server.resize_pool("192MiB")  # The pool is then populated.
    with RawConnection(server) as connection:
        connection.execute_command("PING")
        initial_bytes = get_segment_memory_bytes(server.process.pid)
        connection.execute_pipeline(("MULTI",), ("ECHO", bytes(16 * MIB)), ("DISCARD",))
        wait_until(lambda: get_segment_memory_bytes(server.process.pid) < initial_bytes + 12 * MIB)


def test_tls_client_may_pause_within_a_reply(start_server, options):  # noqa: F811
    server = start_server(password="full-secret", **options)
    context = ssl.create_default_context(cafile=options["tls_certificate_file"])
    plain_socket = socket.create_connection(("127.0.0.1", get_logged_port(server, "TLS")))
    with context.wrap_socket(plain_socket, server_hostname="127.0.0.1") as connection:
        for command in [("AUTH", "full-secret"), ("PAGE.SCAN", "main", 0, 4096)]:
            connection.sendall(encode_command(command))
        time.sleep(6.5)
        stream = connection.makefile("rb")
        assert [read_reply(stream), read_reply(stream)] == ["OK", [ZERO_PAGE] * 4096]


def test_possibly_retransmitted_write_waits_for_its_close(server, client):
    """A close would arrive within 5 ms, which no test can time, so this checks only the wait."""
    with RawConnection(server) as connection:
        for _ in range(5):
            connection.execute_command("PING")
            write_pages(client, [0], 2)
            time.sleep(0.25)
            start_time = time.monotonic()
            assert connection.execute_command("SET", "main:0", make_page(0, 1)) == "OK"
            assert time.monotonic() - start_time >= 0.005


@pytest.mark.parametrize("transport", ["tcp", "unix"])
def test_half_closed_pipeline_replaces_the_writes_of_others(start_server, transport):
    server = start_server(workers=1, stall_timeout="1h")
    client = server.connect()
    with RawConnection(server, transport) as connection:
        write_pages(client, [0], 9)
        connection.execute_command("PING")
        write_pages(client, [1], 9)
        writes = [("SET", f"main:{number}", make_page(number, 1)) for number in (0, 0, 1)]
        with pause_processes(server.get_pids("worker")):
            connection.send_commands(writes[0], ("PING",), *writes)
            connection.socket.shutdown(socket.SHUT_WR)
        replies = [connection.read_reply() for _ in range(5)]
    assert replies == ["OK", "PONG", "OK", "OK", "OK"]
    assert read_write_ids(client, [0, 1]) == [1, 1]


def test_long_half_closed_pipeline_overwrites_its_own_pages(server, client):
    page_numbers = range(200)  # More writes than a channel keeps results of.
    with RawConnection(server) as connection:
        connection.send_commands(
            *[
                ("SET", f"main:{number}", make_page(number, write_id))
                for write_id in (1, 2)
                for number in page_numbers
            ]
        )
        connection.socket.shutdown(socket.SHUT_WR)
        assert {connection.read_reply() for _ in range(400)} == {"OK"}
    assert set(read_write_ids(client, page_numbers)) == {2}


def test_connection_leaves_a_worker_that_is_frozen_in_a_send(start_server):
    sendmmsg_number = "307"
    server = start_server(workers=1, stall_timeout="2s")
    [pid] = server.get_pids("worker")
    client = server.connect()
    reader = BackgroundLoop(lambda: client.get("main:0"), 0)
    with create_cgroup("freezer") as cgroup:
        state_path = cgroup.directory / "freezer.state"
        (cgroup.directory / "cgroup.procs").write_text(str(pid))

        def try_freeze_in_send():
            state_path.write_text("THAWED")
            time.sleep(0.001)
            state_path.write_text("FROZEN")
            wait_until(lambda: state_path.read_text() == "FROZEN\n", interval_s=0)
            return Path(f"/proc/{pid}/syscall").read_text().split()[0] == sendmmsg_number

        try:
            with reader:
                wait_until(try_freeze_in_send, "a freeze in sendmmsg", timeout_s=120, interval_s=0)
                reader.wait_for_steps(2, timeout_s=6)
        finally:
            state_path.write_text("THAWED")
            server.kill()


def test_connection_leaves_a_worker_that_is_frozen_without_a_transfer(start_server):
    server = start_server(workers=1, stall_timeout="2s", failpoints=True)
    with RawConnection(server) as connection:
        connection.execute_command("PING")
        rule = server.failpoints.arm("worker.before_transfer", Action.STOP)
        connection.send_commands(("PING",))
        with freeze_stopped_process(rule.wait_until_fired()):
            connection.socket.settimeout(10)
            assert connection.read_reply() == "PONG"


def test_member_joins_while_clients_use_all_descriptors(create_member):
    primary = create_member(init=True, min_copies=1, command_prefix=("prlimit", "--nofile=256"))
    standby = create_member(init=False, min_copies=1)
    primary.start()
    with contextlib.ExitStack() as stack:
        reply = "PONG"
        while reply == "PONG":
            reply = stack.enter_context(RawConnection(primary)).execute_command("PING")
        assert reply.startswith("ERR max number of clients reached")
        standby.start()
        wait_until(lambda: get_replication(standby)["role"] == "standby")


def test_member_joins_while_clients_use_all_tls_connections(create_member, options):  # noqa: F811
    context = ssl.create_default_context(cafile=options["tls_certificate_file"])
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port()).getsockname()[1] for _ in range(2)]
        options |= {"peer_ca_file": options["tls_certificate_file"], "password": "full-secret"}
        primary, standby = (
            create_member(
                init=port == ports[0], min_copies=1, **options | {"tls_listen": f"127.0.0.1:{port}"}
            )
            for port in ports
        )
        primary.start()
        for _ in range(256):
            plain_socket = socket.create_connection(("127.0.0.1", ports[0]))
            connection = context.wrap_socket(plain_socket, server_hostname="127.0.0.1")
            stack.enter_context(connection).sendall(encode_command(("AUTH", "full-secret")))
        standby.start()
        wait_until(lambda: get_replication(standby)["role"] == "standby")
        with socket.create_connection(("127.0.0.1", ports[0])) as excess, pytest.raises(OSError):
            context.wrap_socket(excess, server_hostname="127.0.0.1")
