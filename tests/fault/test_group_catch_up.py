"""A member with an empty, old, diverged or damaged disk ends up with the primary's pages."""

import fcntl
import itertools
import random
import shutil
import signal
import subprocess
import time

import psutil
import pytest
import redis

from harness.background import BackgroundLoop
from harness.binaries import BUILD_DIRECTORY, run_cli
from harness.group import GroupLoad, force_longest_log, wait_until_confirmed
from harness.pages import make_key, make_page, write_pages
from harness.processes import pause_processes
from harness.server import send_signal
from harness.wait import wait_until

PAGE_COUNT = 3000


def read_contents(member):
    """Returns the volumes, and the version and bytes of each page of the volume `main`."""
    pipeline = member.connect().pipeline(transaction=False)
    for page_number in range(PAGE_COUNT):
        pipeline.execute_command("PAGE.GET", make_key(page_number))
    return member.execute_command("VOLUME.LIST"), pipeline.execute()


def check_member(group, member):
    """Checks its page table, and then its disk."""
    expected = read_contents(group.wait_until_in_sync()[0])
    for _ in range(2):
        if group.wait_until_in_sync()[0] is not member:
            member.run_cli("promote")
        assert read_contents(member) == expected
        member.restart(kill=True)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_copy_under_load(start_group, disk):
    group = start_group(wal_size="64MiB")
    primary, member, _ = group.wait_until_in_sync()
    client = primary.connect()
    write_pages(client, range(PAGE_COUNT))
    client.execute_command("VOLUME.CREATE", "deleted", "1MiB")
    member.kill()
    if disk == "empty":
        shutil.rmtree(member.data_directory)
    client.execute_command("VOLUME.DELETE", "deleted")
    client.execute_command("VOLUME.CREATE", "created", "2MiB")
    for size in ("16MiB", "32MiB"):
        client.execute_command("VOLUME.RESIZE", "main", size)
    write_ids = itertools.count(2)
    for _ in range(10):  # More than the log holds.
        write_pages(client, range(1000), next(write_ids))
    with BackgroundLoop(lambda: write_pages(client, range(0, 2000, 7), next(write_ids)), 0.01):
        member.start()
        group.wait_until_in_sync()
    check_member(group, member)


def test_uncommitted_write_and_deletion_of_a_former_primary_are_undone(start_group):
    group = start_group()
    primary, *standbys = group.wait_until_in_sync()
    write_pages(primary.connect(), range(PAGE_COUNT))
    connections = [primary.connect().connection_pool.get_connection("SET") for _ in range(2)]
    for process in [entry for member in standbys for entry in member.list_process_tree()]:
        send_signal(process.pid, signal.SIGSTOP)
    connections[0].send_command("SET", make_key(0), make_page(0, 2))
    connections[1].send_command("VOLUME.DELETE", "main")
    connections[1].can_read(timeout=0.2)
    for member in group.members:
        member.kill()
    for member in standbys:
        member.start()
    # Restarted members otherwise wait for the log of every in-sync member.
    force_longest_log(standbys)
    assert group.wait_until_in_sync()[0].execute_command("GET", make_key(0)) == make_page(0)
    primary.start()
    check_member(group, primary)
    assert "copying the pages that differ" in primary.read_log()


def test_backup_of_a_member_fails_if_a_copy_overlaps_it(start_group, tmp_path):
    group = start_group(wal_size="64MiB")
    primary, member, _ = group.wait_until_in_sync()
    write_pages(primary.connect(), range(PAGE_COUNT))
    wait_until_confirmed(member, time.monotonic())  # It is removed if it delays a write.
    member.execute_command("POOL.CHECKPOINT")
    group.wait_until_in_sync()
    directory = tmp_path / "backup"
    command = [BUILD_DIRECTORY / "pagepool", "backup", directory, "--server", member.address]
    with subprocess.Popen([*command, "--max-rate", "8MiB"], stderr=subprocess.PIPE) as backup:
        wait_until(lambda: any(directory.glob("volumes/*.pages")), "the backup's first file")
        with pause_processes([backup.pid]):
            with pause_processes([process.pid for process in member.list_process_tree()]):
                for write_id in range(2, 12):  # More than the log holds.
                    write_pages(primary.connect(), range(1000), write_id)
                # Until then, the primary keeps those batches in memory for the member.
                message = f"cannot reach member {member.address}: no answer"
                wait_until(lambda: message in primary.read_log(), "the end of the member's stream")
            wait_until(lambda: member.read_log().count("copy from the primary is complete") == 2)
        assert b"has copied pages from its primary" in backup.communicate()[1]
    assert not (directory / "backup_manifest").exists()
    group.wait_until_in_sync()
    member.run_cli("backup", directory)


