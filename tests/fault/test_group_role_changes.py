"""Promotions, stops and restarts of members fail no request that they need not fail."""

import concurrent.futures
import contextlib
import errno
import itertools
import time

import pytest
import redis

from harness.background import BackgroundLoop
from harness.failpoints import Action
from harness.forwarder import Forwarder
from harness.group import Group, get_replication, pause_member, wait_until_confirmed
from harness.pages import make_page, read_write_ids, write_pages
from harness.processes import pause_processes
from harness.wait import wait_until


def test_watch_notices_a_rename_on_another_primary(start_group):
    primary, standby = start_group(copies=2).wait_until_in_sync()
    primary.execute_command("VOLUME.CREATE", "staged", "1MiB")
    client = primary.connect()
    client.execute_command("WATCH", "main:1")
    standby.run_cli("promote")
    standby.execute_command("VOLUME.RENAME", "main", "retired")
    standby.execute_command("VOLUME.RENAME", "staged", "main")
    primary.run_cli("promote")
    client.execute_command("MULTI")
    client.execute_command("SET", "main:1", make_page(1))
    assert client.execute_command("EXEC") is None


def test_promotion_without_etcd_leaves_the_primary_serving(start_group, etcd):
    primary, standby = start_group(copies=2).wait_until_in_sync()
    with pause_processes([etcd.process.pid]):
        with pytest.raises(redis.TimeoutError):
            standby.connect(socket_timeout=2).execute_command("POOL.PROMOTE")
        assert Group([primary]).wait_for_primary()


@pytest.mark.parametrize("file_name", ["group", "terms"])
def test_member_that_cannot_store_its_term_resigns(
    start_group, create_member, etcd, file_system, file_name
):
    with Forwarder(etcd.port) as etcd_link:
        healthy = start_group(copies=2, etcd=f"http://{etcd_link.address}")
        faulty = create_member(data_dir=file_system.mount_directory / "data").start()
        Group([*healthy.members, faulty]).wait_until_in_sync()
        wait_until_confirmed(faulty, time.monotonic() + 0.5)
        primary = healthy.wait_for_primary()
        term = get_replication(primary)["term"]
        etcd_link.target_port = None  # Only the faulty member can claim the next term.
        file_system.add_rule("write", f"*/{file_name}", "fail", errno.EIO, count=None)
        primary.restart(kill=True)
        wait_until(lambda: get_replication(faulty)["term"] > term, "the claim")
        etcd_link.target_port = etcd.port
        assert healthy.wait_for_primary().execute_command("SET", "main:1", make_page(1))


def test_primary_with_a_stuck_log_write_is_replaced(start_group, create_member, file_system):
    healthy = start_group(copies=2)
    member = create_member(wal_dir=file_system.mount_directory / "log").start()
    Group([*healthy.members, member]).wait_until_in_sync()
    member.run_cli("promote")
    rule = file_system.add_rule("write", "*/wal", "delay", 60000)
    with pytest.raises(redis.ResponseError):
        write_pages(member.connect(socket_timeout=20), range(12000))
    assert read_write_ids(healthy.wait_for_primary().connect(), [0]) == [1]
    rule.remove()


def test_standbys_do_not_wait_for_a_primary_that_has_stopped(start_group):
    group = start_group()
    primary, *standbys = group.wait_until_in_sync()
    primary.stop()
    time.sleep(2)  # Between the grace period of 1 s and the 3 s of a restart.
    for member in standbys:
        assert "lease may not have ended" not in (get_replication(member)["waiting_for"] or "")
    assert group.wait_for_primary()


@pytest.mark.parametrize(("copies", "index"), [(3, 0), (2, 1)], ids=["primary", "needed_standby"])
def test_slow_restart_fails_no_request(start_group, copies, index):
    group = start_group(copies=copies, failpoints=True)
    members = group.wait_until_in_sync()
    client = members[0].connect()
    members[index].failpoints.arm("restart.after_exec", Action.SLEEP, sleep_duration_ms=1100)
    with BackgroundLoop(lambda: client.get("main:1"), 0.005) as reader:
        members[index].run_cli("restart")
        reader.wait_for_steps(10)
        assert group.wait_until_in_sync()[0] is members[0]


