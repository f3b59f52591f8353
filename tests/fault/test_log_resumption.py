"""Writes resume by themselves once the log can be written again."""

import errno
import signal

import pytest
import redis

from fault.process_faults import signal_role
from harness.log_file import wait_for_idle_marker
from harness.pages import read_write_ids, write_pages
from harness.wait import wait_until

pytestmark = pytest.mark.both_commit_cycles


def wait_for_resumption(server):
    wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume", timeout_s=5)


@pytest.mark.parametrize("kills_wal_writer", [False, True])
@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO], ids=errno.errorcode.get)
def test_writes_resume_and_survive_a_crash(
    file_system, create_fuse_server, error_number, kills_wal_writer
):
    server = create_fuse_server().start()
    client = server.connect()
    write_pages(client, range(3))
    wait_for_idle_marker(server, client.execute_command("PAGE.GET", "main:2")[1] + 2)
    rule = file_system.add_rule("write", "*/wal", "fail", error_number, count=None)
    with pytest.raises(redis.ResponseError, match=r"UNKNOWN.*the log cannot be written"):
        write_pages(client, [0, 1], write_id=2)
    with pytest.raises(redis.ResponseError, match="nothing was written"):
        write_pages(client, [2], write_id=2)
    failed_lsn = server.get_status()["durable_lsn"]
    if kills_wal_writer:
        signal_role(server, "wal_writer", signal.SIGKILL)
    rule.remove()

    wait_for_resumption(server)
    # The header and the two images of the failed batch are skipped.
    wait_until(lambda: server.get_status()["durable_lsn"] >= failed_lsn + 5, "an empty batch")
    write_pages(client, [1], write_id=3)
    assert read_write_ids(client, range(3)) == [1, 3, 1]
    server.restart(kill=True)
    assert read_write_ids(server.connect(), range(3)) == [1, 3, 1]


def test_volume_operation_can_be_repeated(file_system, create_fuse_server):
    server = create_fuse_server().start()
    rule = file_system.add_rule("write", "*/wal", "fail", errno.ENOSPC, count=None)
    with pytest.raises(redis.ResponseError, match="No space left"):
        server.execute_command("VOLUME.CREATE", "second", "8MiB")
    rule.remove()

    wait_for_resumption(server)
    server.execute_command("VOLUME.CREATE", "second", "4MiB")
    volumes = server.execute_json_command("VOLUME.LIST")
    server.restart(kill=True)
    assert server.execute_json_command("VOLUME.LIST") == volumes
