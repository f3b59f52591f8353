"""The copy of the host witness is durable before a reply, and its disk fails no request."""

import errno
import os
import shutil
import signal

import pytest

from fault.commit_cycles import SEPARATE_SYNCS, SEPARATE_WITNESS, WITNESS_TIMEOUT_MESSAGE
from fault.test_group_outdated_members import remove_mapped_witness, restore_disk, save_disk
from harness.group import Group, wait_until_blocked
from harness.log_file import SMALL_LOG_OPTIONS
from harness.pages import read_write_ids, write_pages
from harness.server import SYSTEM_STATE_DIRECTORY, ServerExitedError
from harness.wait import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")

WITNESS_PATTERN = "/pagepool-witness-*"
# test_commit_cycle.py has the same faults for a witness that shares the log's flush.
COMMIT_CYCLES = pytest.mark.parametrize("commit_cycle", [SEPARATE_SYNCS, SEPARATE_WITNESS])


@pytest.fixture
def options(file_system):
    """The server's default state directory is `file_system`."""
    script = f'mount --bind {file_system.mount_directory} {SYSTEM_STATE_DIRECTORY} && exec "$@"'
    return SMALL_LOG_OPTIONS | {"command_prefix": ("unshare", "--mount", "sh", "-c", script, "sh")}


@COMMIT_CYCLES
@pytest.mark.parametrize("is_member", [False, True])
def test_rollback_to_the_last_write_before_a_power_loss_is_detected(
    request, file_system, create_server, options, is_member
):
    if is_member:
        server = request.getfixturevalue("create_member")(init=True, min_copies=1, **options)
    else:
        server = create_server(**options)
    # A reply that did not wait for the sync would precede the power loss.
    file_system.add_rule("sync", WITNESS_PATTERN, "delay", 15, count=None)

    def try_write_and_cut_power():
        """Returns False if this machine was so slow that the documented timeout ended the wait."""
        server.log_path.write_text("")
        server.start()
        if is_member:
            Group([server]).wait_for_primary()
        write_pages(server.connect(), [0], 1)
        save_disk(server)
        client = server.connect()
        write_pages(client, [0], 2)
        file_system.cut_power(seed=1)
        server.stop()
        file_system.restore_power()
        if WITNESS_TIMEOUT_MESSAGE not in server.read_log():
            return True
        shutil.rmtree(server.data_directory.with_name("snapshot"))
        return False

    wait_until(try_write_and_cut_power, "a write without a timeout of the sync", timeout_s=120)
    remove_mapped_witness(server)
    restore_disk(server)
    if is_member:
        wait_until_blocked(server.start(), "this data directory is older")
    else:
        with pytest.raises(ServerExitedError, match="this host has served"):
            server.start()


@COMMIT_CYCLES
@pytest.mark.parametrize(
    "fault", [("delay", 600_000), ("fail", errno.EIO)], ids=["stuck", "failed"]
)
def test_faulty_witness_disk_fails_no_write(file_system, start_server, options, fault):
    server = start_server(**options)
    client = server.connect(socket_timeout=30)
    rule = file_system.add_rule("sync", WITNESS_PATTERN, *fault, count=None)
    try:
        write_pages(client, [0], 1)
        rule.wait_until_fired()
        write_pages(client, [1], 2)
        os.kill(server.get_pids("wal_writer")[0], signal.SIGKILL)
        write_pages(client, [2], 3)
        assert read_write_ids(client, [0, 1, 2]) == [1, 2, 3]
    finally:
        rule.remove()


def test_stuck_witness_sync_delays_no_start_after_a_crash(file_system, start_server, options):
    server = start_server(**options)
    rule = file_system.add_rule("sync", WITNESS_PATTERN, "delay", 600_000, count=None)
    try:
        write_pages(server.connect(), [0], 1)
        rule.wait_until_fired()
        server.kill()
        # The stuck sync holds a lock of this file system, so the next start gets the real one.
        server.command_prefix = ()
        assert read_write_ids(server.start().connect(), [0]) == [1]
    finally:
        rule.remove()


def test_stuck_witness_creation_delays_no_start(file_system, create_server, options):
    server = create_server(**options)
    rule = file_system.add_rule("write", WITNESS_PATTERN, "delay", 600_000, count=None)
    try:
        server.launch()
        rule.wait_until_fired()
        assert server.connect(socket_timeout=1).ping()
        write_pages(server.connect(socket_timeout=2), [0], 1)
    finally:
        rule.remove()
