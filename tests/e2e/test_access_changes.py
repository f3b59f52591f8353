"""Access that the options do not grant, or no longer grant after a restart."""

import contextlib
import json
import os
import socket
import stat

import pytest
import redis

from e2e.test_directory_copies import directory  # noqa: F401
from e2e.test_file_changes import fetch_health
from e2e.test_local_access import GROUP_ID, PRIMARY_MEMBER, send_ping
from e2e.test_restart import config_path, configured_server, write_config  # noqa: F401
from harness.restarts import restart_in_place
from harness.server import ServerExitedError
from harness.wait import wait_until

# ruff: noqa: F811


def connect_as_member(socket_path):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(30)
    os.setegid(GROUP_ID)
    os.seteuid(PRIMARY_MEMBER)
    try:
        connection.connect(str(socket_path))
    finally:
        os.seteuid(0)
        os.setegid(0)
    return connection


def is_served(connection):
    with contextlib.suppress(ConnectionError):
        return send_ping(connection) == "+PONG\r\n"
    return False


@pytest.mark.parametrize("new_line", ["", f"socket_group = {GROUP_ID + 1}"], ids=["none", "other"])
def test_restart_revokes_the_socket_group(start_server, directory, config_path, new_line):
    config_path.write_text(f"socket_group = {GROUP_ID}")
    server = start_server(config=config_path, socket_path=directory / "group.sock")
    with connect_as_member(server.socket_path) as used:
        assert is_served(used)
        restart_in_place(server)
        assert is_served(used)
        with connect_as_member(server.socket_path) as silent:
            config_path.write_text(new_line)
            restart_in_place(server)
            with pytest.raises(PermissionError):
                connect_as_member(server.socket_path)
            assert [is_served(used), is_served(silent)] == [False, False]


def test_linked_socket_refuses_only_a_change_of_its_group(start_server, directory, config_path):
    config_path.write_text(f"socket_group = {GROUP_ID}")
    server = start_server(config=config_path, socket_path=directory / "group.sock")
    os.link(server.socket_path, directory / "link.sock")
    restart_in_place(server)
    config_path.write_text("")
    assert "it is a link or has one" in server.run_cli("restart", expected_exit_code=3).stderr


def test_restart_revokes_the_connections_of_a_changed_password(start_server, tmp_path):
    for name in ("full", "control"):
        (tmp_path / name).write_text(name)
    server = start_server(
        password="full", password_file=tmp_path / "full", control_password_file=tmp_path / "control"
    )
    caller, other, controller = (
        server.connect(password=name) for name in ("full", "full", "control")
    )
    (tmp_path / "full").write_text("changed")
    assert json.loads(caller.execute_command("POOL.RESTART"))["outcome"] == "restarted"
    for client in (caller, other):
        with pytest.raises(redis.ConnectionError):
            client.get("main:0")
    assert controller.ping()


@pytest.mark.parametrize(
    ("new_passwords", "expected_names"),
    [
        (["full", "control"], ["full", "control"]),
        (["changed", "control"], ["control"]),
        (["full", "changed"], ["full"]),
        (["control", "full"], []),
    ],
)
def test_restart_revokes_only_the_connections_of_a_changed_password(
    create_server, tmp_path, new_passwords, expected_names
):
    names = ["full", "control"]
    for name in names:
        (tmp_path / name).write_text(name)
    server = create_server(
        password="full", password_file=tmp_path / "full", control_password_file=tmp_path / "control"
    )
    server.start()
    clients = {name: server.connect(password=name) for name in names}
    for name, password in zip(names, new_passwords, strict=True):
        (tmp_path / name).write_text(password)
    redis.Redis(unix_socket_path=str(server.socket_path)).execute_command("POOL.RESTART")
    served_names = []
    for name, client in clients.items():
        with contextlib.suppress(redis.ConnectionError):
            client.ping()
            served_names.append(name)
    assert served_names == expected_names


def test_first_password_applies_to_open_connections(configured_server, write_config, tmp_path):
    client = configured_server.connect()
    assert client.ping()
    (tmp_path / "password").write_text("secret")
    write_config(password_file=tmp_path / "password")
    configured_server.run_cli("restart")
    with pytest.raises(redis.ConnectionError):
        client.get("main:0")


def test_member_beyond_loopback_needs_tls_or_an_explicit_option(create_server):
    # In its own network namespace, the server can reach no address.
    server = create_server(
        group="orders",
        etcd="http://127.0.0.1:1",
        advertise="192.0.2.1:7480",
        listen="none",
        command_prefix=("unshare", "--net"),
    )
    server.launch()
    with pytest.raises(ServerExitedError, match="(?s)exit code 2.*--allow-plaintext-peers"):
        server.wait_until_ready(timeout_s=20)
    server.options["allow_plaintext_peers"] = True
    server.launch()
    wait_until(lambda: "ready on" in server.read_log(), "the start")


def test_start_closes_an_existing_data_directory_to_other_users(create_server):
    server = create_server()
    server.data_directory.mkdir()
    for _ in range(2):
        server.data_directory.chmod(0o755)
        server.start().stop()
        assert stat.S_IMODE(server.data_directory.stat().st_mode) == 0o700


def test_health_check_names_no_volume_or_path(start_server):
    server = start_server(metrics_listen="127.0.0.1:0", volume="payroll=1MiB")
    next(server.data_directory.glob("volumes/*.pages")).unlink()
    wait_until(lambda: fetch_health(server)[0] == 503, "a report")
    text = fetch_health(server)[1]
    assert "payroll" not in text and "/" not in text
    assert "payroll" in server.get_status()["file_error"]
