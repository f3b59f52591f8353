"""A successor does all the work of a service that a kill cannot end."""

import contextlib
import os
import signal
import time

import psutil
import pytest

from fault.process_faults import stop_by_freezer, wait_for_exit
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.log_file import log_page
from harness.pages import read_write_ids, write_pages
from harness.wait import wait_until

PAGE_COUNT = 256
WAL_SIZE_MIB = 40
# Pages outside the verified load, which three laps of the log rewrite.
FILLER_PAGES = range(PAGE_COUNT, PAGE_COUNT + 64)
FILLER_WRITE_COUNT = 3 * WAL_SIZE_MIB * 2


@contextlib.contextmanager
def block_at_failpoint(file_system, server, name, **rule_options):
    """The process that reaches `name` stays in uninterruptible sleep until the end of the block."""
    (file_system.backing_directory / "blocker").write_text("x")
    delay = file_system.add_rule("read", "/blocker", "delay", 120_000)
    file_path = file_system.mount_directory / "blocker"
    rule = server.failpoints.arm(name, Action.READ_FILE, file_path=file_path, **rule_options)
    try:
        yield
        pid = rule.wait_until_fired()
        assert psutil.Process(pid).status() == psutil.STATUS_DISK_SLEEP
    finally:
        delay.remove()
    wait_for_exit(pid)


def write_three_laps(server):
    client = server.connect(socket_timeout=2)
    for write_id in range(1, FILLER_WRITE_COUNT + 1):
        write_pages(client, FILLER_PAGES, write_id)


def check_pages_survive_a_crash(server):
    page_numbers = range(FILLER_PAGES.stop)
    write_ids = read_write_ids(server.connect(), page_numbers)
    server.restart(kill=True)
    assert read_write_ids(server.connect(), page_numbers) == write_ids


@pytest.mark.parametrize(
    "name",
    [
        "wal_writer.during_publish",
        "checkpointer.after_write",
        "checkpointer.before_sync",
        "checkpointer.before_persist_tail",
        "spare.after_write",
    ],
)
def test_log_and_checkpoints_continue(file_system, start_server, modes, name):
    checkpoint_mode = "sequential" if name.startswith("spare") else "in-place"
    options = modes | {"checkpoint_mode": checkpoint_mode, "wal_size": f"{WAL_SIZE_MIB}MiB"}
    server = start_server(failpoints=True, **options)
    with VerifiedLoad(server, page_count=PAGE_COUNT), block_at_failpoint(file_system, server, name):
        # No later write supersedes these, so a round must copy them.
        write_pages(server.connect(), range(FILLER_PAGES.stop, 1024, 8))
        write_three_laps(server)
        server.connect(socket_timeout=10).execute_command("POOL.CHECKPOINT")
        server.connect(socket_timeout=2).execute_command("VOLUME.CREATE", "new", "1MiB")
    check_pages_survive_a_crash(server)


@pytest.mark.parametrize(
    "name", ["coordinator.after_drain", "coordinator.before_manifest", "coordinator.release"]
)
def test_resizes_continue(file_system, start_server, name):
    server = start_server(failpoints=True)
    with VerifiedLoad(server, page_count=PAGE_COUNT), block_at_failpoint(file_system, server, name):
        for size in ("64MiB", "192MiB", "64MiB"):
            reply = server.connect(socket_timeout=20).execute_command("POOL.RESIZE", size)
            assert b"committed" in reply
    check_pages_survive_a_crash(server)


def test_late_log_write_hits_only_skipped_blocks(file_system, create_fuse_server):
    server = create_fuse_server(wal_size=f"{WAL_SIZE_MIB}MiB", checkpoint_start_percent=80).start()
    log_page(server, 0, 1)
    [pid] = server.get_pids("wal_writer")
    delay = file_system.add_rule("write", "*/wal", "delay", 120_000, count=1)
    client = server.connect()  # The server drops the write of a closed connection.
    client.connection.send_command("SET", "main:1000", bytes(8192))
    delay.wait_until_fired()
    os.kill(pid, signal.SIGKILL)
    write_three_laps(server)
    delay.remove()
    wait_for_exit(pid)
    check_pages_survive_a_crash(server)


def test_log_passes_its_own_stuck_write(file_system, create_fuse_server):
    server = create_fuse_server(wal_size=f"{WAL_SIZE_MIB}MiB", checkpoint_start_percent=80).start()
    write_pages(server.connect(), [0])
    delay = file_system.add_rule("write", "*/wal", "delay", 120_000, count=1)
    write_three_laps(server)
    assert delay.get_fire_count() == 1
    delay.remove()
    check_pages_survive_a_crash(server)


@pytest.mark.parametrize("role", ["wal_writer", "checkpointer", "coordinator"])
def test_successor_of_a_frozen_service_gets_its_locks(start_server, modes, role):
    """With cgroup version 1, no thread of the service exits before the thaw."""
    server = start_server(wal_size=f"{WAL_SIZE_MIB}MiB", checkpoint_mode="sequential", **modes)
    write_pages(server.connect(), FILLER_PAGES)
    server.execute_command("POOL.CHECKPOINT")
    server.resize_pool("192MiB")
    [pid] = server.get_pids(role)
    with stop_by_freezer(pid):
        write_three_laps(server)
        assert b"committed" in server.connect(socket_timeout=20).execute_command(
            "POOL.RESIZE", "64MiB"
        )
        server.connect(socket_timeout=10).execute_command("POOL.CHECKPOINT")
    wait_for_exit(pid)
    check_pages_survive_a_crash(server)


def test_volume_write_in_flight_keeps_its_lock(file_system, create_fuse_server):
    server = create_fuse_server(checkpoint_mode="in-place").start()
    write_pages(server.connect(), [0], 1)
    [pid] = server.get_pids("checkpointer")
    delay = file_system.add_rule("write", "*.pages", "delay", 120_000, count=1)
    client = server.connect()
    client.connection.send_command("POOL.CHECKPOINT")
    delay.wait_until_fired()
    write_pages(server.connect(), [0], 2)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: set(server.get_pids("checkpointer")) - {pid})
    time.sleep(1)
    assert not client.connection.can_read()
    delay.remove()
    client.connection.read_response()
    server.execute_command("POOL.CHECKPOINT")
    check_pages_survive_a_crash(server)


def test_service_is_replaced_after_the_death_of_its_releaser(server, client):
    """Without a releaser, it would keep its file locks in a later uninterruptible sleep."""

    def list_releasers(excluded_pid=None):
        pids = set(server.get_pids("checkpointer")) - {excluded_pid}
        return [child for pid in pids for child in psutil.Process(pid).children()]

    [releaser] = wait_until(list_releasers)
    old_pid = releaser.ppid()
    releaser.kill()
    wait_until(lambda: list_releasers(old_pid), "a successor with a releaser", timeout_s=10)
    write_pages(client, [0])
    client.execute_command("POOL.CHECKPOINT")
