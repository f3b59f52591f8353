"""A group with majority commits needs neither etcd nor its slowest member to serve."""

import shutil

import pytest

from harness.forwarder import Forwarder
from harness.group import Group, GroupLoad, get_replication, wait_until_blocked
from harness.pages import read_write_ids, write_pages
from harness.wait import wait_until


@pytest.fixture(autouse=True)
def majority_commits(monkeypatch):
    monkeypatch.setenv("PAGEPOOL_TEST_FEATURES", "majority")


def is_in_sync(primary, address):
    members = get_replication(primary)["members"]
    return any(row["address"] == address and row["in_sync"] for row in members)


def test_group_fails_over_and_admits_a_member_while_etcd_is_down(start_group, etcd):
    group = start_group()
    with GroupLoad(group.addresses) as load:
        etcd.kill()
        for _ in range(2):
            primary = group.wait_until_in_sync()[0]
            primary.kill()
            load.wait_for_writes()
            primary.start()
        group.wait_until_in_sync()


def test_two_of_three_members_serve_after_a_power_loss(create_member, file_system, etcd):
    directory = file_system.mount_directory
    group = Group(
        [
            create_member(
                init=index == 0,
                data_dir=directory / f"data{index}",
                state_dir=directory / f"state{index}",
                kill_waits_for_release=True,
            ).start()
            for index in range(3)
        ]
    )
    primary, *standbys = group.wait_until_in_sync()
    write_pages(primary.connect(), range(20), 7)
    file_system.cut_power(1)
    for member in group.members:
        member.kill()
    etcd.kill()
    file_system.restore_power()
    for member in group.members:
        (member.data_directory / "segment").unlink(missing_ok=True)
        for path in member.list_host_witness_files():
            if path.is_relative_to("/dev/shm"):
                path.unlink()
    etcd.start()

    for member in standbys:
        member.start()

    client = group.wait_for_primary().connect()
    assert read_write_ids(client, range(20)) == [7] * 20
    write_pages(client, [0], 8)


def test_restarts_and_a_restore_of_etcd_stop_nothing(start_group, etcd):
    group = start_group()
    etcd.save_snapshot()
    with GroupLoad(group.addresses) as load:
        primary = group.wait_until_in_sync()[0]
        etcd.kill()
        primary.kill()
        etcd.start()
        load.wait_for_writes()
        for member in group.members:
            member.kill()
        etcd.restore_snapshot(cluster_token="restored")
        for member in group.members:
            member.start()
        group.wait_until_in_sync()


def test_standby_with_a_stalled_disk_delays_no_write(start_group, create_member, file_system):
    group = start_group(copies=2)
    slow = create_member(data_dir=file_system.mount_directory / "data").start()
    group = Group([*group.members, slow])
    primary = group.wait_until_in_sync()[0]
    rule = file_system.add_rule("write", "*/wal", "delay", 120_000, count=None)

    write_pages(primary.connect(), range(50), 3)

    wait_until(lambda: not is_in_sync(primary, slow.address), "the standby's lag in the status")
    rule.remove()
    group.wait_until_in_sync()
    assert get_replication(primary)["term"] == 1
    slow.run_cli("promote")
    assert read_write_ids(slow.connect(), range(50)) == [3] * 50


def test_primary_with_a_stalled_disk_hands_over(create_member, file_system):
    slow = create_member(init=True, data_dir=file_system.mount_directory / "data").start()
    group = Group([slow, create_member().start(), create_member().start()])
    group.wait_until_in_sync()
    with GroupLoad(group.addresses) as load:
        rule = file_system.add_rule("write", "*/wal", "delay", 120_000, count=None)
        rule.wait_until_fired()
        load.wait_for_writes()
        rule.remove()
        assert group.wait_until_in_sync()[0] is not slow


def test_old_disk_does_not_help_a_lagging_member_to_win(create_member, tmp_path):
    with Forwarder() as link:
        primary = create_member(init=True).start()
        restored = create_member().start()
        lagging = create_member(advertise=link.address).start()
        link.target_port = lagging.port
        wait_until(lambda: is_in_sync(primary, link.address), "the third voter")
        Group([primary, restored]).wait_until_in_sync()
        restored.stop()
        shutil.copytree(restored.data_directory, tmp_path / "snapshot")
        restored.start()
        link.target_port = None
        wait_until(lambda: is_in_sync(primary, restored.address), "the standby's return")
        write_pages(primary.connect(), [1], 5)
        primary.kill()
        restored.kill_and_discard_pool()
        shutil.rmtree(restored.data_directory)
        shutil.move(tmp_path / "snapshot", restored.data_directory)

        restored.start()
        link.target_port = lagging.port

        wait_until_blocked(lagging, f"{restored.address} has a newer log")
        wait_until_blocked(restored, "no complete copy")
        primary.start()
        assert read_write_ids(Group([primary]).wait_for_primary().connect(), [1]) == [5]


def test_survivor_of_a_pair_takes_over_with_an_empty_member(start_group, create_member):
    primary, survivor = start_group(copies=2).wait_until_in_sync()
    write_pages(primary.connect(), range(20), 4)
    primary.kill()
    wait_until_blocked(survivor, "fewer than 2 members")

    spare = create_member().start()

    Group([survivor, spare]).wait_until_in_sync()
    spare.run_cli("promote")
    assert read_write_ids(spare.connect(), range(20)) == [4] * 20
