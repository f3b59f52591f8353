"""The narrow cases that remain of fixed bugs."""

import contextlib
import datetime
import errno
import json
import os
import shutil
import signal
import time
from pathlib import Path

import psutil
import pytest
import redis

from e2e.test_wrong_clock import make_environment
from fault.raw_connection import RawConnection
from fault.test_group_handles import create_volumes
from fault.test_group_metadata_faults import MARKER_FAILURE, lose_volumes
from fault.test_group_outdated_members import (
    collect_write_ids,
    mark_open_bug,
    remove_mapped_witness,
    restore_disk,
    save_disk,
    wait_for_write_ids,
    write_to_primary,
)
from harness.binaries import run_cli
from harness.failpoints import Action
from harness.forwarder import Forwarder
from harness.group import (
    Group,
    get_replication,
    pause_member,
    wait_until_blocked,
    wait_until_confirmed,
)
from harness.log_file import SMALL_LOG_OPTIONS
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import read_write_ids, write_pages
from harness.wait import wait_until


def expect_failure(reason):
    return pytest.mark.xfail(raises=BugAssertionError, strict=True, reason=reason)


def remove_third_member(group):
    """Returns the primary, its standby and the killed third member. The first two have write 1."""
    *members, third = group.wait_until_in_sync()
    third.kill()
    write_to_primary(members, 1)
    start_time = time.monotonic()
    members = group.wait_until_in_sync()
    for member in members:  # An empty batch follows the write.
        wait_until_confirmed(member, start_time + 0.5)
    return *members, third


def assert_no_old_page(members):
    write_ids = wait_for_write_ids(members)
    with mark_bug_assertion():
        assert 1 not in write_ids


@expect_failure("an older copy without a host witness looks like a restarted standby")
def test_deposed_primary_admits_no_older_copy_on_another_host(create_member, etcd):
    with contextlib.ExitStack() as stack:
        links = {}
        for index in range(3):
            link = stack.enter_context(Forwarder())
            member = create_member(init=index == 0, advertise=link.address, **SMALL_LOG_OPTIONS)
            link.target_port = member.start().port
            member.address = link.address
            links[member] = link
        primary, standby, third = remove_third_member(Group(list(links)))
        with pause_member(primary):
            links[primary].target_port = None
            save_disk(standby)
            etcd.save_snapshot()
            write_to_primary([standby, third.start()], 2)
            standby.kill()
            third.kill()
            etcd.restore_snapshot()
            restore_disk(standby)
            standby.remove_host_witness()
            standby.start()
            links[primary].target_port = primary.port
        assert_no_old_page([primary, standby])


@expect_failure("without etcd's /metrics, only the local date shows the age of a confirmation")
def test_date_that_was_set_back_hides_no_restore_of_etcd(start_group, etcd, tmp_path):
    first, second, third = remove_third_member(start_group(**SMALL_LOG_OPTIONS))
    first.kill()
    etcd.save_snapshot()
    confirmation_time = int((first.data_directory / "group").stat().st_mtime)
    write_to_primary([second, third.start()], 2)
    second.kill()
    third.kill()
    second.remove_host_witness()
    shutil.rmtree(second.data_directory)
    etcd.restore_snapshot()

    offset_path = tmp_path / "offset"
    offset_path.write_text("-3600")
    [library_path] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    first.command_prefix = [
        "env",
        f"LD_PRELOAD={library_path}",
        f"FAKETIME_TIMESTAMP_FILE={offset_path}",
        "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "NO_FAKE_STAT=1",
    ]
    with Forwarder(etcd.port) as etcd_link:
        etcd_link.blocked_bytes = b"/metrics"
        first.options["etcd"] = f"http://{etcd_link.address}"
        second.start()
        first.start()
        wait_until(lambda: get_replication(first)["etcd_reachable"])

        def read_after_date_change():
            staging_path = offset_path.with_suffix(".new")
            staging_path.write_text(f"{confirmation_time - 2 - time.time():+}")
            staging_path.rename(offset_path)
            with contextlib.suppress(TimeoutError):
                return wait_until(lambda: collect_write_ids([first, second], 0.1), timeout_s=8)
            return set()

        # A new connection to etcd after that date needs another change.
        write_ids = set()
        with contextlib.suppress(TimeoutError):
            write_ids = wait_until(read_after_date_change, timeout_s=60)
    with mark_bug_assertion():
        assert 1 not in write_ids


