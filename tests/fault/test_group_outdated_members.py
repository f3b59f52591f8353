"""No member serves, or erases another's writes, because an old key or its address lists it."""

import contextlib
import json
import shutil
import socket
import time
from pathlib import Path

import pytest
import redis

from harness.binaries import run_cli
from harness.etcd import Etcd
from harness.forwarder import Forwarder
from harness.group import (
    GROUP_NAME,
    Group,
    GroupLoad,
    get_replication,
    pause_member,
    wait_until_blocked,
    wait_until_confirmed,
)
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_page, read_write_ids, write_pages
from harness.processes import pause_processes
from harness.wait import wait_until


def write_page(member, write_id):
    """Returns the page's version."""
    return member.execute_command("PAGE.SET", "main:1", make_page(1, write_id))


def read_write_id(member):
    return read_write_ids(member.connect(), [1])[0]


def write_to_primary(members, write_id):
    def try_write(member):
        with contextlib.suppress(redis.ResponseError):
            return write_page(member, write_id)

    wait_until(lambda: any(map(try_write, members)), "an acknowledged write")


def collect_write_ids(members, duration_s=2.5):
    """Returns what the members answer during more than two grace periods."""
    write_ids = set()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for member in members:
            with contextlib.suppress(redis.ReadOnlyError):
                write_ids.add(read_write_id(member))
        time.sleep(0.02)
    return write_ids


def wait_for_write_ids(members):
    """For an open bug, whose answer may take longer than collect_write_ids() waits."""
    with contextlib.suppress(TimeoutError):
        return wait_until(lambda: collect_write_ids(members, duration_s=0.1))
    return set()


def wait_for_primary_or_obstacle(members, obstacle):
    """Returns whether a member serves. One with a shorter log may report that instead."""

    def read_final_status():
        for status in map(get_replication, members):
            if status["role"] == "primary" or obstacle in (status["waiting_for"] or ""):
                return status
        return None

    if wait_until(read_final_status, f"a primary, or: {obstacle}")["role"] == "primary":
        return True
    for member in members:
        with pytest.raises(redis.ReadOnlyError):
            member.execute_command("GET", "main:0")
    return False


def mark_open_bug(*values, reason):
    mark = pytest.mark.xfail(raises=BugAssertionError, strict=True, reason=reason)
    return pytest.param(*values, marks=mark)


def read_key(etcd):
    text = etcd.run_etcdctl("get", "--print-value-only", f"/pagepool/groups/{GROUP_NAME}")
    return json.loads(text.strip() or "null")


def save_current_key(etcd):
    def try_save():
        key = read_key(etcd)
        etcd.save_snapshot()
        return key == read_key(etcd) and all(row["in_sync"] for row in key["members"])

    wait_until(try_save, "a snapshot in which all members are in sync")


def save_disk(member):
    with pause_member(member):
        shutil.copytree(
            member.data_directory,
            member.data_directory.with_name("snapshot"),
            ignore=shutil.ignore_patterns("*.sock", "segment"),
        )


def remove_mapped_witness(member):
    """As a reboot does."""
    for path in member.list_host_witness_files():
        if path.is_relative_to("/dev/shm"):
            path.unlink()


def restore_disk(member):
    shutil.rmtree(member.data_directory)
    member.data_directory.with_name("snapshot").rename(member.data_directory)


def test_empty_member_confirms_no_outdated_configuration(start_group, etcd):
    group = start_group()
    first, second, third = group.wait_until_in_sync()
    third.kill()
    write_to_primary([first, second], 1)
    first.kill()
    write_to_primary([second, third.start()], 2)
    etcd.erase_data()
    second.kill()
    third.kill()
    shutil.rmtree(second.data_directory)
    etcd.start()
    assert collect_write_ids([first.start(), second.start()]) == set()
    wait_until_blocked(first, "empty or old disk")
    third.start()
    assert read_write_id(group.wait_until_in_sync()[0]) == 2


