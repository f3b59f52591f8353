"""`pagepool restart` on an instance without faults."""

import http.client
import json
import shutil
import socket
import sys
from pathlib import Path

import pytest
import redis

from e2e.local_fleet import start_fleet
from e2e.test_fleet_tls import create_certificate
from e2e.test_tls import connect_with_tls, options  # noqa: F401
from fault.raw_connection import RawConnection
from fault.recorded_connection import encode_command
from harness.binaries import BUILD_DIRECTORY, query_json, run_cli
from harness.pages import MIB, ZERO_PAGE, make_page, read_write_ids, write_pages
from harness.restarts import check_for_leaks, install_binary, restart_in_place
from harness.server_log import get_logged_port
from harness.wait import wait_until


@pytest.fixture
def config_path(tmp_path):
    return tmp_path / "pagepool.conf"


@pytest.fixture
def write_config(config_path):
    values = {}

    def write(**changes):
        values.update(changes)
        config_path.write_text("".join(f"{key} = {value}\n" for key, value in values.items()))

    return write


@pytest.fixture
def configured_server(create_server, config_path, write_config):
    """A server that has all of its options in the config file."""
    server = create_server()
    write_config(**server.options)
    server.options = {"config": config_path}
    install_binary(server, server.binary)
    return server.start()


def test_command_replaces_every_process_and_leaks_nothing(server):
    client = server.connect()
    write_pages(client, range(256))
    generation = server.resize_pool("192MiB")["generation"]
    client.execute_command("POOL.WORKERS", 2)
    with check_for_leaks(server):
        for _ in range(5):
            old_pids = server.get_pids()
            outcome = query_json("restart", "--server", server.address)
            assert outcome["outcome"] == "restarted"
            assert 0 <= outcome["pause_ms"] <= outcome["duration_ms"]
            assert set(server.get_pids()) & set(old_pids) == {server.process.pid}
            assert read_write_ids(client, range(256)) == [1] * 256
    status = server.get_status()
    assert (status["generation"], status["pool_bytes"]) == (generation, 192 * MIB)
    assert (status["worker_count"], status["kill_count"]) == (2, 0)
    assert "WARNING" not in server.read_log()


@pytest.mark.parametrize("transport", ["tcp", "unix"])
def test_connections_keep_their_state_and_bytes(start_server, tmp_path, transport):
    (tmp_path / "password").write_text("secret")
    server = start_server(password="secret", password_file=tmp_path / "password")
    write_pages(server.connect(), range(4096))
    named, queuing, partial, scanning, replying = connections = [
        RawConnection(server, transport) for _ in range(5)
    ]
    for connection in connections:
        connection.execute_command("AUTH", "secret")
    silent = RawConnection(server, transport)
    client_id = named.execute_command("HELLO", 3, "SETNAME", b"na\xffme")[b"id"]
    queuing.execute_pipeline(("MULTI",), ("GET", "main:1"), ("SET", "main:5000", make_page(5000)))
    request = encode_command(("SET", "main:5001", make_page(5001)))
    partial.socket.sendall(request[:5000])
    scanning.send_commands(("PAGE.SCAN", "main", 0, 4096), ("PING",))
    replying.execute_pipeline(
        ("MULTI",), ("PAGE.SCAN", "main", 4000, 1000), ("SET", "main:4999", make_page(4999))
    )
    replying.send_commands(("EXEC",))
    wait_until(lambda: server.execute_command("GET", "main:4999") == make_page(4999))

    restart_in_place(server)
    restart_in_place(server)

    hello = named.execute_command("HELLO")
    assert (hello[b"proto"], hello[b"id"]) == (3, client_id)
    assert named.execute_command("CLIENT", "GETNAME") == b"na\xffme"
    assert server.connect().client_id() > client_id
    assert queuing.execute_command("EXEC") == [make_page(1), "OK"]
    partial.socket.sendall(request[5000:])
    assert partial.read_reply() == "OK"
    assert scanning.read_reply() == [make_page(number) for number in range(4096)]
    assert scanning.read_reply() == "PONG"
    snapshot = [make_page(number) for number in range(4000, 4096)] + [ZERO_PAGE] * 904
    assert replying.read_reply() == [snapshot, "OK"]
    assert silent.execute_command("PING").startswith("NOAUTH" if transport == "tcp" else "PONG")
    assert read_write_ids(server.connect(), [5000, 5001]) == [1, 1]
    assert queuing.execute_command("CLIENT", "KILL", "ID", client_id) == 1


