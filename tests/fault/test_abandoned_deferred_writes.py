"""No read returns the page from before a deferred write that can still take effect."""

import contextlib
import errno

import pytest
import redis

from harness.group import Group
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.processes import pause_processes
from harness.wait import wait_until
from library.binding import Batch, Code, Handle, make_page

OLD_SEQUENCE, NEW_SEQUENCE = 1, 2


@contextlib.contextmanager
def attach_deferred_writer(server):
    """Page 1 is durable with OLD_SEQUENCE."""
    with Handle(server.socket_path) as handle:
        handle.write_pages([1], OLD_SEQUENCE)
        handle.call_function("set_commit_mode", 1)
        handle.call_function("set_call_timeout", 60_000)
        yield handle


def returns_old_page(handle):
    handle.call_function("set_call_timeout", 100)
    batch = Batch(handle.volume_id, [1])
    result = handle.try_call("read_pages", *batch.arguments)
    handle.call_function("set_call_timeout", 60_000)
    return result == Code.OK and batch.has_sequence(OLD_SEQUENCE)


def abandon_deferred_write(handle, add_write_rule):
    """Its batch is in the log. Returns the rule that prevents the erasure."""
    rule = add_write_rule("*/wal_commit", "fail", errno.EIO)
    handle.write_pages([1], NEW_SEQUENCE)
    assert handle.try_call("flush_writes") == Code.OUTCOME_UNKNOWN
    return rule


def test_primary_with_a_failed_log_serves_no_older_page(create_member, file_system, add_write_rule):
    data_directory = file_system.mount_directory / "data"
    primary = create_member(init=True, data_dir=data_directory, stall_timeout="1h").start()
    standbys = [create_member().start(), create_member().start()]
    group = Group([primary, *standbys])
    assert group.wait_until_in_sync()[0] is primary
    replicator_pids = primary.get_pids("replicator")
    with attach_deferred_writer(primary) as handle:
        delay = add_write_rule("*/wal", "delay", 60_000)
        [version] = handle.write_pages([1], NEW_SEQUENCE).get_versions()
        wait_until(
            lambda: all(member.get_status()["durable_lsn"] > version for member in standbys),
            "the batch in the standbys' logs",
        )
        with pause_processes(replicator_pids):  # It would resign the term at once.
            add_write_rule("*/wal_commit", "fail", errno.EIO)
            delay.remove()
            assert handle.try_call("flush_writes") == Code.OUTCOME_UNKNOWN
            has_read_old_page = returns_old_page(handle)
            with contextlib.suppress(redis.ReadOnlyError):
                page = primary.execute_command("GET", "main:1")
                has_read_old_page |= page == make_page(1, OLD_SEQUENCE)
    page = group.wait_for_primary(standbys).execute_command("GET", "main:1")
    assert page == make_page(1, NEW_SEQUENCE)
    assert not has_read_old_page


def test_primary_serves_no_older_page_after_a_commit_timeout(
    monkeypatch, create_member, file_system, add_write_rule
):
    monkeypatch.setenv("PAGEPOOL_TEST_FEATURES", "majority")
    primary = create_member(init=True).start()
    standby = create_member(data_dir=file_system.mount_directory / "data").start()
    group = Group([primary, standby])
    assert group.wait_until_in_sync()[0] is primary
    with attach_deferred_writer(primary) as handle:
        delay = add_write_rule("*/wal", "delay", 120_000)
        handle.write_pages([1], NEW_SEQUENCE)
        assert handle.try_call("flush_writes") == Code.OUTCOME_UNKNOWN
        has_read_old_page = returns_old_page(handle)
        delay.remove()
    page = group.wait_until_in_sync()[0].execute_command("GET", "main:1")
    assert page == make_page(1, NEW_SEQUENCE)
    assert not has_read_old_page


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="reads go on before the batch is erased"
)
def test_instance_with_a_failed_log_serves_no_older_page(file_system, start_server, add_write_rule):
    server = start_server(data_dir=file_system.mount_directory / "data")
    with attach_deferred_writer(server) as handle:
        rule = abandon_deferred_write(handle, add_write_rule)
        has_read_old_page = returns_old_page(handle)
        server.kill()
        rule.remove()
        server.start()
        assert handle.read_page(1) == make_page(1, NEW_SEQUENCE)
    with mark_bug_assertion():
        assert not has_read_old_page


@pytest.mark.parametrize("is_erased", [False, True], ids=["applied", "erased"])
def test_read_after_a_successful_fence_is_final(
    file_system, start_server, add_write_rule, is_erased
):
    server = start_server(data_dir=file_system.mount_directory / "data")
    expected_page = make_page(1, OLD_SEQUENCE if is_erased else NEW_SEQUENCE)
    with attach_deferred_writer(server) as handle:
        rule = abandon_deferred_write(handle, add_write_rule)
        assert handle.try_call("wait_for_writes") == Code.IO_ERROR
        if not is_erased:
            server.kill()
        rule.remove()
        if not is_erased:
            server.start()
        wait_until(lambda: handle.try_call("wait_for_writes") == Code.OK, "a successful fence")
        assert handle.read_page(1) == expected_page
        server.restart(kill=True)
        assert handle.read_page(1) == expected_page
