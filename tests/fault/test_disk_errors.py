"""The disk reports errors: no acknowledged write is lost, and reads go on."""

import errno
import time

import pytest
import redis

from fault.disk_faults import cut_power_and_restart, wait_for_checkpoint
from harness.load import VerifiedLoad
from harness.pages import read_write_ids
from harness.recorder import IO_ERRORS, MAX_REQUEST_DURATION_S
from harness.resizer import Resizer
from harness.wait import wait_until

pytestmark = pytest.mark.both_commit_cycles


def assert_reads_are_served(server):
    client = server.connect(socket_timeout=MAX_REQUEST_DURATION_S)
    assert all(isinstance(result, int) for result in read_write_ids(client, range(0, 10240, 10)))


@pytest.mark.parametrize(
    ("operation", "pattern"),
    # Log and manifest writes include their sync.
    [("sync", "*.pages"), ("sync", "*.checksums"), ("write", "*/wal"), ("write", "*/manifest")],
)
def test_failed_sync_that_discards_its_data_loses_nothing(
    file_system, create_fuse_server, operation, pattern
):
    server = create_fuse_server().start()
    with VerifiedLoad(server) as load, Resizer(load, requires_commit=False):
        rule = file_system.add_rule(operation, pattern, "fail", errno.EIO)
        load.create_client().write_pages(range(100, 200))
        wait_for_checkpoint(load)
        assert rule.get_fire_count() == 1
        cut_power_and_restart(load, file_system, seed=0)


def test_full_disk_fails_only_volume_creation_and_extension(file_system, create_fuse_server):
    server = create_fuse_server().start()
    commands = [("VOLUME.CREATE", "second", "8MiB"), ("VOLUME.RESIZE", "main", "320MiB")]
    volumes = server.execute_json_command("VOLUME.LIST")
    rule = file_system.add_rule("allocate", "*", "fail", errno.ENOSPC, count=None)
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        for command in commands:
            with pytest.raises(redis.ResponseError, match="No space left"):
                server.execute_command(*command)
        resizer.wait_for_steps(2)
        cut_power_and_restart(load, file_system, seed=0)
        assert server.execute_json_command("VOLUME.LIST") == volumes
        rule.remove()
        for command in commands:
            server.execute_command(*command)


def test_disk_that_rejects_every_write_still_serves_reads(file_system, create_fuse_server):
    server = create_fuse_server().start()
    with VerifiedLoad(server, write_errors=IO_ERRORS) as load, Resizer(load, requires_commit=False):
        rule = file_system.add_rule("write", "*", "fail", errno.ENOSPC, count=None)
        message = wait_until(
            lambda: server.get_status()["write_error"], "write_error in the status"
        )
        assert "No space left" in message
        assert_reads_are_served(server)
        load.wait_for_progress()
        rule.remove()
        cut_power_and_restart(load, file_system, seed=1)
        load.create_client().write_pages([0])


def test_full_log_holds_writes_back_until_a_checkpoint_succeeds(file_system, create_fuse_server):
    server = create_fuse_server().start()

    def is_log_full():
        status = server.get_status()
        time.sleep(0.5)
        has_stopped = server.get_status()["durable_lsn"] == status["durable_lsn"]
        return has_stopped and status["log_used_bytes"] > status["log_bytes"] / 2

    with (
        VerifiedLoad(server, interval_s=0.002, write_errors=IO_ERRORS) as load,
        Resizer(load, requires_commit=False),
    ):
        with load.expect_outage(allows_disconnect=False):
            rule = file_system.add_rule("write", "*.pages", "fail", errno.EIO, count=None)
            wait_until(is_log_full, "a full log", timeout_s=80)
            load.wait_for_progress()  # The writes that wait for space get their errors.
            assert_reads_are_served(server)
            rule.remove()
            wait_for_checkpoint(load)
        load.create_client().write_pages([0])
        assert server.get_status()["kill_count"] == 0
        cut_power_and_restart(load, file_system, seed=1)
