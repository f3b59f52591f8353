"""Which local users can use the TCP listener. Changing the user requires root."""

import contextlib
import os
import resource
import shutil
import socket
import struct
import tempfile
from pathlib import Path

import psutil
import pytest
import redis

from harness.binaries import run_cli
from harness.processes import pause_supervisor
from harness.server import ServerExitedError
from harness.server_log import wait_for_log
from harness.wait import wait_until

GROUP_ID = 61000
SERVER_USER, PRIMARY_MEMBER, LISTED_MEMBER, OTHER_USER, UNKNOWN_USER = range(61001, 61006)
PASSWD_TEXT = f"""primary:x:{PRIMARY_MEMBER}:{GROUP_ID}::/:/bin/false
listed:x:{LISTED_MEMBER}:{LISTED_MEMBER}::/:/bin/false
other:x:{OTHER_USER}:{OTHER_USER}::/:/bin/false
"""


def create_socket_as(user_id, family=socket.AF_INET):
    """A socket belongs to the effective user that created it."""
    os.seteuid(user_id)
    try:
        return socket.socket(family)
    finally:
        os.seteuid(0)


def connect_as(user_id, port, host="127.0.0.1"):
    connection = create_socket_as(user_id, socket.AF_INET6 if ":" in host else socket.AF_INET)
    connection.settimeout(30)
    connection.connect((host, port))
    return connection


def send_ping(connection):
    connection.sendall(b"PING\r\n")
    return connection.recv(1024).decode()


def ping_as(*arguments):
    with connect_as(*arguments) as connection:
        return send_ping(connection)


@pytest.fixture
def start_group_server(start_server, tmp_path_factory, tmp_path):
    """The server sees the files passwd and group of tmp_path as its user database."""
    script = 'for name in passwd group; do mount --bind "$0/$name" /etc/$name; done; exec "$@"'
    (tmp_path / "group").write_text(f"clients:x:{GROUP_ID}:listed\n")
    return lambda: start_server(
        command_prefix=["unshare", "--mount", "sh", "-ec", script, tmp_path],
        socket_path=tmp_path_factory.mktemp("run") / "group.sock",
        socket_group="clients",
    )


@pytest.mark.parametrize(
    ("listen_host", "client_host"),
    [
        ("127.0.0.1", "127.0.0.1"),
        ("127.0.0.2", "127.0.0.2"),
        ("127.0.0.1", "::ffff:127.0.0.1"),
        ("[::1]", "::1"),
    ],
)
def test_only_the_server_user_and_root_are_served(create_server, listen_host, client_host):
    with tempfile.TemporaryDirectory() as directory:
        os.chown(directory, SERVER_USER, SERVER_USER)
        server = create_server(data_dir=Path(directory, "data"), listen=f"{listen_host}:0")
        server.binary = shutil.copy(server.binary, directory)
        server.launch(user=SERVER_USER, group=SERVER_USER, extra_groups=[])
        port = int(wait_for_log(server, r"ready on \S+:(\d+) and")[1])
        assert ping_as(SERVER_USER, port, client_host) == "+PONG\r\n"
        assert ping_as(0, port, client_host) == "+PONG\r\n"
        for _ in range(3):
            assert ping_as(OTHER_USER, port, client_host).startswith(f"-DENIED uid {OTHER_USER} ")
        server.stop()
    assert server.read_log().count(f"denied a connection: uid {OTHER_USER}") == 1


def test_socket_group_follows_the_user_database(start_group_server, tmp_path):
    (tmp_path / "passwd").write_text(PASSWD_TEXT)
    port = start_group_server().port
    for user_id in [PRIMARY_MEMBER, LISTED_MEMBER]:
        assert ping_as(user_id, port) == "+PONG\r\n"
    for user_id in [OTHER_USER, UNKNOWN_USER]:
        assert ping_as(user_id, port).startswith(f"-DENIED uid {user_id} ")
    (tmp_path / "group").write_text(f"clients:x:{GROUP_ID}:other\n")
    wait_until(lambda: ping_as(OTHER_USER, port) == "+PONG\r\n", interval_s=0.1)
    assert ping_as(LISTED_MEMBER, port).startswith("-DENIED")