@expect_failure("--witness-file has no number of the configuration")
def test_idle_host_that_returns_to_a_snapshot_does_not_serve_with_a_replaced_member(
    create_member, etcd, tmp_path
):
    group = Group([create_member(init=index == 0, **SMALL_LOG_OPTIONS) for index in range(3)])
    for member in group.members:
        member.options["witness_file"] = tmp_path / f"witness.{member.port}"
        member.start()
    idle, replaced, third = remove_third_member(group)
    replaced.kill()
    # The fourth member's copy skips an LSN. The crash precedes the next update of --witness-file.
    paths = idle.options["witness_file"], *idle.list_host_witness_files()
    host_files = {path: path.read_bytes() for path in paths}
    save_disk(idle)
    etcd.save_snapshot()

    successors = [third.start(), create_member(**SMALL_LOG_OPTIONS).start()]
    Group([idle, *successors]).wait_until_in_sync()
    idle.kill()
    write_to_primary(successors, 2)
    for member in successors:
        member.kill()

    etcd.restore_snapshot()
    restore_disk(idle)
    for path, contents in host_files.items():
        path.write_bytes(contents)
    remove_mapped_witness(idle)
    assert_no_old_page([idle.start(), replaced.start()])


@expect_failure("a volume command that has begun is not checked again")
def test_begun_truncation_of_a_closed_connection_discards_no_newer_write(start_server):
    server = start_server(**SMALL_LOG_OPTIONS, failpoints=True, stall_timeout="1h")
    client = server.connect()
    rule = server.failpoints.arm("volume.before_commit", Action.STOP)
    with RawConnection(server) as connection:
        connection.send_commands(("VOLUME.RESIZE", "main", 0))
        pid = rule.wait_until_fired()
        wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED)
    write_pages(client, [0], 2)
    os.kill(pid, signal.SIGCONT)
    client.execute_command("VOLUME.CREATE", "other", "1MiB")  # It follows the truncation.
    with mark_bug_assertion(redis.ResponseError):
        assert read_write_ids(client, [0]) == [2]


@expect_failure("two markers at one index can have the same use count")
def test_second_restore_reuses_no_volume_id_of_the_first(start_server, tmp_path):
    server = start_server(**SMALL_LOG_OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    start_date = datetime.datetime.now(datetime.UTC)
    volume_ids = []
    # The use count repeats after 16,381 ms.
    for offset_s in 60, 60 + 16381:
        server.stop()
        shutil.rmtree(server.data_directory)
        date = start_date + datetime.timedelta(seconds=offset_s)
        environment = make_environment(f"{date:%F %T}") | {"TZ": "UTC"}
        run_cli(
            "restore", tmp_path / "backup", "--data-dir", server.data_directory, env=environment
        )
        volume_ids.append(create_volumes(server.start(), f"restore{offset_s}_"))
    with mark_bug_assertion():
        assert not volume_ids[0] & volume_ids[1]


@pytest.mark.parametrize(
    "has_new_token", [True, mark_open_bug(False, reason="leases raise the Raft index again")]
)
def test_leases_do_not_hide_a_restore_of_etcd(create_member, etcd, has_new_token):
    primary = create_member(init=True, **SMALL_LOG_OPTIONS).start()
    retired = create_member(**SMALL_LOG_OPTIONS)
    with Forwarder() as member_link, Forwarder(etcd.port) as etcd_link:
        addresses = {"advertise": member_link.address, "etcd": f"http://{etcd_link.address}"}
        survivor = create_member(**addresses, **SMALL_LOG_OPTIONS)
        member_link.target_port = survivor.start().port
        for member in survivor, retired.start():
            wait_until_confirmed(member, time.monotonic())
        primary.run_cli("promote")
        retired.kill()
        write_to_primary([primary], 1)
        wait_until_confirmed(survivor, time.monotonic() + 0.5)
        etcd.save_snapshot()
        member_link.target_port = etcd_link.target_port = None
        successor = create_member(**SMALL_LOG_OPTIONS).start()
        write_to_primary([primary], 2)
        primary.kill()
        successor.kill()

        etcd.restore_snapshot(cluster_token="restored" if has_new_token else None)
        status = json.loads(etcd.run_etcdctl("endpoint", "status", "-w", "json"))[0]["Status"]
        for _ in range(status["header"]["revision"]):
            etcd.run_etcdctl("lease", "grant", "600")
        member_link.target_port, etcd_link.target_port = survivor.port, etcd.port
        members = [survivor, retired.start()]
        if has_new_token:
            assert collect_write_ids(members) == set()
            wait_until_blocked(survivor, "etcd may have been restored")
        else:
            assert_no_old_page(members)


@expect_failure("without a catalog entry, a new volume could get the id of a lost one")
def test_forced_promotion_serves_if_the_reserve_gives_no_space(create_member, file_system):
    member, _ = lose_volumes(create_member, file_system.mount_directory)
    file_system.add_rule("write", "*/catalog.*", "fail", errno.ENOSPC, count=None)
    with RawConnection(member) as connection:
        connection.send_commands(("POOL.PROMOTE", "FORCE"))
        wait_until(
            lambda: (
                MARKER_FAILURE in member.read_log() or get_replication(member)["role"] == "primary"
            )
        )
        role = get_replication(member)["role"]
    with mark_bug_assertion():
        assert role == "primary"