def test_incomplete_copy_is_neither_backed_up_nor_exported(start_group, tmp_path):
    primary, member, other = start_group().wait_until_in_sync()
    member.kill()
    shutil.rmtree(member.data_directory)
    primary.execute_command("VOLUME.RESIZE", "main", "512MiB")
    write_pages(primary.connect(), range(60000))
    member.start()
    wait_until(lambda: any(member.data_directory.glob("volumes/*.pages")), "the copy to begin")
    with pause_processes(
        [entry.pid for entry in primary.list_process_tree() + other.list_process_tree()]
    ):
        result = member.run_cli("backup", tmp_path / "backup", expected_exit_code=3)
        member.kill()
    assert "may lack acknowledged writes" in result.stderr
    for command in (["backup", tmp_path / "backup"], ["volume", "export", "main", tmp_path / "f"]):
        result = run_cli(*command, "--data-dir", member.data_directory, expected_exit_code=3)
        assert "incomplete copy" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "stop"])
@pytest.mark.parametrize("role", ["replicator", "wal_writer", "checkpointer"])
def test_services_are_replaced_during_a_copy(start_group, role, signal_number):
    group = start_group(wal_size="64MiB")
    primary, member, _ = group.wait_until_in_sync()
    write_pages(primary.connect(), range(64, PAGE_COUNT))
    generator = random.Random(1)
    with GroupLoad(group.addresses) as load:
        member.kill()
        shutil.rmtree(member.data_directory)
        member.start()
        for target in [member] * 3 + generator.choices(group.members, k=12):
            for pid in target.get_pids(role):
                send_signal(pid, signal_number)
            load.wait_for_writes(10)
    check_member(group, member)


def test_writes_do_not_wait_until_a_standby_has_freed_disk_space(start_group):
    primary, standby = start_group(copies=2).wait_until_in_sync()
    path = next(standby.data_directory.glob("volumes/*.pages"))
    with path.open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        primary.execute_command("VOLUME.RESIZE", "main", "1MiB")
        assert primary.connect(socket_timeout=5).set(make_key(0), make_page(0))
        assert path.stat().st_size > 1 << 20
    wait_until(lambda: path.stat().st_size == 1 << 20, "the truncation")


def test_standby_caches_the_pages_that_the_primary_reads(start_group):
    primary, standby = start_group(copies=2, pool_size="64MiB").wait_until_in_sync()
    primary.execute_command("VOLUME.RESIZE", "main", "256MiB")
    write_pages(primary.connect(), range(20000))
    for _ in range(3):
        read_contents(primary)
    replicator = psutil.Process(*standby.get_pids("replicator"))
    wait_until(lambda: replicator.io_counters().read_bytes >= PAGE_COUNT * 8192, "the warm-up")
    standby.run_cli("promote")
    read_contents(standby)
    assert standby.get_status()["miss_count"] <= PAGE_COUNT * 0.05


@pytest.mark.parametrize("index", [0, 1], ids=["primary", "promoted"])
def test_damaged_page_is_repaired(start_group, index):
    group = start_group(pool_size="64MiB")
    members = group.wait_until_in_sync()
    members[0].execute_command("VOLUME.RESIZE", "main", "256MiB")
    write_pages(members[0].connect(), range(20000))
    member = members[index]
    if index != 0:
        member.run_cli("promote")
    member.execute_command("POOL.CHECKPOINT")
    with next((member.data_directory / "volumes").glob("*.pages")).open("r+b") as file:
        file.write(b"damage")
    with pytest.raises(redis.ResponseError, match="checksum"):
        member.execute_command("GET", make_key(0))

    def is_repaired():
        pipeline = member.connect().pipeline(transaction=False)
        return pipeline.get(make_key(0)).execute(raise_on_error=False) == [make_page(0)]

    wait_until(is_repaired, "the repair")