@pytest.fixture
def rolled_back_members(request, start_group, etcd):
    """etcd and the first two members have returned to the state before write 2, in which only they
    were in sync. The third member has that write, and is stopped. The parameter is what has
    returned: the "directory", by default the disks of the "host", or also its "memory"."""
    scope = getattr(request, "param", "host")
    group = start_group()
    first, second, third = group.wait_until_in_sync()
    third.kill()
    write_to_primary([first, second], 1)
    start_time = time.monotonic()
    for member in group.wait_until_in_sync():
        wait_until_confirmed(member, start_time + 0.5)
    for member in first, second:
        member.kill()
    for member in first, second:
        save_disk(member)
    witnesses = {
        path: path.read_bytes()
        for member in (first, second)
        for path in member.list_host_witness_files()
    }
    etcd.save_snapshot()
    for member in group.members:
        member.start()
    write_to_primary(group.wait_until_in_sync(), 2)
    group.wait_until_in_sync()
    for member in group.members:
        member.kill()

    etcd.restore_snapshot()
    if scope != "directory":
        for path, contents in witnesses.items():
            path.write_bytes(contents)
    for member in first, second:
        if scope == "host":
            remove_mapped_witness(member)
        restore_disk(member)
        member.start()
    return first, second, third


def test_rolled_back_disks_and_key_do_not_serve_without_the_newest_member(rolled_back_members):
    *others, newest = rolled_back_members
    assert collect_write_ids(others) == set()
    for member in others:  # The host witnesses of their first start prove nothing.
        member.restart(kill=True)
    assert collect_write_ids(others) == set()
    assert not wait_for_primary_or_obstacle(others, f"its log with that of {newest.address}")
    newest.start().run_cli("promote", "--force")
    assert read_write_id(Group(rolled_back_members).wait_until_in_sync()[0]) == 2


@pytest.mark.parametrize("rolled_back_members", ["directory", "host"], indirect=True)
def test_rolled_back_disks_and_key_do_not_serve_beside_an_emptied_member(rolled_back_members):
    *others, newest = rolled_back_members
    shutil.rmtree(newest.data_directory)
    newest.start()
    assert not wait_for_primary_or_obstacle(others, "has lost the disk that could tell")
    assert collect_write_ids(rolled_back_members) == set()
    assert any(
        member.run_cli("promote", "--force", expected_exit_code=None).returncode == 0
        for member in others
    )
    assert read_write_id(Group(rolled_back_members).wait_until_in_sync()[0]) == 1


@pytest.mark.parametrize(
    "fault",
    [
        "stop",
        "lost_key",
        "power_loss_with_witness_file",
        mark_open_bug("power_loss", reason="the hosts and etcd may have returned to a snapshot"),
    ],
)
def test_in_sync_members_suffice_after_a_restart_with_etcd(create_member, etcd, tmp_path, fault):
    group = Group([create_member(init=index == 0) for index in range(3)])
    for member in group.members:
        if fault == "power_loss_with_witness_file":
            member.options["witness_file"] = tmp_path / f"witness.{member.port}"
        member.start()
    *members, third = group.wait_until_in_sync()
    third.kill()
    write_to_primary(members, 1)
    (etcd.erase_data if fault == "lost_key" else etcd.kill)()
    for member in members:
        (member.stop if fault == "stop" else member.kill)()
        if fault.startswith("power_loss"):
            remove_mapped_witness(member)
    etcd.start()
    for member in members:
        member.start()
    if fault == "power_loss":
        is_serving = wait_for_primary_or_obstacle(members, f"its log with that of {third.address}")
        with mark_bug_assertion():
            assert is_serving
    assert read_write_id(group.wait_for_primary()) == 1


