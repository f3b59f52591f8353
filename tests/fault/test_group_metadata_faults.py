"""A member cannot store a volume or the group's configuration, or loses what it has stored."""

import errno
import os
import re
import shutil
import signal
import time

import psutil
import pytest

from fault.raw_connection import RawConnection
from fault.test_group_handles import create_volumes
from fault.test_group_outdated_members import (
    collect_write_ids,
    read_write_id,
    restore_disk,
    save_disk,
    wait_for_primary_or_obstacle,
    write_to_primary,
)
from harness.failpoints import Action
from harness.forwarder import Forwarder
from harness.group import Group, get_replication, wait_until_blocked, wait_until_confirmed
from harness.log_file import SMALL_LOG_OPTIONS
from harness.loop_device import mount_image
from harness.pages import PAGE_SIZE_BYTES, make_page
from harness.small_disk import MKFS_OPTIONS, SmallDisk
from harness.wait import wait_until

OPTIONS = SMALL_LOG_OPTIONS | {"min_copies": 1}
MARKER_FAILURE = "the forced promotion waits until it can skip the ids of lost volumes"


def lose_volumes(create_member, directory):
    """Returns a running member in `directory`, and the ids of the volumes that it has missed."""
    first = create_member(init=True, **OPTIONS).start()
    second = create_member(data_dir=directory / "data", **OPTIONS).start()
    Group([first, second]).wait_until_in_sync()
    first.run_cli("promote")
    second.stop()
    write_to_primary([first], 1)
    lost_ids = create_volumes(first, "lost")
    first.stop()
    return second.start(), lost_ids


def force_promotion(member):
    """Its reply is UNKNOWN after 8 s, but the promotion continues."""
    member.run_cli("promote", "--force", expected_exit_code=None)


def test_forced_promotion_on_a_full_disk_skips_the_lost_volume_ids(create_member, tmp_path):
    with mount_image(tmp_path / "image", "200M", tmp_path / "disk", options=MKFS_OPTIONS["ext4"]):
        member, lost_ids = lose_volumes(create_member, tmp_path / "disk")
        disk = SmallDisk(tmp_path / "disk")
        disk.fill_space()
        force_promotion(member)
        write_to_primary([member], 2)
        disk.free_space()
        assert not lost_ids & create_volumes(member, "new")
        member.kill()


def test_forced_promotion_waits_for_its_catalog(create_member, file_system):
    member, lost_ids = lose_volumes(create_member, file_system.mount_directory)
    rule = file_system.add_rule("write", "*/catalog.*", "fail", errno.EIO, count=None)
    with member.connect() as client:
        client.connection.send_command("POOL.PROMOTE", "FORCE")
        wait_until(lambda: MARKER_FAILURE in member.read_log(), MARKER_FAILURE)
        wait_until_blocked(member, "forced promotion")
        rule.remove()
        write_to_primary([member], 2)
    assert not lost_ids & create_volumes(member, "new")


@pytest.mark.parametrize("loses_key", [False, True])
def test_member_that_has_not_stored_an_addition_waits_for_the_added_member(
    create_member, etcd, file_system, loses_key
):
    first = create_member(init=True, data_dir=file_system.mount_directory / "data", **OPTIONS)
    second = create_member(**OPTIONS)
    group = Group([first.start(), second.start()])
    group.wait_until_in_sync()
    first.run_cli("promote")
    second.kill()
    write_to_primary([first], 1)  # It follows the stored removal.
    assert sum(row["in_sync"] for row in get_replication(first)["members"]) == 1
    etcd.save_snapshot()

    rule = file_system.add_rule("write", "*/group", "fail", errno.EIO, count=None)
    wait_until_confirmed(second.start(), time.monotonic())
    first.kill()
    write_to_primary([second], 2)
    second.kill()
    rule.remove()
    if loses_key:
        etcd.erase_data()
        etcd.start()
    else:
        etcd.restore_snapshot()
    obstacle = "the etcd key is missing" if loses_key else f"its log with that of {second.address}"
    assert not wait_for_primary_or_obstacle([first.start()], obstacle)
    assert collect_write_ids([first], duration_s=1.5) == set()
    second.start().run_cli("promote", "--force")
    assert read_write_id(group.wait_until_in_sync()[0]) == 2