def test_1500_connections_of_a_group_member_are_served(start_group_server, tmp_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    (tmp_path / "passwd").write_text(PASSWD_TEXT)
    server = start_group_server()
    with contextlib.ExitStack() as stack:
        with pause_supervisor(server):
            connections = [
                stack.enter_context(connect_as(LISTED_MEMBER, server.port)) for _ in range(1500)
            ]
        assert set(map(send_ping, connections)) == {"+PONG\r\n"}


def test_blocked_name_service_delays_only_the_user_in_question(start_group_server, tmp_path):
    os.mkfifo(tmp_path / "passwd")  # Opening it blocks.
    server = start_group_server()
    child_count = len(server.list_process_tree())
    with connect_as(LISTED_MEMBER, server.port) as connection:
        assert server.resize_pool("192MiB")["outcome"] == "committed"
        assert "denied" not in server.read_log()
        assert b"the name service did not answer in 5 s" in connection.recv(1024)
    wait_until(lambda: len(server.list_process_tree()) == child_count)
    assert server.get_status()["kill_count"] == 0


@pytest.mark.parametrize("is_reset", [False, True])
def test_command_of_a_client_that_closed_before_the_check_is_not_run(server, is_reset):
    """The kernel attributes a closed socket to root, and a reset one to a listener on its port."""
    with socket.socket() as listener:
        with pause_supervisor(server):
            with create_socket_as(OTHER_USER) as connection:
                connection.bind(("127.0.0.1", 0))  # connect() could choose a shared port.
                connection.connect(("127.0.0.1", server.port))
                client_address = connection.getsockname()
                connection.sendall(b"VOLUME.DELETE main\r\n")
                linger = struct.pack("ii", is_reset, 0)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            if is_reset:
                listener.bind(client_address)
                listener.listen()
        server.execute_command("VOLUME.CREATE", "later", "1MiB")
    assert server.execute_command("GET", "main:0") == bytes(8192)


def test_client_that_shut_down_its_output_is_served(server):
    with pause_supervisor(server):
        connection = connect_as(0, server.port)
        connection.sendall(b"PING\r\n")
        connection.shutdown(socket.SHUT_WR)
    with connection:
        assert connection.recv(1024) == b"+PONG\r\n"


def test_password_admits_any_user_and_is_required_of_root(start_server, tmp_path):
    (tmp_path / "password").write_text("secret")
    server = start_server(password="secret", password_file=tmp_path / "password")
    assert ping_as(0, server.port).startswith("-NOAUTH")
    with connect_as(OTHER_USER, server.port) as connection:
        connection.sendall(b"AUTH secret\r\n")
        assert connection.recv(1024) == b"+OK\r\n"
        assert send_ping(connection) == "+PONG\r\n"


def test_server_whose_uid_stands_for_all_unmapped_users_does_not_start(create_server):
    with pytest.raises(ServerExitedError, match="every user outside this user namespace"):
        create_server(command_prefix=["unshare", "--user"]).start()


def test_cli_prints_why_its_user_is_denied(server):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        binary = shutil.copy(server.binary, directory)
        for arguments in [["status"], ["resize", "192MiB"]]:
            result = server.run_cli(
                *arguments, executable=binary, user=OTHER_USER, expected_exit_code=1
            )
            assert f"DENIED uid {OTHER_USER} " in result.stderr


def test_listen_none_opens_no_tcp_socket_and_overrides_the_config_file(create_server, tmp_path):
    (tmp_path / "config").write_text("listen = none\nmetrics-listen = 127.0.0.1:0\n")
    server = create_server(config=tmp_path / "config", listen=None, metrics_listen="none")
    server.launch()
    wait_for_log(server, f"ready on {server.socket_path}:")
    assert psutil.Process(server.process.pid).connections("inet") == []
    assert redis.Redis(unix_socket_path=str(server.socket_path)).ping()
    run_cli("resize", "192MiB", "--server", server.socket_path)
    server.stop()
