"""Promotions, stops and restarts of members fail no request that they need not fail."""

import concurrent.futures
import contextlib
import errno
import itertools
import json
import math
import time

import psutil
import pytest
import redis

from harness.background import BackgroundLoop
from harness.etcd_proxy import EtcdProxy
from harness.failpoints import Action
from harness.forwarder import Forwarder
from harness.group import (
    GROUP_NAME,
    Group,
    GroupLoad,
    get_replication,
    pause_member,
    wait_until_confirmed,
)
from harness.open_bugs import BugAssertionError, mark_bug_assertion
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
        # Its other threads run until the main thread has handled the signal.
        wait_until(lambda: psutil.Process(etcd.process.pid).status() == psutil.STATUS_STOPPED)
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
    term = get_replication(primary)["term"]
    primary.stop()
    time.sleep(2)  # Between the grace period of 1 s and the 3 s of a restart.
    for status in map(get_replication, standbys):
        # A member that is storing the next term reports the lease of that term's primary.
        if status["term"] == term:
            assert "lease may not have ended" not in (status["waiting_for"] or "")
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


@pytest.mark.parametrize(
    ("pattern", "action", "argument"),
    [("*", "delay", 60000), ("*.pages", "delay", 60000), ("*.pages", "fail", errno.EIO)],
    ids=["stalled_disk", "stalled_checkpoints", "failed_checkpoints"],
)
def test_primary_whose_disk_blocks_writes_is_replaced(
    start_group, create_member, file_system, pattern, action, argument
):
    options = {"wal_size": "33MiB", "volume": "main=64MiB", "checkpoint_mode": "in-place"}
    healthy = start_group(copies=2, **options)
    member = create_member(data_dir=file_system.mount_directory / "data", **options).start()
    Group([*healthy.members, member]).wait_until_in_sync()
    member.run_cli("promote")
    write_pages(member.connect(), [0])
    rule = file_system.add_rule("write", pattern, action, argument, count=None)
    try:
        # A write that the stalled log has begun gets no reply.
        with pytest.raises((redis.ResponseError, redis.TimeoutError)):
            write_pages(member.connect(socket_timeout=1 if pattern == "*" else 20), range(1, 6000))
        client = healthy.wait_for_primary().connect()
        write_pages(client, [1], 2)
        assert read_write_ids(client, [0, 1]) == [1, 2]
    finally:
        rule.remove()


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="members cannot skip the blocks of a stuck write"
)
def test_stuck_log_write_of_a_needed_member_blocks_no_write(create_member, file_system):
    options = {"wal_size": "33MiB", "volume": "main=64MiB"}
    primary = create_member(init=True, wal_dir=file_system.mount_directory / "log", **options)
    Group([primary.start(), create_member(**options).start()]).wait_until_in_sync()
    primary.run_cli("promote")
    rule = file_system.add_rule("write", "*/wal", "delay", 60000)
    try:
        with mark_bug_assertion(redis.TimeoutError):
            write_pages(primary.connect(socket_timeout=3), range(6000))
    finally:
        rule.remove()


def test_fourth_address_replaces_a_lost_member_with_min_copies_3(start_group, create_member):
    *survivors, lost = start_group(min_copies=3).wait_until_in_sync()
    with GroupLoad(Group(survivors).addresses):
        lost.kill()
        wait_until(lambda: get_replication(survivors[0])["waiting_for"], "the end of the lease")
        wait_until_confirmed(create_member(min_copies=3).start(), time.monotonic())


def test_failover_with_min_copies_1_needs_no_metrics_of_etcd(start_group, etcd):
    with EtcdProxy(etcd) as proxy:
        primary, standby = start_group(copies=2, min_copies=1, etcd=proxy.url).wait_until_in_sync()
        wait_until_confirmed(standby, time.monotonic())
        primary.kill()
        assert Group([standby]).wait_for_primary()


def test_forced_promotion_keeps_the_term_while_etcd_refuses_changes(start_group, etcd):
    with EtcdProxy(etcd) as proxy:
        primary, standby = start_group(copies=2, etcd=proxy.url).wait_until_in_sync()
        proxy.remaining_change_count = 0
        with pause_member(standby):
            wait_until(lambda: get_replication(primary)["waiting_for"], "the end of the lease")
            client = primary.connect()
            client.connection.send_command("POOL.PROMOTE", "FORCE")
            wait_until(lambda: proxy.remaining_change_count < 0, "a refused change")
        assert Group([primary]).wait_for_primary()


@pytest.mark.parametrize("change_count", [1, 2], ids=["probe", "claim"])
def test_group_serves_if_etcd_fails_during_a_switchover(start_group, etcd, change_count):
    with EtcdProxy(etcd) as proxy:
        group = start_group(copies=2, etcd=proxy.url)
        members = group.wait_until_in_sync()
        with GroupLoad(group.addresses) as load:
            proxy.remaining_change_count = change_count
            client = members[1].connect()
            client.connection.send_command("POOL.PROMOTE")
            wait_until(lambda: proxy.remaining_change_count < 0, "the refused claim")
            # The offer lasts 1 s, and the claimant withdraws 1 s after its claim.
            wait_until(lambda: get_replication(members[0])["primary_address"], timeout_s=3)
            load.wait_for_writes()
            proxy.remaining_change_count = math.inf
            members[1].run_cli("promote")


def test_restart_is_refused_while_etcd_refuses_changes(start_group, etcd):
    with EtcdProxy(etcd) as proxy:
        group = start_group(copies=2, etcd=proxy.url)
        proxy.remaining_change_count = 0
        for member in group.members:
            assert "until etcd accepts" in member.run_cli("restart", expected_exit_code=3).stderr
        proxy.remaining_change_count = math.inf
        group.members[1].run_cli("restart")
        group.wait_until_in_sync()


def test_restart_with_the_etcd_of_another_group_is_refused(start_group, etcd):
    (member,) = start_group(copies=1, min_copies=1).members
    key_name = f"/pagepool/groups/{GROUP_NAME}"
    key = json.loads(etcd.run_etcdctl("get", "--print-value-only", key_name))
    etcd.run_etcdctl("put", key_name, json.dumps(key | {"group_id": 2}))
    assert "group_id=2," in member.run_cli("restart", expected_exit_code=3).stderr


def test_promotion_does_not_wait_for_the_stalled_disk_of_the_primary(
    start_group, create_member, file_system
):
    healthy = start_group(copies=2)
    member = create_member(data_dir=file_system.mount_directory / "data").start()
    Group([*healthy.members, member]).wait_until_in_sync()
    member.run_cli("promote")
    Group([*healthy.members, member]).wait_until_in_sync()
    rule = file_system.add_rule("write", "*", "delay", 60000, count=None)
    try:
        healthy.members[0].run_cli("promote")
    finally:
        rule.remove()


def test_paused_primary_serves_again_while_etcd_refuses_changes(start_group, etcd):
    with EtcdProxy(etcd) as proxy:
        group = start_group(etcd=proxy.url)
        primary = group.wait_until_in_sync()[0]
        proxy.remaining_change_count = 0
        with pause_member(primary):
            wait_until(lambda: proxy.remaining_change_count < 0, "a refused change")
        assert group.wait_for_primary()
