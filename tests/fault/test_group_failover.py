"""No fault of a group's members or of its etcd loses a write or yields a stale page."""

import os
import shutil
import signal

import pytest

from harness.background import BackgroundLoop
from harness.group import GroupLoad, get_replication, wait_until_blocked
from harness.processes import pause_processes
from harness.wait import wait_until
from library.binding import Batch, Code, Handle, make_page


@pytest.fixture
def group(start_group):
    return start_group()


@pytest.fixture
def load(group):
    return GroupLoad(group.addresses)


@pytest.mark.parametrize("indexes", [[0], [1], [0, 1], [1, 2], [0, 1, 2]], ids=str)
def test_killed_members_rejoin(group, load, indexes):
    with load:
        members = group.wait_until_in_sync()
        for index in indexes:
            members[index].kill()
        if len(indexes) == 1:
            load.wait_for_writes()
        for index in indexes:
            members[index].start()
        group.wait_until_in_sync()


@pytest.mark.parametrize("index", [0, 1], ids=["primary", "standby"])
def test_member_that_is_paused_beyond_its_lease_rejoins(group, load, index):
    with load:
        member = group.wait_until_in_sync()[index]
        with pause_processes([process.pid for process in member.list_process_tree()]):
            load.wait_for_writes()
        group.wait_until_in_sync()


def test_planned_promotions(group, load):
    with load:
        for _ in range(3):
            standby = group.wait_until_in_sync()[1]
            assert "is the primary" in standby.run_cli("promote").stdout
            assert get_replication(standby)["role"] == "primary"
            load.wait_for_writes()


@pytest.mark.parametrize("is_empty", [False, True], ids=["snapshot", "empty"])
def test_in_sync_member_with_an_old_disk_does_not_take_over(group, load, tmp_path, is_empty):
    with load:
        member = group.wait_until_in_sync()[1]
        member.stop()
        shutil.copytree(member.data_directory, tmp_path / "snapshot")
        member.start()
        group.wait_until_in_sync()
        member.run_cli("promote")
        load.wait_for_writes()
        for entry in group.members:
            entry.kill()
        shutil.rmtree(member.data_directory)
        if not is_empty:
            shutil.move(tmp_path / "snapshot", member.data_directory)
        wait_until_blocked(member.start(), "no complete copy" if is_empty else "compare its log")
        for entry in set(group.members) - {member}:
            entry.start()
        group.wait_until_in_sync()
        member.run_cli("promote")


def test_deferred_write_of_a_deposed_primary_is_never_flushed(group):
    primary, *standbys = group.wait_until_in_sync()
    with Handle(primary.socket_path) as writer, Handle(primary.socket_path) as reader:
        for handle in writer, reader:
            handle.call_function("set_commit_mode", 1)
        for member in standbys:
            member.kill()
        lost_version = writer.write_pages([1], 5).get_versions()[0]
        assert reader.read_page(1) == make_page(1, 5)
        for handle in writer, reader:
            handle.call_function("set_call_timeout", 100)
        assert writer.try_call("flush_writes") == reader.try_call("flush_writes") == Code.TIMEOUT
        with pause_processes([process.pid for process in primary.list_process_tree()]):
            for member in standbys:
                member.start()
            standbys[0].run_cli("promote", "--force")
        group.wait_until_in_sync()
        primary.run_cli("promote")

        assert not any(reader.read_page(1))
        for handle in writer, reader:
            handle.call_function("set_call_timeout", 10000)
            batch = Batch(handle.volume_id, [2], 6)
            assert handle.try_call("write_pages", *batch.arguments) == Code.UNAVAILABLE
            assert handle.try_call("flush_writes") == Code.OUTCOME_UNKNOWN
        assert writer.write_pages([1], 7).get_versions()[0] > lost_version
        writer.call_function("flush_writes")


@pytest.mark.parametrize("index", [0, 1], ids=["primary", "standby"])
def test_restart_of_a_member_fails_no_request(group, load, index):
    with load:
        primary = group.wait_until_in_sync()[0]
        client = primary.connect()
        client_id = client.client_id()
        with BackgroundLoop(lambda: client.set("main:100", client.get("main:100")), 0.001):
            for _ in range(3):
                group.wait_until_in_sync()[index].run_cli("restart")
                load.wait_for_writes()
        assert group.wait_until_in_sync()[0] is primary
        assert client.client_id() == client_id


def test_group_outlasts_etcd_and_restores_its_key(group, load, etcd):
    with load:
        primary, *standbys = group.wait_until_in_sync()
        etcd.erase_data()
        wait_until(lambda: not get_replication(primary)["etcd_reachable"])
        os.kill(*primary.get_pids("replicator"), signal.SIGKILL)
        load.wait_for_writes()
        etcd.start()
        standbys[0].run_cli("promote")
        group.wait_until_in_sync()[0].kill()