@pytest.mark.parametrize(
    "min_copies", [2, mark_open_bug(1, reason="the primary may have served alone")]
)
def test_standby_takes_over_if_etcd_restarts_while_the_primary_is_lost(
    start_group, etcd, min_copies
):
    primary, *standbys = start_group(min_copies=min_copies).wait_until_in_sync()
    for member in standbys:
        wait_until_confirmed(member, time.monotonic())
    etcd.kill()
    primary.kill()
    for member in standbys:
        wait_until(lambda member=member: not get_replication(member)["primary_address"])
    etcd.start()
    if min_copies == 1:
        is_serving = wait_for_primary_or_obstacle(standbys, "etcd may have been restored")
        with mark_bug_assertion():
            assert is_serving
    assert Group(standbys).wait_for_primary()


def test_member_that_crashes_with_etcd_is_admitted(start_group, etcd):
    primary, standby, third = start_group().wait_until_in_sync()
    third.kill()
    write_to_primary([primary, standby], 1)
    wait_until_confirmed(standby, time.monotonic() + 0.1)  # An empty batch follows the write.
    term = get_replication(standby)["term"]
    etcd.kill()
    primary.kill()
    etcd.start()
    with Forwarder() as etcd_link:
        primary.options["etcd"] = f"http://{etcd_link.address}"
        primary.start()
        wait_until(lambda: get_replication(standby)["term"] > term, "the standby's claim")
        etcd_link.target_port = etcd.port
        assert read_write_id(Group([primary, standby]).wait_for_primary()) == 1


def test_standby_that_crashes_with_etcd_is_admitted(start_group, etcd):
    primary, standby, third = start_group().wait_until_in_sync()
    third.kill()
    write_to_primary([primary, standby], 1)
    etcd.kill()
    standby.kill()
    etcd.start()
    standby.start()
    group = Group([primary, standby])
    group.wait_until_in_sync()
    write_to_primary(group.members, 2)
    assert read_write_id(group.wait_for_primary()) == 2


def test_start_with_an_older_disk_does_not_lower_the_witness(start_group):
    (member,) = start_group(copies=1, min_copies=1).members
    snapshot_path = member.data_directory.with_name("snapshot")
    for write_id in 1, 2:
        write_to_primary([member], write_id)
        save_disk(member)
        snapshot_path.rename(snapshot_path.with_suffix(f".{write_id}"))
    write_to_primary([member], 3)
    for write_id in 1, 2:
        member.kill()
        snapshot_path.with_suffix(f".{write_id}").rename(snapshot_path)
        restore_disk(member)
        wait_until_blocked(member.start(), "this data directory is older")


def test_older_disk_of_an_idle_member_needs_the_removed_one(start_group, etcd):
    group = start_group(copies=2, min_copies=1)
    first, second = group.wait_until_in_sync()
    second.kill()
    write_to_primary([first], 1)
    save_disk(first)
    etcd.save_snapshot()
    wait_until_confirmed(second.start(), time.monotonic())
    # `first` removes it again only once its disk has that addition. No page is written.
    second.kill()
    wait_until(lambda: sum(row["in_sync"] for row in get_replication(first)["members"]) == 1)
    wait_until_confirmed(second.start(), time.monotonic())
    first.kill()
    write_to_primary([second], 2)
    second.kill()
    restore_disk(first)
    etcd.restore_snapshot()
    assert collect_write_ids([first.start()]) == set()
    wait_until_blocked(first, f"compare its log with that of {second.address}")


@pytest.mark.parametrize("rolled_back_members", ["memory"], indirect=True)
def test_member_keeps_the_writes_that_its_primary_lacks(rolled_back_members):
    first, second, third = rolled_back_members
    group = Group(rolled_back_members)
    # Without the third disk, nothing shows that the others have returned to an earlier state.
    third.data_directory.rename(third.data_directory.with_name("snapshot"))
    third.start()
    while get_replication(group.wait_until_in_sync()[0])["term"] < 6:
        group.wait_until_in_sync()[1].run_cli("promote")
    third.kill()
    restore_disk(third)
    wait_until_blocked(third.start(), "promote --force")
    assert collect_write_ids([third]) == set()
    first.kill()
    second.kill()
    wait_until(lambda: sum(row["reachable"] for row in get_replication(third)["members"]) == 1)
    third.run_cli("promote", "--force")
    assert read_write_id(third) == 2


