"""What operators, Sentinel clients and attached processes see of a group."""

import concurrent.futures
import ctypes
import os
import subprocess
import time
from pathlib import Path

import pytest
import redis
import redis.backoff
import redis.retry

from e2e.local_fleet import start_fleet
from e2e.test_fleet_tls import create_certificate
from harness.binaries import REPOSITORY_DIRECTORY, query_json
from harness.etcd import Etcd
from harness.group import (
    GROUP_NAME,
    Group,
    get_confirmation_time,
    get_replication,
    wait_until_confirmed,
)
from harness.pages import PAGE_SIZE_BYTES, make_page
from harness.processes import pause_processes
from harness.server import ServerExitedError, reserve_port
from harness.wait import wait_until
from library.binding import Code, Handle


def test_standby_answers_nothing_about_pages_or_volumes(start_group):
    primary, standby = start_group(copies=2).wait_until_in_sync()
    client = standby.connect()
    for command in ("GET main:0", "GET missing:0", "VOLUME.LIST", "VOLUME.DELETE main", "SET a b"):
        with pytest.raises(redis.ReadOnlyError, match=primary.address):
            client.execute_command(*command.split())
    assert client.execute_command("ROLE")[:3] == [b"slave", b"127.0.0.1", primary.port]
    assert primary.execute_command("ROLE")[0] == b"master"


def test_standby_is_confirmed_only_while_its_primary_serves(start_group):
    primary, standby = start_group(copies=2).wait_until_in_sync()
    for member in primary, standby:
        wait_until_confirmed(member, time.monotonic())
    primary.stop()
    stop_time = time.monotonic()
    wait_until(lambda: get_replication(standby)["waiting_for"])
    assert get_confirmation_time(standby) < stop_time


def test_redis_py_follows_a_promotion_and_a_failover(start_group):
    group = start_group()
    retry = redis.retry.Retry(redis.backoff.ConstantBackoff(0.1), retries=100)
    client = redis.Sentinel(group.addresses).master_for(GROUP_NAME)

    def read_page():
        return retry.call_with_retry(lambda: client.get("main:1"), lambda _: None)

    client.set("main:1", make_page(1))
    group.wait_until_in_sync()[1].run_cli("promote")
    assert read_page() == make_page(1)
    group.wait_until_in_sync()[0].kill()
    assert read_page() == make_page(1)


def test_connection_that_expects_the_primary_is_closed_after_a_promotion(start_group):
    primary, standby = start_group(copies=2).wait_until_in_sync()
    client = primary.connect()
    assert client.info()["role"] == "master"
    standby.run_cli("promote")
    with pytest.raises(redis.ConnectionError):
        client.set("main:1", make_page(1))
    assert not any(standby.execute_command("GET", "main:1"))


def test_ioredis_follows_a_promotion_and_a_failover(start_group):
    group = start_group()
    command = ["node", Path(__file__).with_name("sentinel_client.js")]
    command += [str(port) for _, port in group.addresses]
    environment = os.environ | {"NODE_PATH": REPOSITORY_DIRECTORY / ".tools/ioredis/node_modules"}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=environment, bufsize=0, **pipes) as client:

        def write_and_read(line):
            client.stdin.write(line)
            assert client.stdout.readline() == line

        write_and_read(b"start\n")
        group.wait_until_in_sync()[1].run_cli("promote")
        write_and_read(b"promotion\n")
        group.wait_until_in_sync()[0].kill()
        write_and_read(b"failover\n")


def test_attached_process_waits_for_its_promotion_and_needs_the_lease(start_group):
    group = start_group()
    primary, standby, other = group.wait_until_in_sync()
    primary.execute_command("SET", "main:1", make_page(1))
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        opening = executor.submit(Handle, standby.socket_path)
        assert not concurrent.futures.wait([opening], timeout=0.3).done
        standby.run_cli("promote")
        executor.submit(opening.result().__exit__).result()
    with Handle(standby.socket_path) as handle:
        assert handle.read_page(1) == make_page(1)
        handle.call_function("set_restart_timeout", 100)
        with pause_processes([process.pid for process in standby.list_process_tree()]):
            successor = group.wait_for_primary([primary, other])
            successor.execute_command("SET", "main:1", make_page(1, 2))
            page = ctypes.create_string_buffer(PAGE_SIZE_BYTES)
            assert handle.try_call("read_page", handle.volume_id, 1, page) == Code.UNAVAILABLE
        group.wait_until_in_sync()
        standby.run_cli("promote")
        assert handle.read_page(1) == make_page(1, 2)


