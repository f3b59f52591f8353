"""The copy of the host witness can name a batch that is then abandoned. It is lowered before that
batch is erased, because a start refuses a log that ends below it."""

import errno
import signal
import time

import pytest
import redis

from fault.commit_cycles import (
    SHARED_FLUSH,
    STUCK_DURATION_MS,
    find_witness_copy,
    read_commit_lsn,
    read_witness_lsn,
    restart_host,
    send_write,
)
from fault.process_faults import signal_role
from fault.test_backup_completeness import export_write_ids, select_source
from harness.binaries import run_cli
from harness.group import Group
from harness.log_file import SMALL_LOG_OPTIONS, log_page
from harness.pages import make_page, read_write_ids, write_pages
from harness.wait import wait_until

STATE_FAULTS = {"stuck": ("delay", STUCK_DURATION_MS), "failed": ("fail", errno.EIO)}


@pytest.fixture
def options(file_system):
    directory = file_system.mount_directory
    return SMALL_LOG_OPTIONS | {"wal_dir": directory / "log", "state_dir": directory / "state"}


@pytest.fixture
def server(start_server, options):
    return start_server(**options)


def abandon_witnessed_batch(server, add_write_rule, inject_state_fault):
    """Returns the batch's LSN, the result of inject_state_fault(), which runs when the witness
    names the batch, and the rule that prevents the erasure."""
    lsn = log_page(server, 0, 1) + 3
    stuck_rule = add_write_rule("*/wal_commit", "fail_slowly", STUCK_DURATION_MS)
    failure_rule = add_write_rule("*/wal_commit", "fail", errno.EIO)
    connection = send_write(server)
    wait_until(lambda: read_witness_lsn(server) > lsn, "the witness of the batch")
    result = inject_state_fault()
    stuck_rule.remove()
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        connection.read_response()
    return lsn, result, failure_rule


def has_abandoned_image(file_system):
    with (file_system.backing_directory / "log/wal").open("rb") as file:
        return make_page(0, 2) in file.read(8 << 20)


def replace_wal_writer(server):
    pids = signal_role(server, "wal_writer", signal.SIGKILL)
    wait_until(lambda: set(server.get_pids("wal_writer")).difference(pids), "the successor")


def wait_for_resumption(server, timeout_s=30):
    wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume", timeout_s)


def hold_log_after_the_erasure(add_write_rule):
    """The empty batch that follows would take the log's end past the witness."""
    return add_write_rule("*/wal", "fail_slowly", STUCK_DURATION_MS, skip_count=1)


@pytest.mark.both_commit_cycles
@pytest.mark.parametrize("is_replaced", [False, True], ids=["same", "successor"])
@pytest.mark.parametrize("state_fault", STATE_FAULTS)
def test_erasure_waits_for_the_state_directory(
    file_system, server, add_write_rule, state_fault, is_replaced
):
    lsn, state_rule, commit_rule = abandon_witnessed_batch(
        server, add_write_rule, lambda: add_write_rule("/state/*", *STATE_FAULTS[state_fault])
    )
    state_rule.wait_until_fired()
    if is_replaced:
        replace_wal_writer(server)
    log_rule = hold_log_after_the_erasure(add_write_rule)
    commit_rule.remove()
    time.sleep(0.7)  # An erasure is attempted every 0.2 s.
    assert has_abandoned_image(file_system)
    assert read_witness_lsn(server) > lsn
    with pytest.raises(redis.ResponseError, match="nothing was written"):
        write_pages(server.connect(), [1])
    assert read_write_ids(server.connect(), [0]) == [1]

    state_rule.remove()
    wait_for_resumption(server)
    assert not has_abandoned_image(file_system)
    file_system.cut_power(seed=0)
    log_rule.remove()
    restart_host(file_system, server)
    assert read_write_ids(server.connect(), [0]) == [1]