@pytest.mark.parametrize("fault", ["old_disk", "swapped_addresses"])
def test_only_in_sync_address_does_not_win_against_a_newer_log(start_group, fault):
    group = start_group(copies=2, min_copies=1)
    primary, standby = group.wait_until_in_sync()
    write_page(primary, 1)
    if fault == "old_disk":
        save_disk(primary)
        write_to_primary(group.wait_until_in_sync(), 2)
        group.wait_until_in_sync()
        primary.run_cli("promote")
    standby.stop()
    write_to_primary([primary], 2)
    primary.stop()
    if fault == "old_disk":
        restore_disk(primary)
    else:
        primary.options["data_dir"] = standby.data_directory
        standby.options["data_dir"] = primary.data_directory
    assert collect_write_ids([primary.start()]) == set()
    standby.start()
    wait_until_blocked(primary, f"{standby.address} has a newer log")
    standby.run_cli("promote", "--force")
    assert read_write_id(group.wait_until_in_sync()[0]) == 2


@pytest.mark.parametrize(("other_count", "min_copies"), [(1, 1), (1, 2), (2, 2)])
def test_replaced_host_that_continues_does_not_win(create_member, other_count, min_copies):
    others = [
        create_member(init=index == 0, min_copies=min_copies).start()
        for index in range(other_count)
    ]
    with Forwarder() as forwarder:
        old_host, new_host = (
            create_member(advertise=forwarder.address, min_copies=min_copies) for _ in range(2)
        )

        def join_group(host):
            forwarder.target_port = host.start().port
            wait_until(lambda: get_replication(host)["role"] == "standby", "the new standby")

        join_group(old_host)
        for member in others:
            wait_until_confirmed(member, time.monotonic())
        write_to_primary(others, 1)
        with pause_member(old_host):
            join_group(new_host)
            write_to_primary(others, 2)
            # More than --wal-size, so that the old host cannot fetch the rest of the log.
            write_pages(Group(others).wait_for_primary().connect(), range(100, 9000))
            for member in *others, new_host:
                member.kill()
            forwarder.target_port = old_host.port
        members = [old_host]
        for member in reversed(others):
            assert collect_write_ids(members) <= {2}
            members.append(member.start())
        assert wait_until(lambda: collect_write_ids(members, duration_s=0.5)) == {2}


def assert_removal_without_switchover(primary, standby, log_offset):
    """A slow standby can be removed before its promotion, but not once the switchover has begun."""
    removal = f"removing {standby.address} "
    wait_until(lambda: removal in primary.read_log()[log_offset:], removal)
    assert f"handing the group over to {standby.address}\n" not in primary.read_log()[log_offset:]


def test_forced_promotion_beside_the_serving_primary_loses_no_write(start_group):
    group = start_group(copies=2, min_copies=1)
    with GroupLoad(group.addresses, client_count=4) as load:
        promotion_count = 0
        while promotion_count < 6:
            log_sizes = {member: len(member.read_log()) for member in group.members}
            primary, standby = group.wait_until_in_sync()
            result = standby.run_cli("promote", "--force", expected_exit_code=None)
            assert "acknowledged after" not in result.stdout
            if result.returncode == 0:
                promotion_count += 1
            else:
                assert "serves or has a newer log" in result.stderr
                assert_removal_without_switchover(primary, standby, log_sizes[primary])
            load.wait_for_writes()


@pytest.mark.parametrize("missed_term_count", [0, 2])
def test_members_return_to_a_primary_that_was_forced_with_a_restored_key(
    start_group, etcd, missed_term_count
):
    group = start_group()
    *others, survivor = group.wait_until_in_sync()
    save_current_key(etcd)
    survivor.kill()
    write_to_primary(others, 1)
    for _ in range(missed_term_count):
        group.wait_until_in_sync()[1].run_cli("promote")
    for member in others:
        member.kill()
    etcd.restore_snapshot()
    survivor.start().run_cli("promote", "--force")
    write_page(survivor, 2)
    for member in others:
        member.start()
    group.wait_until_in_sync()
    others[0].run_cli("promote")
    assert read_write_id(others[0]) == 2