def test_last_of_two_members_serves_only_by_force(start_group):
    group = start_group(copies=2)
    primary, standby = group.wait_until_in_sync()
    primary.execute_command("SET", "main:1", make_page(1))
    primary.kill()
    assert "no acknowledged write is lost" in standby.run_cli("promote", "--force").stdout
    assert standby.execute_command("GET", "main:1") == make_page(1)
    primary.start()
    assert group.wait_until_in_sync() == [standby, primary]
    primary.stop()
    primary.options |= {"group": None, "etcd": None}
    with pytest.raises(ServerExitedError, match=f"belongs to group {GROUP_NAME}"):
        primary.start()


def test_directory_with_volumes_can_only_create_a_group(server, create_member, etcd):
    server.execute_command("SET", "main:1", make_page(1))
    server.stop()
    server.options |= {"group": GROUP_NAME, "etcd": etcd.url, "init": False}
    with pytest.raises(ServerExitedError, match="would replace"):
        server.start()
    server.options["init"] = True
    _, standby = Group([server.start(), create_member().start()]).wait_until_in_sync()
    standby.run_cli("promote")
    assert standby.execute_command("GET", "main:1") == make_page(1)


def test_etcd_with_tls_a_password_and_a_silent_server(start_server, tmp_path, request):
    certificate = create_certificate(tmp_path / "etcd.pem", "IP:127.0.0.1")
    key = certificate.with_suffix(".key")
    etcd = Etcd(tmp_path, "https", [f"--cert-file={certificate}", f"--key-file={key}"])
    request.addfinalizer(etcd.close)
    etcd.start()
    for arguments in ("user add root:secret", "auth enable"):
        command = ["etcdctl", f"--endpoints={etcd.url}", f"--cacert={certificate}"]
        subprocess.run(command + arguments.split(), check=True, env={"PATH": os.environ["PATH"]})
    (tmp_path / "password").write_text("secret")
    with reserve_port() as silent:
        silent.listen()
        member = start_server(
            group=GROUP_NAME,
            min_copies=1,
            etcd=f"https://127.0.0.1:{silent.getsockname()[1]},{etcd.url}",
            etcd_ca_file=certificate,
            etcd_user="root",
            etcd_password_file=tmp_path / "password",
        )
        assert Group([member]).wait_for_primary().execute_command("SET", "main:1", make_page(1))


def test_fleet_up_starts_groups(tmp_path_factory):
    with start_fleet(tmp_path_factory.mktemp("fleet"), 2, "--copies", 2) as fleet:
        groups = query_json("fleet", "status", "--hosts", fleet.hosts_path)["groups"]
        assert [(entry["state"], entry["in_sync_count"]) for entry in groups] == [
            ("healthy", 2)
        ] * 2


def test_bench_follows_the_primary(start_group):
    group = start_group()
    primary, standby, other = group.wait_until_in_sync()
    arguments = [
        "--server",
        standby.address,
        "--other-members",
        f"{primary.address},{other.address}",
    ]
    arguments += ["--data-size", "16MiB", "--warmup", 0, "--duration", 6, "--read-rate", 500]
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        run = executor.submit(query_json, "bench", *arguments)
        wait_until(lambda: primary.get_status()["hit_count"] > 100, "the load")
        other.run_cli("promote")
        wait_until(lambda: other.get_status()["hit_count"] > 2500, "the load on the new primary")
        other.kill()
        report = run.result()
    assert report["passed"]
    assert len(report["outages"]) == 2