@pytest.mark.parametrize("commit_cycle", [SHARED_FLUSH])
@pytest.mark.parametrize("is_replaced", [False, True], ids=["same", "successor"])
def test_late_write_does_not_raise_the_lowered_witness(
    file_system, server, add_write_rule, is_replaced
):
    lsn = log_page(server, 0, 1) + 3
    wait_until(lambda: read_witness_lsn(server) == lsn - 1, "the witness of the first write")
    name = find_witness_copy(server).name
    with (file_system.backing_directory / "state" / name).open("rb", buffering=0) as old_copy:
        old_bytes = old_copy.read()
        late_rule = add_write_rule("/state/*", "delay", STUCK_DURATION_MS, count=1)
        commit_rule = add_write_rule("*/wal_commit", "fail", errno.EIO)
        with pytest.raises(redis.ResponseError, match="UNKNOWN"):
            write_pages(server.connect(), [0], 2)
        if is_replaced:
            replace_wal_writer(server)
        log_rule = hold_log_after_the_erasure(add_write_rule)
        commit_rule.remove()
        wait_for_resumption(server)
        late_rule.remove()
        wait_until(lambda: old_copy.seek(0) == 0 and old_copy.read() != old_bytes, "the late write")
    file_system.cut_power(seed=3)  # It keeps every unsynced sector.
    log_rule.remove()
    restart_host(file_system, server)
    assert read_write_ids(server.connect(), [0]) == [1]


@pytest.mark.both_commit_cycles
@pytest.mark.parametrize("pattern", ["*/wal", "*/wal_commit"])
def test_dropped_write_of_an_erasure_is_repeated(file_system, server, add_write_rule, pattern):
    """Any program's failed sync can drop it, on a disk that is known to fail."""
    lsn = log_page(server, 0, 1) + 3
    stuck_rule = add_write_rule("*/wal_commit", "delay_reply", STUCK_DURATION_MS, count=1)
    commit_rule = add_write_rule("*/wal_commit", "fail", errno.EIO)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        write_pages(server.connect(), [0], 2)
    assert read_commit_lsn(server) > lsn
    drop_rule = add_write_rule(pattern, "tear", 0)
    stuck_rule.remove()
    commit_rule.remove()
    drop_rule.wait_until_fired()
    with pytest.raises(TimeoutError):
        wait_for_resumption(server, timeout_s=0.1)
    assert has_abandoned_image(file_system)
    drop_rule.remove()
    wait_for_resumption(server)
    assert not has_abandoned_image(file_system)
    assert read_commit_lsn(server) <= lsn


@pytest.mark.both_commit_cycles
def test_crash_before_the_lowering_leaves_a_log_that_reaches_the_witness(
    file_system, server, add_write_rule
):
    _, *rules = abandon_witnessed_batch(
        server, add_write_rule, lambda: add_write_rule("/state/*", *STATE_FAULTS["failed"])
    )
    file_system.cut_power(seed=3)
    for rule in rules:
        rule.remove()
    restart_host(file_system, server)
    assert read_write_ids(server.connect(), [0]) == [2]


@pytest.mark.both_commit_cycles
@pytest.mark.parametrize("state_fault", STATE_FAULTS)
def test_witness_that_was_never_raised_delays_no_resumption(server, add_write_rule, state_fault):
    log_page(server, 0, 1)
    state_rule = add_write_rule("/state/*", *STATE_FAULTS[state_fault])
    replace_wal_writer(server)
    state_rule.wait_until_fired()
    commit_rule = add_write_rule("*/wal_commit", "fail", errno.EIO)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        write_pages(server.connect(), [0], 2)
    commit_rule.remove()
    wait_for_resumption(server)
    write_pages(server.connect(), [0], 3)


@pytest.mark.both_commit_cycles
@pytest.mark.parametrize("option", ["--data-dir", "--server"])
def test_backup_succeeds_only_once_the_witnessed_batch_is_erased(
    server, add_write_rule, tmp_path, option
):
    _, *rules = abandon_witnessed_batch(
        server, add_write_rule, lambda: add_write_rule("/state/*", *STATE_FAULTS["failed"])
    )
    arguments = "backup", tmp_path / "backup", *select_source(server, option)
    assert "may never take effect" in run_cli(*arguments, expected_exit_code=1).stderr
    for rule in rules:
        rule.remove()
    wait_for_resumption(server)
    run_cli(*arguments)
    assert export_write_ids(tmp_path / "backup", [0]) == [1]


@pytest.mark.both_commit_cycles
def test_only_member_does_not_take_its_erased_log_for_an_older_disk(
    file_system, create_member, options, add_write_rule
):
    member = create_member(init=True, min_copies=1, **options).start()
    Group([member]).wait_for_primary()
    _, _, commit_rule = abandon_witnessed_batch(member, add_write_rule, lambda: None)
    log_rule = hold_log_after_the_erasure(add_write_rule)
    commit_rule.remove()
    wait_until(lambda: not has_abandoned_image(file_system), "the erasure")
    file_system.cut_power(seed=3)
    log_rule.remove()
    restart_host(file_system, member)
    Group([member]).wait_for_primary()
    assert "older copy" not in member.read_log()
    assert read_write_ids(member.connect(), [0]) == [1]