def test_consecutive_restarts_fail_no_conflicting_transaction(start_group):
    primary = start_group(copies=2).wait_until_in_sync()[0]

    def run_transaction(client):
        client.pipeline().get("main:1").set("main:1", make_page(1)).execute()

    clients = [primary.connect() for _ in range(4)]
    with contextlib.ExitStack() as stack:
        for client in clients:
            loop = stack.enter_context(
                BackgroundLoop(lambda client=client: run_transaction(client), 0.001)
            )
            loop.wait_for_steps(1)
        for _ in range(3):
            primary.execute_command("POOL.RESTART")
        loop.wait_for_steps(10)


def test_promotion_continues_after_a_restart(start_group):
    group = start_group(copies=2)
    standby, primary = group.wait_until_in_sync()
    for member in standby, primary:  # The standby gets the notice of an earlier promotion.
        member.run_cli("promote")
    group.wait_until_in_sync()
    client = standby.connect()
    with pause_member(primary):
        wait_until(lambda: get_replication(standby)["waiting_for"], "the end of the lease")
        client.connection.send_command("POOL.PROMOTE")
        standby.execute_command("POOL.RESTART")
    assert b"is the primary" in client.connection.read_response()


def test_connection_that_was_told_master_never_gets_readonly(start_group):
    group = start_group(copies=2)

    def write_until_closed(connection):
        commands = connection.pack_commands([("SET", "main:1", make_page(1))])
        with contextlib.suppress(redis.ConnectionError):
            for _ in range(32):
                connection.send_packed_command(commands)
            while connection.read_response():
                connection.send_packed_command(commands)

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        for _ in range(6):
            primary, standby = group.wait_until_in_sync()
            idle_client, *clients = (primary.connect() for _ in range(3))
            assert all(client.info()["role"] == "master" for client in (idle_client, *clients))
            writers = [executor.submit(write_until_closed, client.connection) for client in clients]
            standby.run_cli("promote")
            for writer in writers:
                writer.result()
            assert idle_client.info()["role"] == "slave"
            with pytest.raises(redis.ConnectionError):
                idle_client.get("main:1")


def test_former_primary_with_a_longer_log_replaces_a_lost_standby(create_member):
    pages = {f"main:{number}": make_page(number) for number in range(600)}
    with Forwarder() as first_link, Forwarder() as second_link:
        former_primary = create_member(init=True).start()
        standbys = {
            link: create_member(advertise=link.address).start()
            for link in (first_link, second_link)
        }

        def connect_standbys():
            for link, member in standbys.items():
                link.target_port = member.port
            for member in standbys.values():
                wait_until_confirmed(member, time.monotonic())

        connect_standbys()
        client = former_primary.connect(socket_timeout=1)
        request = b"".join(client.connection.pack_command("MSET", *itertools.chain(*pages.items())))
        client.connection.send_packed_command([request[:-1]])
        first_link.target_port = second_link.target_port = None
        client.connection.send_packed_command([request[-1:]])
        with pytest.raises((redis.TimeoutError, redis.ReadOnlyError)):
            client.connection.read_response()
        former_primary.kill()
        connect_standbys()
        primary = Group(list(standbys.values())).wait_for_primary()
        for member in set(standbys.values()) - {primary}:
            member.kill()
        wait_until_confirmed(former_primary.start(), time.monotonic())


@pytest.mark.parametrize("file_name", ["group", "terms"])
def test_standby_reports_a_removed_file_and_leaves_the_in_sync_members(start_group, file_name):
    primary, standby = start_group(copies=2, min_copies=1).wait_until_in_sync()
    (standby.data_directory / file_name).unlink()
    assert f"/{file_name}'" in wait_until(lambda: standby.get_status()["file_error"])
    wait_until(lambda: get_replication(standby)["role"] == "catching_up")
    assert primary.execute_command("SET", "main:1", make_page(1))


def test_fence_with_an_id_of_another_member_closes_no_connection(start_group):
    members = start_group(copies=2).members
    old_client, client = (member.connect() for member in members)
    sequence_mask = 2**36 - 1
    while difference := (old_client.client_id() & sequence_mask) - (
        client.client_id() & sequence_mask
    ):
        (client if difference > 0 else old_client).connection.disconnect()
    assert members[1].connect().client_kill_filter(_id=old_client.client_id()) == 0