def test_forced_promotion_repeats_no_version(start_group):
    primary, standby, survivor = start_group().wait_until_in_sync()
    survivor.kill()
    write_pages(primary.connect(), range(1000))
    lost_version = write_page(primary, 1)
    primary.kill()
    standby.kill()
    survivor.start().run_cli("promote", "--force")
    assert write_page(survivor, 2) > lost_version
    survivor.restart(kill=True)
    assert read_write_id(Group([survivor]).wait_for_primary()) == 2


@pytest.mark.parametrize("min_copies", [1, 2])
def test_member_that_has_missed_its_removal_distrusts_a_restored_key(
    start_group, create_member, etcd, min_copies
):
    others = start_group(copies=min_copies, min_copies=min_copies).members
    with Forwarder() as member_link, Forwarder(etcd.port) as etcd_link:
        survivor = create_member(
            min_copies=min_copies, advertise=member_link.address, etcd=f"http://{etcd_link.address}"
        )
        member_link.target_port = survivor.start().port
        wait_until_confirmed(survivor, time.monotonic())
        save_current_key(etcd)
        member_link.target_port = etcd_link.target_port = None
        write_to_primary(others, 1)
        for member in others:
            member.kill()
        etcd.restore_snapshot()
        etcd_link.target_port = etcd.port
        assert collect_write_ids([survivor]) == set()
        assert "acknowledged after LSN" in survivor.run_cli("promote", "--force").stdout


def test_empty_member_with_init_does_not_block_a_lost_key(start_group, etcd):
    group = start_group()
    write_to_primary(group.members, 1)
    group.wait_until_in_sync()
    etcd.erase_data()
    for member in group.members:
        member.kill()
    founder, *others = group.members
    shutil.rmtree(founder.data_directory)
    etcd.start()
    founder.start()
    wait_until(lambda: read_key(etcd), "the key of a new group")
    for member in others:
        member.start()
    assert read_write_id(group.wait_until_in_sync()[0]) == 1


def test_standby_with_min_copies_1_takes_over_after_a_gap_in_its_connection_to_etcd(
    start_group, create_member, etcd
):
    (primary,) = start_group(copies=1, min_copies=1).members
    # The start time of etcd is known to within 3 s.
    min_confirmation_time = time.monotonic() + 3
    with Forwarder(etcd.port) as etcd_link:
        standby = create_member(min_copies=1, etcd=f"http://{etcd_link.address}").start()
        write_to_primary(Group([primary, standby]).wait_until_in_sync(), 1)
        wait_until_confirmed(standby, min_confirmation_time)
        etcd_link.target_port = None
        primary.kill()
        wait_until(lambda: not get_replication(standby)["etcd_reachable"])
        etcd_link.target_port = etcd.port
        assert read_write_id(Group([standby]).wait_for_primary()) == 1


def test_member_whose_log_is_far_ahead_delays_no_write(start_group, tmp_path):
    primary, standby = start_group(copies=2, min_copies=1).wait_until_in_sync()
    standby.stop()
    # Release 0.4.0 salvages a member's directory, which moves its LSN to the date.
    group_path = (standby.data_directory / "group").rename(tmp_path / "group")
    (standby.data_directory / "wal").unlink()
    run_cli("salvage", "--data-dir", standby.data_directory)
    group_path.rename(standby.data_directory / "group")
    wait_until_blocked(standby.start(), "start it with an empty directory")
    write_pages(primary.connect(socket_timeout=20), range(500))


