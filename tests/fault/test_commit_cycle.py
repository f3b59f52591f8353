"""A reply follows a durable commit record and host witness, and they follow the read-back."""

import errno
import time

import pytest

from fault.commit_cycles import (
    SEPARATE_SYNCS,
    SEPARATE_WITNESS,
    SHARED_FLUSH,
    STUCK_DURATION_MS,
    WITNESS_TIMEOUT_MESSAGE,
    find_witness_copy,
    read_commit_lsn,
    read_witness_lsn,
    restart_host,
    send_write,
    wait_for_commit_cycle,
)
from fault.process_faults import wait_for_exit, wait_for_stop
from harness.failpoints import Action
from harness.log_file import SMALL_LOG_OPTIONS, log_page
from harness.pages import read_write_ids, write_pages
from harness.wait import wait_until

STEPS = ["after_sync", "after_read_back", "after_commit_record", "after_witness"]
ONLY_SHARED_FLUSH = pytest.mark.parametrize("commit_cycle", [SHARED_FLUSH])


@pytest.fixture
def server(file_system, start_server, commit_cycle, request):
    directory = file_system.mount_directory
    server = start_server(
        **SMALL_LOG_OPTIONS,
        data_dir=directory / "data",
        state_dir=None if commit_cycle == SEPARATE_WITNESS else directory / "state",
        failpoints="step" in request.fixturenames,
    )
    end_lsn = log_page(server, 0, 1) + 2
    # After a timeout of the witness, its write could trigger the test's fault.
    wait_until(lambda: read_witness_lsn(server) >= end_lsn, "the witness of the first write")
    return server


def check_write_is_durable(file_system, server, connection):
    """Cuts the power after the reply to send_write(server)."""
    copy_path = find_witness_copy(server)
    end_lsn = connection.read_response() + 2
    file_system.cut_power(seed=0)
    assert read_commit_lsn(server) >= end_lsn
    if read_witness_lsn(server, copy_path) < end_lsn:
        wait_until(lambda: WITNESS_TIMEOUT_MESSAGE in server.read_log(), "the witness's timeout")
    restart_host(file_system, server)
    assert read_write_ids(server.connect(), [0]) == [2]


@pytest.mark.parametrize("commit_cycle", [SEPARATE_SYNCS, SEPARATE_WITNESS, SHARED_FLUSH])
def test_both_records_are_durable_before_the_reply(file_system, server):
    check_write_is_durable(file_system, server, send_write(server))


@pytest.mark.both_commit_cycles
def test_power_loss_before_a_dropped_write_is_repeated_keeps_the_previous_page(file_system, server):
    """A record that preceded the read-back would make the start report the page as corrupt."""
    previous_lsn = read_commit_lsn(server)
    file_system.add_rule("write", "*/wal", "tear", 4096)
    repetition = file_system.add_rule(
        "write", "*/wal", "fail_slowly", STUCK_DURATION_MS, count=None
    )
    _connection = send_write(server)
    repetition.wait_until_fired()
    file_system.cut_power(seed=3)  # It keeps every unsynced sector.
    repetition.remove()
    server.kill()
    file_system.restore_power()
    assert read_commit_lsn(server) == previous_lsn
    assert read_witness_lsn(server) <= previous_lsn
    restart_host(file_system, server)
    assert read_write_ids(server.connect(), [0]) == [1]


@ONLY_SHARED_FLUSH
def test_records_that_a_failed_flush_discards_are_written_again(file_system, server):
    # The write of the batch includes its sync, so this is the flush of the records.
    rule = file_system.add_rule("sync", "*/wal", "fail", errno.EIO)
    connection = send_write(server)
    rule.wait_until_fired()
    check_write_is_durable(file_system, server, connection)


@ONLY_SHARED_FLUSH
def test_reply_waits_for_a_stuck_flush_of_the_records(file_system, server, request):
    previous_lsn = read_commit_lsn(server)
    rule = file_system.add_rule("sync", "*/wal", "delay", STUCK_DURATION_MS, count=None)
    request.addfinalizer(rule.remove)
    connection = send_write(server)
    rule.wait_until_fired()
    wait_until(lambda: read_commit_lsn(server) > previous_lsn, "the unflushed commit record")
    assert not connection.can_read(timeout=1.2)  # The flush is issued again after 0.5 s.
    assert read_write_ids(server.connect(), [0]) == [1]
    rule.remove()
    check_write_is_durable(file_system, server, connection)


@ONLY_SHARED_FLUSH
def test_failed_write_of_the_witness_fails_no_write(file_system, server):
    rule = file_system.add_rule("write", "/state/*", "fail", errno.EIO, count=None)
    end_lsn = log_page(server, 0, 2) + 2
    wait_until(lambda: server.get_status()["host_witness"]["state"] == "failing", "the status")
    rule.remove()
    wait_until(lambda: read_witness_lsn(server) == end_lsn, "a new copy")
    wait_for_commit_cycle(server, SHARED_FLUSH)


@ONLY_SHARED_FLUSH
def test_stuck_write_of_the_witness_stops_no_flush(file_system, server, request):
    rule = file_system.add_rule("write", "/state/*", "delay", STUCK_DURATION_MS, count=None)
    request.addfinalizer(rule.remove)
    previous_lsn = read_witness_lsn(server)
    client = server.connect(socket_timeout=30)
    for write_id in range(2, 20):
        write_pages(client, [0], write_id)
    end_lsn = log_page(server, 0, 20) + 2
    assert rule.get_fire_count() == 1
    assert read_commit_lsn(server) == end_lsn
    assert read_witness_lsn(server) <= previous_lsn + 3
    rule.remove()
    wait_until(lambda: read_witness_lsn(server) == end_lsn, "the witness to catch up")


@pytest.mark.both_commit_cycles
@pytest.mark.parametrize("action", [Action.KILL, Action.STOP], ids=["kill", "stop"])
@pytest.mark.parametrize("step", STEPS)
def test_successor_completes_the_cycle(file_system, server, step, action):
    rule = server.failpoints.arm(f"wal_writer.{step}", action)
    connection = send_write(server)
    wait_for_exit(rule.wait_until_fired())
    check_write_is_durable(file_system, server, connection)


@pytest.mark.both_commit_cycles
@pytest.mark.parametrize("step", STEPS)
def test_power_loss_during_the_cycle_keeps_the_flushed_batch(file_system, server, step):
    rule = server.failpoints.arm(f"wal_writer.{step}", Action.STOP)
    _connection = send_write(server)
    wait_for_stop(rule.wait_until_fired())
    time.sleep(0.05)  # For the requests in flight.
    file_system.cut_power(seed=1)
    restart_host(file_system, server)
    assert read_write_ids(server.connect(), [0]) == [2]
