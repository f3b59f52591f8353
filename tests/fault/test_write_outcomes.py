"""A library write that is in flight at a crash learns its outcome."""

import errno
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault.process_faults import restart_after_crash, signal_role
from harness.failpoints import Action
from harness.wait import wait_until
from library.binding import Batch, Code, Handle, Operation
from library.forked_call import call_in_child


@pytest.mark.parametrize("is_synchronous", [True, False])
@pytest.mark.parametrize(
    ("name", "is_logged"),
    [
        ("before_record", False),
        ("after_record", False),
        ("after_write", True),
        ("before_wake", True),
    ],
)
def test_conditional_write_takes_effect_once_or_says_that_it_did_not(
    start_server, name, is_logged, is_synchronous
):
    server = start_server(failpoints=True)
    with Handle(server.socket_path) as handle, ThreadPoolExecutor(max_workers=1) as executor:
        batch = Batch(handle.volume_id, [1, 2], sequence=1)

        def write_pages():
            if is_synchronous:
                return handle.try_call("write_pages_if_unchanged", *batch.arguments)
            handle.call_function(
                "submit_request", Operation.WRITE_IF_UNCHANGED, *batch.arguments, 0
            )
            return handle.poll_completions(-1)[0]

        rule = server.failpoints.arm(f"wal_writer.{name}", Action.KILL_INSTANCE)
        write = executor.submit(write_pages)
        restart_after_crash(server, rule)
        has_effect = is_logged or is_synchronous
        assert write.result() == (Code.OK if has_effect else Code.UNAVAILABLE)
        pages = handle.read_pages([1, 2])
        assert pages.has_sequence(1) == has_effect
        assert pages.get_versions() == batch.get_versions()


@pytest.mark.parametrize(("name", "is_logged"), [("after_record", False), ("after_write", True)])
def test_flush_reports_whether_a_deferred_write_was_recovered(start_server, name, is_logged):
    server = start_server(failpoints=True, stall_timeout="1h")
    with Handle(server.socket_path) as handle:
        handle.call_function("set_commit_mode", 1)
        # The crash must follow the write's return. A replacement stops there too.
        rule = server.failpoints.arm(f"wal_writer.{name}", Action.STOP, count=10**6)
        handle.write_pages([1, 2], 1)
        wait_until(lambda: rule.fire_count != 0, name)
        server.kill()
        rule.action = Action.DISARMED
        server.start()
        assert handle.try_call("flush_writes") == (Code.OK if is_logged else Code.OUTCOME_UNKNOWN)
        assert handle.read_pages([1, 2]).has_sequence(1) == is_logged


@pytest.mark.parametrize(("name", "is_logged"), [("after_record", False), ("after_write", True)])
def test_crash_races_with_the_return_of_a_deferred_write(start_server, name, is_logged):
    server = start_server(failpoints=True)
    with Handle(server.socket_path) as handle, ThreadPoolExecutor(max_workers=1) as executor:

        def write_and_flush():
            handle.write_pages([1, 2], 1)
            return handle.try_call("flush_writes")

        executor.submit(handle.call_function, "set_commit_mode", 1).result()
        rule = server.failpoints.arm(f"wal_writer.{name}", Action.KILL_INSTANCE)
        flush = executor.submit(write_and_flush)
        restart_after_crash(server, rule)
        # A write that has not returned by the crash is repeated.
        if flush.result() == Code.OK:
            assert handle.read_pages([1, 2]).has_sequence(1)
        else:
            assert (flush.result(), is_logged) == (Code.OUTCOME_UNKNOWN, False)
            assert handle.read_pages([1, 2]).get_versions() == [0, 0]


@pytest.mark.parametrize(("name", "is_logged"), [("after_record", False), ("after_write", True)])
def test_flush_reports_the_outcome_although_a_smaller_log_has_moved_the_end(
    start_server, name, is_logged
):
    page_numbers = range(255)  # The new log moves the end by the 512 blocks of this batch.
    server = start_server(failpoints=True, stall_timeout="1h", wal_size="128MiB")
    with Handle(server.socket_path) as handle:
        handle.call_function("set_commit_mode", 1)
        rule = server.failpoints.arm(f"wal_writer.{name}", Action.STOP, count=10**6)
        handle.write_pages(page_numbers, 1)
        wait_until(lambda: rule.fire_count != 0, name)
        server.kill()
        rule.action = Action.DISARMED
        server.options["wal_size"] = "64MiB"
        server.start()
        expected = Code.OK if is_logged else Code.OUTCOME_UNKNOWN
        assert call_in_child(lambda: handle.try_call("flush_writes")) == expected
        assert handle.try_call("flush_writes") == expected
        assert handle.read_pages(page_numbers).has_sequence(1) == is_logged


def test_write_is_unknown_at_once_if_the_start_cannot_report_it(start_server):
    server = start_server(stall_timeout="1h")
    with Handle(server.socket_path) as handle:
        handle.call_function("set_restart_timeout", 3_600_000)
        signal_role(server, "wal_writer", signal.SIGSTOP)
        _batch = handle.submit_request(Operation.WRITE, [1], sequence=1, tag=7)
        server.kill()
        (server.data_directory / "segment").unlink()
        server.start()
        assert handle.poll_completions(-1) == {7: Code.OUTCOME_UNKNOWN}


def test_log_failure_reaches_a_completion_that_was_not_polled(file_system, start_server):
    server = start_server(
        data_dir=file_system.mount_directory / "data", failpoints=True, stall_timeout="1h"
    )
    with Handle(server.socket_path) as handle:
        handle.call_function("set_commit_mode", 1)
        stop = server.failpoints.arm("wal_writer.after_record", Action.STOP, count=10**6)
        _batch = handle.submit_request(Operation.WRITE, [1], 1)
        wait_until(lambda: stop.fire_count != 0, "the batch")
        handle.call_function("prefetch_pages", handle.volume_id, 1, 1)  # It collects results.
        file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
        stop.action = Action.DISARMED
        signal_role(server, "wal_writer", signal.SIGKILL)
        wait_until(lambda: server.get_status()["write_error"], "the log failure")
        assert not any(server.execute_command("GET", "main:1"))
        assert handle.poll_completions(-1) == {0: Code.OUTCOME_UNKNOWN}