@pytest.mark.parametrize("other_count", [1, 2])
def test_host_whose_copy_took_its_address_does_not_win(create_member, other_count):
    primary = create_member(init=True).start()
    with Forwarder() as forwarder:
        old_host, new_host = (create_member(advertise=forwarder.address) for _ in range(2))
        forwarder.target_port = old_host.start().port
        voter = create_member()
        wait_until_confirmed(old_host, time.monotonic())
        if other_count == 2:
            wait_until_confirmed(voter.start(), time.monotonic())
            voter.kill()
        write_to_primary([primary], 1)
        wait_until_confirmed(old_host, time.monotonic() + 0.6)
        save_disk(old_host)
        old_host.data_directory.with_name("snapshot").rename(new_host.data_directory)
        with pause_member(old_host):
            forwarder.target_port = new_host.start().port
            write_to_primary([primary, new_host], 2)
            primary.kill()
            new_host.kill()
            forwarder.target_port = old_host.port
        assert collect_write_ids([old_host, voter.start()]) == set()


@pytest.fixture
def forwarded_pair(create_member, etcd):
    """Yields a primary and its standby with --min-copies 1 and write 1, the forwarders to them, and
    their forwarders to etcd, which has a snapshot."""
    with contextlib.ExitStack() as stack:
        member_links = [stack.enter_context(Forwarder()) for _ in range(2)]
        etcd_links = [stack.enter_context(Forwarder(etcd.port)) for _ in range(2)]
        members = []
        for link, etcd_link in zip(member_links, etcd_links, strict=True):
            addresses = {"etcd": f"http://{etcd_link.address}", "advertise": link.address}
            members.append(create_member(init=not members, min_copies=1, **addresses).start())
            link.target_port = members[-1].port
        write_to_primary(members, 1)
        wait_until_confirmed(members[1], time.monotonic())
        save_current_key(etcd)
        yield members, member_links, etcd_links


def test_deposed_primary_distrusts_a_restored_key(forwarded_pair, etcd):
    (primary, standby), member_links, _ = forwarded_pair
    with pause_member(primary):
        member_links[0].target_port = None
        write_to_primary([standby], 2)
        standby.kill()
        etcd.restore_snapshot()
    assert collect_write_ids([primary]) == set()
    wait_until_blocked(primary, "promote --force")


def test_deposed_primary_repeats_no_removal_with_a_restored_key(forwarded_pair, etcd):
    (primary, standby), member_links, etcd_links = forwarded_pair
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        etcd_links[0].target_port = silent_server.getsockname()[1]
        for link in member_links:
            link.target_port = None
        write_to_primary([standby], 2)
        standby.kill()
        etcd.restore_snapshot()
        etcd_links[0].target_port = etcd.port
    wait_until(lambda: get_replication(primary)["etcd_reachable"])
    assert collect_write_ids([primary]) == set()


@pytest.mark.parametrize("moved_index", [0, 1], ids=["primary", "standby"])
def test_second_etcd_gives_no_second_primary(request, forwarded_pair, etcd, tmp_path, moved_index):
    members, member_links, etcd_links = forwarded_pair
    # The standby's second cluster has the ids of the first.
    second_etcd = Etcd(tmp_path, peer_url=etcd.peer_url if moved_index else None)
    request.addfinalizer(second_etcd.close)
    second_etcd.restore_snapshot(etcd)
    etcd_links[moved_index].target_port = second_etcd.port
    wait_until_confirmed(members[0], time.monotonic() + 1.5)
    for link in member_links:
        link.target_port = None
    collect_write_ids(members)
    for member in members:
        with contextlib.suppress(redis.ReadOnlyError):
            write_page(member, member.port)
    assert len(collect_write_ids(members, duration_s=0.2)) <= 1


def test_standby_distrusts_an_old_value_that_it_had_not_read(forwarded_pair, create_member, etcd):
    (primary, standby), member_links, etcd_links = forwarded_pair
    wait_until_confirmed(standby, time.monotonic() + 2)  # Beyond the error of etcd's start time.
    etcd_links[1].target_port = None
    third = create_member(min_copies=1).start()
    for member in third, standby:
        wait_until_confirmed(member, time.monotonic())
    key = read_key(etcd)
    for link in member_links:
        link.target_port = None
    third.kill()
    write_to_primary([primary], 2)
    primary.kill()
    etcd.run_etcdctl("put", f"/pagepool/groups/{GROUP_NAME}", json.dumps(key))
    etcd_links[1].target_port = etcd.port
    assert collect_write_ids([standby]) == set()


