"""The TLS listener of `pagepool serve`."""

import os
import signal
import socket

import pytest
import redis

from e2e.test_fleet_tls import create_certificate
from fault.raw_connection import RawConnection
from harness.binaries import run_cli
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_page
from harness.processes import pause_processes
from harness.restarts import restart_in_place
from harness.server import ServerExitedError
from harness.server_log import get_logged_port, wait_for_log
from harness.wait import wait_until


@pytest.fixture
def options(tmp_path):
    (tmp_path / "full").write_text("full-secret")
    (tmp_path / "control").write_text("control-secret")
    return {
        "tls_listen": "127.0.0.1:0",
        "tls_certificate_file": create_certificate(tmp_path / "server.pem", "IP:127.0.0.1"),
        "tls_key_file": tmp_path / "server.key",
        "password_file": tmp_path / "full",
        "control_password_file": tmp_path / "control",
    }


@pytest.fixture
def server(start_server, options):
    return start_server(password="full-secret", **options)


def connect_with_tls(server, password):
    ca_path = server.options["tls_certificate_file"]
    port = get_logged_port(server, "TLS")
    return redis.Redis("127.0.0.1", port, password=password, ssl=True, ssl_ca_certs=ca_path)


def test_fleet_resizes_with_the_control_password(server, tmp_path):
    (tmp_path / "hosts").write_text(f"127.0.0.1:{get_logged_port(server, 'TLS')}")
    command = ["fleet", "resize", "192M", "--hosts", tmp_path / "hosts"]
    command += ["--tls-ca-file", tmp_path / "server.pem"]
    run_cli(*command, expected_exit_code=1)
    assert server.get_status()["generation"] == 1
    run_cli(*command, "--password-file", tmp_path / "control")
    assert server.get_status()["generation"] == 2
    with pytest.raises(redis.exceptions.NoPermissionError):
        connect_with_tls(server, "control-secret").get("main:1")


def test_connection_carries_a_long_pipeline_and_outlives_its_worker(server):
    client = connect_with_tls(server, "full-secret")
    assert client.ping()
    for pid in server.get_pids("worker"):
        os.kill(pid, signal.SIGKILL)
    pipeline = client.pipeline(transaction=False)
    for number in range(2000):
        pipeline.set(f"main:{number}", make_page(number)).get(f"main:{number}")
    assert pipeline.execute()[1::2] == [make_page(number) for number in range(2000)]
    client.connection_pool.disconnect()
    wait_until(lambda: server.get_status()["connection_count"] == 1)


def test_replacement_proxy_uses_a_renewed_certificate(server, tmp_path):
    assert connect_with_tls(server, "full-secret").ping()
    create_certificate(tmp_path / "server.pem", "IP:127.0.0.1")
    with pytest.raises(redis.ConnectionError, match="certificate verify failed"):
        connect_with_tls(server, "full-secret").ping()
    os.kill(server.get_pids("tls_proxy")[0], signal.SIGTERM)
    wait_for_log(server, r"tls_proxy \d+ ended")
    assert connect_with_tls(server, "full-secret").ping()


def test_peers_without_a_handshake_are_disconnected_and_block_nobody(server):
    address = ("127.0.0.1", get_logged_port(server, "TLS"))
    silent_connections = [socket.create_connection(address) for _ in range(300)]
    with pytest.raises(redis.RedisError):
        redis.Redis(*address).ping()
    assert connect_with_tls(server, "control-secret").ping()
    assert all(connection.recv(1) == b"" for connection in silent_connections)


def test_unusable_key_or_missing_password_prevents_the_start(create_server, tmp_path, options):
    create_certificate(tmp_path / "other.pem", "IP:127.0.0.1")
    for changes, expected_error in [
        ({"tls_key_file": tmp_path / "other.key"}, "must be the PEM key of"),
        ({"tls_certificate_file": tmp_path / "absent"}, "No such file"),
        ({"password_file": None, "control_password_file": None}, "requires --password-file"),
        ({"password_file": tmp_path / "control"}, "the same password"),
    ]:
        with pytest.raises(ServerExitedError, match=f"exit code 2: .*{expected_error}"):
            create_server(**options | changes).start()


def test_connection_outlives_a_stop_of_the_proxy(server):
    with RawConnection(server, "tls") as connection:
        assert connection.execute_command("AUTH", "full-secret") == "OK"
        os.kill(server.get_pids("tls_proxy")[0], signal.SIGSTOP)
        assert connection.execute_command("PING") == "PONG"


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="the TLS state dies with its proxy"
)
def test_connection_outlives_the_proxy(server):
    with RawConnection(server, "tls") as connection:
        assert connection.execute_command("AUTH", "full-secret") == "OK"
        os.kill(server.get_pids("tls_proxy")[0], signal.SIGKILL)
        with mark_bug_assertion(OSError):
            assert connection.execute_command("PING") == "PONG"


def test_connection_outlives_a_stop_of_the_proxy_from_before_a_restart(server):
    with RawConnection(server, "tls") as connection:
        assert connection.execute_command("AUTH", "full-secret") == "OK"
        [pid] = server.get_pids("tls_proxy")
        restart_in_place(server)
        connection.socket.settimeout(2)
        with pause_processes([pid]):
            assert connection.execute_command("PING") == "PONG"
            wait_for_log(server, f"resumed tls_proxy {pid} ")