@pytest.mark.parametrize(
    ("commands_before", "commands_after"),
    [
        ([], []),
        ([("SET", "other:0", make_page(0, 2))], []),
        ([], [("SET", "other:0", make_page(0, 2))]),
        ([("VOLUME.RESIZE", "other", 8192), ("VOLUME.RESIZE", "other", MIB)], []),
        ([("VOLUME.RESIZE", "other", 8192)], [("VOLUME.RESIZE", "other", MIB)]),
        ([("VOLUME.RENAME", "other", "renamed")], []),
        ([("VOLUME.DELETE", "other")], [("VOLUME.CREATE", "other", MIB)]),
    ],
    ids=["none", "write", "later_write", "truncation", "later_extension", "rename", "deletion"],
)
def test_watch_fails_exactly_if_something_changed(server, commands_before, commands_after):
    server.execute_command("VOLUME.CREATE", "first", 2 * MIB)
    server.execute_command("VOLUME.RESIZE", "first", MIB)
    server.execute_command("VOLUME.RENAME", "first", "other")
    server.execute_command("SET", "other:0", make_page(0))
    with RawConnection(server) as connection:
        connection.execute_command("WATCH", "other:0", "other:100")
        for commands in (commands_before, [], commands_after):
            for command in commands:
                server.execute_command(*command)
            if commands is not commands_after:
                restart_in_place(server)
        reply = connection.execute_pipeline(("MULTI",), ("SET", "main:0", ZERO_PAGE), ("EXEC",))[-1]
    assert reply == ([] if commands_before or commands_after else ["OK"])


def test_restart_applies_the_config_file(configured_server, write_config, tmp_path):
    server = configured_server
    write_config(socket_path=tmp_path / "first.sock")
    restart_in_place(server)
    connection = RawConnection(server)
    connection.execute_command("POOL.WORKERS", 3)
    write_config(workers=2, pool_size="192MiB", volume="added=1MiB", listen="none")
    write_config(socket_path=tmp_path / "second.sock", metrics_listen=server.address)

    assert json.loads(connection.execute_command("POOL.RESTART"))["outcome"] == "restarted"

    status = query_json("status", "--server", tmp_path / "second.sock")
    assert (status["worker_count"], status["pool_bytes"], status["generation"]) == (2, 192 * MIB, 2)
    assert connection.execute_command("GET", "added:0") == ZERO_PAGE
    assert not (tmp_path / "first.sock").exists()
    metrics = http.client.HTTPConnection(server.address)
    metrics.request("GET", "/metrics")
    assert metrics.getresponse().status == 200


@pytest.mark.parametrize("is_replaced", [False, True])
def test_restart_creates_a_removed_socket_file_again(server, is_replaced):
    server.socket_path.unlink()
    if is_replaced:
        with socket.socket(socket.AF_UNIX) as other_socket:
            other_socket.bind(str(server.socket_path))
    restart_in_place(server)
    run_cli("status", "--server", server.socket_path)


def assert_restart_is_refused(server, expected_error):
    pids = server.get_pids()
    assert expected_error in server.run_cli("restart", expected_exit_code=3).stderr
    assert server.get_pids() == pids


