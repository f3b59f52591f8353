"""A slow, failing or stuck state directory is reported, and pauses no client in a restart."""

import errno
import os

import pytest

from fault.test_host_witness_syncs import WITNESS_PATTERN, options  # noqa: F401
from harness.group import Group
from harness.pages import read_write_ids, write_pages
from harness.server_log import wait_for_log
from harness.wait import wait_until

# ruff: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")


@pytest.mark.parametrize(
    ("fault", "state", "recovery_message"),
    [
        (("delay", 30), "slow", "no longer delays writes"),
        (("delay", 200), "slow", "no longer delays writes"),
        (("fail", errno.EIO), "failing", "can be written again"),
    ],
    ids=["slow", "timeout", "failed"],
)
def test_faulty_witness_disk_is_reported_until_it_recovers(
    file_system, start_server, options, fault, state, recovery_message
):
    # The log's syncs take 10 ms, so that only the rule makes the witness the last to complete.
    server = start_server(data_dir=file_system.mount_directory / "data", **options)
    file_system.add_rule("sync", "/data/wal*", "delay", 10, count=None)
    client = server.connect()

    def write_until_state(expected_state):
        def has_state():
            write_pages(client, [0], 1)
            return server.get_status()["host_witness"]["state"] == expected_state

        wait_until(has_state, f"host_witness.state={expected_state}")
        return server.get_status()["host_witness"]

    write_until_state("ok")
    rule = file_system.add_rule("sync", WITNESS_PATTERN, *fault, count=None)
    try:
        status = write_until_state(state)
        assert "--state-dir" in status["remedy"]
        assert state == "failing" or status["delay_ms"] > 0
        wait_for_log(server, f"WARNING.*{status['remedy']}")
    finally:
        rule.remove()
    assert write_until_state("ok")["remedy"] is None
    wait_for_log(server, recovery_message)


def test_stuck_witness_sync_delays_no_start_of_a_member(file_system, create_member, options):
    member = create_member(init=True, min_copies=1, **options)
    rule = file_system.add_rule("sync", WITNESS_PATTERN, "delay", 600_000, count=None)
    try:
        write_pages(Group([member.start()]).wait_for_primary().connect(), [0], 1)
        rule.wait_until_fired()
    finally:
        rule.remove()


def test_restart_does_not_wait_for_a_stuck_witness_write(file_system, start_server, options):
    server = start_server(**options)
    client = server.connect(socket_timeout=30)
    wait_until(lambda: list(file_system.mount_directory.glob("*-????????")), "the copy")
    rule = file_system.add_rule("write", WITNESS_PATTERN, "delay", 600_000, count=None)
    try:
        write_pages(client, [0], 1)
        rule.wait_until_fired()
        server.run_cli("restart")
        assert read_write_ids(client, [0]) == [1]
    finally:
        rule.remove()


def test_restart_is_refused_while_the_witness_cannot_be_read(file_system, start_server, options):
    server = start_server(**options)
    client = server.connect(socket_timeout=30)
    wait_until(lambda: list(file_system.mount_directory.glob("*-????????")), "the copy")
    rule = file_system.add_rule("read", WITNESS_PATTERN, "delay", 600_000, count=None)
    try:
        result = server.run_cli("restart", expected_exit_code=3)
        assert "preflight_failed" in result.stdout + result.stderr
        write_pages(client, [0], 1)
    finally:
        rule.remove()