@pytest.mark.parametrize(
    "has_witness",
    [True, mark_open_bug(False, reason="etcd records the writes of one member only every 30 s")],
)
def test_recent_copy_of_the_only_in_sync_disk_does_not_serve(start_group, has_witness):
    (member,) = start_group(copies=1, min_copies=1).members
    write_to_primary([member], 1)
    save_disk(member)
    write_to_primary([member], 2)
    member.kill()
    restore_disk(member)
    if has_witness:
        member.start().restart(kill=True)  # The first start replaces the witness.
        wait_until_blocked(member, "this data directory is older")
    else:
        member.remove_host_witness()
        write_ids = wait_for_write_ids([member.start()])
        with mark_bug_assertion():
            assert write_ids == set()


@pytest.mark.parametrize(
    ("has_retired_member", "restores_directory"),
    [
        (False, False),
        (True, False),
        mark_open_bug(True, True, reason="two of three members confirm the key"),
    ],
)
def test_restored_key_does_not_hide_a_member_that_it_lacks(
    create_member, etcd, has_retired_member, restores_directory
):
    primary = create_member(init=True).start()
    voter = create_member()
    with Forwarder() as member_link, Forwarder(etcd.port) as etcd_link:
        survivor = create_member(advertise=member_link.address, etcd=f"http://{etcd_link.address}")
        member_link.target_port = survivor.start().port
        if has_retired_member:
            for member in survivor, voter.start():
                wait_until_confirmed(member, time.monotonic())
            voter.kill()
        write_to_primary([primary], 1)
        wait_until_confirmed(survivor, time.monotonic() + 0.5)
        (etcd.copy_directory if restores_directory else etcd.save_snapshot)()
        member_link.target_port = etcd_link.target_port = None
        successor = create_member().start()
        write_to_primary([primary], 2)
        primary.kill()
        successor.kill()
        (etcd.restore_directory if restores_directory else etcd.restore_snapshot)()
        member_link.target_port, etcd_link.target_port = survivor.port, etcd.port
        collect = wait_for_write_ids if restores_directory else collect_write_ids
        write_ids = collect([survivor, voter.start()])
    with mark_bug_assertion():
        assert write_ids == set()


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="a lease does not end while the clock is stopped"
)
def test_primary_whose_clock_stopped_in_a_pause_serves_no_stale_page(create_member, tmp_path):
    offset_path = tmp_path / "offset"
    offset_path.write_text("+0")
    [library_path] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    environment = {
        "LD_PRELOAD": library_path,
        "FAKETIME_TIMESTAMP_FILE": offset_path,
        "FAKETIME_NO_CACHE": 1,
        "NO_FAKE_STAT": 1,
    }
    prefix = ["env", *(f"{name}={value}" for name, value in environment.items())]
    primary = create_member(init=True, min_copies=1, command_prefix=prefix).start()
    standby = create_member(min_copies=1).start()
    Group([primary, standby]).wait_until_in_sync()
    write_to_primary([primary], 1)
    client = primary.connect()
    assert client.ping()  # A worker has the connection.
    worker_pids = primary.get_pids("worker")
    # The supervisor would replace the stopped replicator, whose successor ends the lease.
    other_pids = [row.pid for row in primary.list_process_tree() if row.pid not in worker_pids]
    wait_until_confirmed(standby, time.monotonic())  # It is removed if it delays a write.
    pause_time = time.monotonic()
    with pause_processes(other_pids):
        with pause_processes(worker_pids):
            write_to_primary([standby], 2)
            offset_path.write_text(f"{pause_time - time.monotonic():+}")
        write_ids = []
        with contextlib.suppress(redis.ReadOnlyError):
            write_ids = read_write_ids(client, [1])
    with mark_bug_assertion():
        assert write_ids == []