@pytest.fixture
def port():
    """A port that the kernel gives to no other test, on any host."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("0.0.0.0", 0))
        yield reservation.getsockname()[1]


@pytest.mark.parametrize("host", ["0.0.0.0", "127.0.0.2"])
def test_other_host_with_the_same_port_is_checked(configured_server, write_config, port, host):
    server = configured_server
    write_config(metrics_listen=f"127.0.0.1:{port}")
    restart_in_place(server)
    write_config(metrics_listen=f"{host}:{port}")
    with socket.create_server(("127.0.0.2", port)):
        assert_restart_is_refused(server, "already in use")
    dual_stack = {"family": socket.AF_INET6, "dualstack_ipv6": True}
    with socket.create_server(("::ffff:127.0.0.2", port), **dual_stack):
        assert_restart_is_refused(server, "already in use")
    restart_in_place(server)
    socket.create_connection(("127.0.0.2", port)).close()


def test_wildcard_address_can_be_split(configured_server, write_config, port):
    server = configured_server
    write_config(metrics_listen=f"0.0.0.0:{port}")
    restart_in_place(server)
    write_config(listen=f"127.0.0.2:{port}", metrics_listen=f"127.0.0.2:{port}")
    assert_restart_is_refused(server, "already in use")
    write_config(listen=f"127.0.0.1:{port}")
    run_cli("restart", "--server", server.socket_path)
    run_cli("status", "--server", f"127.0.0.1:{port}")


def test_unusable_config_leaves_the_processes_serving(configured_server, config_path, tmp_path):
    server = configured_server
    shutil.copytree(server.data_directory, tmp_path / "copy", ignore=lambda *_: ["pagepool.sock"])
    lines = config_path.read_text().splitlines()
    with socket.create_server(("127.0.0.1", 0)) as occupant:
        for key, value, expected_error in [
            ("wrokers", 2, "unknown key 'wrokers'"),
            ("workers", 0, "invalid --workers 0"),
            ("pool_size", "1TiB", "cannot allocate a pool of 1 TiB"),
            ("page_size", "16KiB", "cannot change --page-size"),
            ("wal_size", "128MiB", "cannot change --wal-size"),
            ("wal_dir", tmp_path, "cannot change --wal-dir"),
            ("witness_file", tmp_path / "witness", "cannot change --witness-file"),
            ("data_dir", tmp_path / "absent", "No such file"),
            ("data_dir", tmp_path / "copy", "is not what the running server uses"),
            ("volume", "huge=30TiB", "the new volumes of --volume need"),
            ("metrics_listen", f"127.0.0.1:{occupant.getsockname()[1]}", "already in use"),
            ("metrics_listen", server.address, "already in use"),
            ("socket_path", tmp_path / "absent/pagepool.sock", "cannot listen on"),
        ]:
            kept_lines = [line for line in lines if not line.startswith(f"{key} =")]
            config_path.write_text("\n".join([*kept_lines, f"{key} = {value}"]))
            assert_restart_is_refused(server, expected_error)
    assert not (tmp_path / "absent").exists()
    assert server.resize_pool("192MiB")["outcome"] == "committed"
    config_path.write_text("\n".join(lines))
    restart_in_place(server)


def test_restart_executes_the_installed_binary_only_if_it_works(configured_server, tmp_path):
    server = configured_server
    (tmp_path / "truncated").write_bytes(server.binary.read_bytes()[:100_000])
    (tmp_path / "truncated").chmod(0o755)
    for path in (tmp_path / "absent", tmp_path / "truncated", "/bin/true", "/bin/false"):
        install_binary(server, path)
        assert_restart_is_refused(server, "reason_code=preflight_failed")
    for name in ("pagepool", "libpagepool.so.0"):
        shutil.copy(BUILD_DIRECTORY / name, tmp_path)
    install_binary(server, tmp_path / "pagepool")
    restart_in_place(server)
    assert Path(f"/proc/{server.process.pid}/exe").samefile(tmp_path / "pagepool")


def test_tls_connections_stay_and_new_ones_get_the_new_certificate(start_server, options):  # noqa: F811
    server = start_server(password="full-secret", **options)
    with check_for_leaks(server):
        client = connect_with_tls(server, "full-secret")
        client_id = client.client_id()
        create_certificate(options["tls_certificate_file"], "IP:127.0.0.1")
        for _ in range(2):
            assert json.loads(client.execute_command("POOL.RESTART"))["outcome"] == "restarted"
        assert client.client_id() == client_id
        control_client = connect_with_tls(server, "control-secret")
        with pytest.raises(redis.exceptions.NoPermissionError):
            control_client.execute_command("POOL.RESTART")
        client.connection_pool.disconnect()
        control_client.connection_pool.disconnect()


def test_metrics_request_in_progress_is_answered(start_server):
    server = start_server(metrics_listen="127.0.0.1:0")
    address = "127.0.0.1", get_logged_port(server, "metrics")
    with check_for_leaks(server), socket.create_connection(address) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\n")
        restart_in_place(server)
        connection.sendall(b"\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        later_connection = http.client.HTTPConnection(*address)
        later_connection.request("GET", "/healthz")
        assert later_connection.getresponse().status == 200


def test_fleet_restart_stops_at_the_first_failure(tmp_path):
    with start_fleet(tmp_path, 3) as fleet:
        command = "fleet", "restart", "--hosts", fleet.hosts_path
        assert "3 of 3 hosts restarted" in run_cli(*command).stdout
        (sorted(tmp_path.glob("host-*/"))[1] / "manifest").unlink()
        pids = fleet.get_pids(2)

        report = query_json(*command, "--concurrency", 1, expected_exit_code=3)

        assert [host["outcome"] for host in report["hosts"]] == ["restarted", "refused", "skipped"]
        assert fleet.connect_client(1).ping()
        assert fleet.get_pids(2) == pids


@pytest.mark.parametrize("transport", ["resp", "library"])
def test_bench_reports_restarts_under_load(tmp_path, transport):
    flags = "--data-size 32MiB --warmup 0.5 --restarts 2 --restart-interval 0.5 --read-rate 2000"
    report = query_json(
        "bench",
        *flags.split(),
        "--transport",
        transport,
        "--temp-dir",
        tmp_path,
        "--restart-executable",
        BUILD_DIRECTORY / "pagepool",
    )
    assert report["passed"]
    assert [restart["reply"]["outcome"] for restart in report["restarts"]] == ["restarted"] * 2


def test_restart_serves_before_all_of_many_workers_run(start_server):
    server = start_server(workers=400)
    with RawConnection(server) as connection:
        _, status = connection.execute_pipeline(("POOL.RESTART",), ("POOL.STATUS",))
    assert 64 <= json.loads(status)["worker_count"] < 400
    wait_until(lambda: server.get_status()["worker_count"] == 400, "the other workers")
    assert "WARNING" not in server.read_log()


def test_restart_from_a_release_before_0_5_0_is_refused(create_server, tmp_path):
    """The installed script changes the release in the CBOR record, and executes the server."""
    converter_path = tmp_path / "converter"
    converter_path.write_text(
        f"""#!{sys.executable}
import os, re, sys
descriptor = int(sys.argv[-1])
record = os.pread(descriptor, 2**20, 0)
os.pwrite(descriptor, re.sub(b"releasee.....", b"releasee0.4.0", record), 0)
os.execv("{BUILD_DIRECTORY}/pagepool", sys.argv)
"""
    )
    converter_path.chmod(0o700)
    server = create_server()
    install_binary(server, BUILD_DIRECTORY / "pagepool")
    server.start()
    install_binary(server, converter_path)
    assert_restart_is_refused(server, "install 0.5.0 and run 'pagepool restart'")