def test_member_with_an_emptied_directory_repeats_no_client_id(create_member):
    member = create_member(**OPTIONS)
    epochs = set()
    # Two random directories have the same 16 bits with a probability of 1 in 65,536.
    for _ in range(3):
        epochs.add(member.start().execute_command("CLIENT", "ID") >> 36)
        member.stop()
        shutil.rmtree(member.data_directory)
    assert len(epochs) > 1


def test_start_with_an_older_disk_does_not_lower_the_configuration_witness(start_group, etcd):
    group = start_group(copies=2, **OPTIONS)
    first, second = group.wait_until_in_sync()
    second.kill()
    write_to_primary([first], 1)
    snapshot_path = first.data_directory.with_name("snapshot")
    for index in range(2):
        if index == 1:
            first.restart()
            write_to_primary([first], 1)
        save_disk(first)
        snapshot_path.rename(snapshot_path.with_suffix(f".{index}"))
    etcd.save_snapshot()
    wait_until_confirmed(second.start(), time.monotonic())
    # `first` removes it again only once its disk has that addition.
    second.kill()
    wait_until(lambda: sum(row["in_sync"] for row in get_replication(first)["members"]) == 1)
    wait_until_confirmed(second.start(), time.monotonic())
    first.kill()
    write_to_primary([second], 2)
    second.kill()
    etcd.restore_snapshot()
    for index in range(2):
        snapshot_path.with_suffix(f".{index}").rename(snapshot_path)
        restore_disk(first)
        assert collect_write_ids([first.start()]) == set()
        wait_until_blocked(first, "promote --force")
        first.kill()


@pytest.mark.parametrize(
    ("size", "fault"), [("8MiB", ("allocate", "*/volumes/*")), (0, ("write", "*/catalog.*"))]
)
def test_new_term_removes_a_standby_that_lacks_the_space_for_an_earlier_volume(
    create_member, etcd, file_system, size, fault
):
    with Forwarder(etcd.port) as etcd_link:
        volumes = ["main=1MiB", *(f"volume{index}=0" for index in range(15))]  # One catalog block.
        options = SMALL_LOG_OPTIONS | {"etcd": f"http://{etcd_link.address}", "volume": volumes}
        healthy = [create_member(init=index == 0, **options).start() for index in range(2)]
        full = create_member(data_dir=file_system.mount_directory / "data", **options).start()
        group = Group([*healthy, full])
        group.wait_until_in_sync()
        healthy[0].run_cli("promote")
        group.wait_until_in_sync()
        file_system.add_rule(*fault, "fail", errno.EDQUOT, count=None)
        etcd_link.target_port = None  # So that no removal precedes the next term.
        with healthy[0].connect() as client:
            client.connection.send_command("VOLUME.CREATE", "new", size)
            wait_until(lambda: "cannot apply a volume operation" in full.read_log())
            for member in group.members:
                member.kill()
        etcd_link.target_port = etcd.port
        for member in group.members:
            member.start()
        write_to_primary(healthy, 1)


def test_restart_of_the_primary_waits_for_its_last_empty_batch(create_member, file_system):
    """Otherwise a standby has the longer log, and takes over after 3 s."""
    options = OPTIONS | {"failpoints": True, "stall_timeout": "1h"}
    member = create_member(init=True, data_dir=file_system.mount_directory / "data", **options)
    Group([member.start()]).wait_for_primary()
    client = member.connect()
    failpoint = member.failpoints.arm("restart.before_drain", Action.STOP)
    with RawConnection(member) as connection:
        connection.send_commands(("POOL.RESTART",))
        supervisor = psutil.Process(failpoint.wait_until_fired())
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        # The page is written, and then the empty batch that follows it fails twice.
        rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=2, skip_count=1)
        end_lsn = (
            client.execute_command("PAGE.SET", "main:1", make_page(1, 1)) + PAGE_SIZE_BYTES // 4096
        )
        rule.wait_until_fired()
        os.kill(supervisor.pid, signal.SIGCONT)
        assert b"restarted" in connection.read_reply()
    recovery = wait_until(lambda: re.search(r"epoch=2 .* durable_lsn=(\d+)", member.read_log()))
    assert int(recovery[1]) > end_lsn
