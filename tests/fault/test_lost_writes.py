"""Nothing of a handle succeeds after an unreported lost write, and no lost write is confirmed."""

import contextlib
import errno
import signal

import pytest
import redis

from fault.process_faults import signal_role
from harness.binaries import run_cli
from harness.failpoints import Action
from harness.processes import pause_processes
from harness.wait import wait_until
from library.binding import Code, Handle, Operation, make_page

COMMIT_MODES = pytest.mark.parametrize("commit_mode", [0, 1], ids=["durable", "deferred"])


@pytest.fixture
def fuse_server(file_system, start_server):
    return start_server(data_dir=file_system.mount_directory / "data")


@contextlib.contextmanager
def fail_log_writes(file_system, server):
    rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
    yield
    wait_until(lambda: server.get_status()["write_error"], "the log failure")
    rule.remove()
    wait_until(lambda: not server.get_status()["write_error"], "writes to resume")


def poll_all_completions(handle):
    completions = {}
    while new_completions := handle.poll_completions(-1):
        completions |= new_completions
    return completions


def crash_at_failpoint(server, name, submit_writes):
    """Returns the result of submit_writes(), whose batch stops at the wal_writer's failpoint."""
    rule = server.failpoints.arm(f"wal_writer.{name}", Action.STOP, count=10**6)
    result = submit_writes()
    wait_until(lambda: rule.fire_count != 0, name)
    server.kill()
    rule.action = Action.DISARMED
    return result


def check_write_after_loss_fails(handle):
    _batch = handle.submit_request(Operation.WRITE, [2], 1, tag=2)
    assert handle.try_call("flush_writes") == Code.OUTCOME_UNKNOWN
    assert handle.try_write(2, 1) == Code.BUSY
    completions = poll_all_completions(handle)
    assert completions[1] in (Code.OUTCOME_UNKNOWN, Code.UNAVAILABLE)
    assert completions[2] == Code.UNAVAILABLE
    assert not any(handle.read_page(2))
    assert handle.try_write(2, 1) == handle.try_call("flush_writes") == Code.OK


@COMMIT_MODES
def test_no_write_survives_one_that_a_log_failure_lost(file_system, fuse_server, commit_mode):
    with Handle(fuse_server.socket_path) as handle:
        handle.call_function("set_commit_mode", commit_mode)
        with fail_log_writes(file_system, fuse_server):
            _batch = handle.submit_request(Operation.WRITE, [1], 1, tag=1)
        check_write_after_loss_fails(handle)


def test_no_write_survives_one_that_a_failover_lost(start_group):
    group = start_group()
    primary, *standbys = group.wait_until_in_sync()
    with Handle(primary.socket_path) as handle:
        with pause_processes([process.pid for process in primary.list_process_tree()]):
            _batch = handle.submit_request(Operation.WRITE, [1], 1, tag=1)
            group.wait_for_primary(standbys)
        group.wait_until_in_sync()
        primary.run_cli("promote")
        check_write_after_loss_fails(handle)


@COMMIT_MODES
def test_calls_fail_until_every_lost_write_is_polled(start_server, commit_mode):
    server = start_server(stall_timeout="1h")
    with Handle(server.socket_path) as handle:
        handle.call_function("set_commit_mode", commit_mode)
        signal_role(server, "wal_writer", signal.SIGSTOP)
        batches = [handle.submit_request(Operation.WRITE, [tag], 1, tag) for tag in range(17)]
        server.restart(kill=True)
        assert handle.try_call("rename_volume", handle.volume_id, b"new") == Code.UNAVAILABLE

        assert handle.poll_completions(-1) == dict.fromkeys(range(16), Code.UNAVAILABLE)
        assert handle.try_write(20, 1) == Code.BUSY
        arguments = Operation.WRITE, *batches[0].arguments, 0
        assert handle.try_call("submit_request", *arguments) == Code.BUSY
        assert handle.try_call("flush_writes") == Code.OUTCOME_UNKNOWN

        assert poll_all_completions(handle) == {16: Code.UNAVAILABLE}
        assert handle.read_pages(range(21)).get_versions() == [0] * 21
        assert handle.try_write(20, 1) == handle.try_call("flush_writes") == Code.OK


def test_loss_reaches_the_completions_that_were_not_polled(start_server):
    server = start_server(failpoints=True, stall_timeout="1h")
    with Handle(server.socket_path) as handle:

        def submit_requests():
            write = handle.submit_request(Operation.WRITE, [1], 1, tag=1)
            wait_until(lambda: any(handle.read_page(1)), "the deferred write")
            handle.call_function("prefetch_pages", handle.volume_id, 1, 1)  # It collects results.
            return write, handle.submit_request(Operation.READ, [1], tag=2)

        handle.call_function("set_commit_mode", 1)
        _write, read = crash_at_failpoint(server, "after_record", submit_requests)
        server.start()
        assert handle.try_call("flush_writes") == Code.OUTCOME_UNKNOWN
        assert poll_all_completions(handle) == {1: Code.UNAVAILABLE, 2: Code.OK}
        assert not any(read.buffers[0].raw)


@pytest.mark.parametrize(("name", "is_logged"), [("after_record", False), ("after_write", True)])
@pytest.mark.parametrize("change", ["smaller log", "adoptions"])
def test_write_gets_its_outcome_although_the_log_end_has_moved(
    start_server, tmp_path, change, name, is_logged
):
    # Each change moves the end by the size of the batch: 512 blocks, or 3.
    page_numbers = range(255 if change == "smaller log" else 1)
    server = start_server(failpoints=True, stall_timeout="1h", wal_size="128MiB")
    with Handle(server.socket_path) as handle:
        _batch = crash_at_failpoint(
            server, name, lambda: handle.submit_request(Operation.WRITE, page_numbers, 1)
        )
        if change == "smaller log":
            server.options["wal_size"] = "64MiB"
        else:
            for volume_name in ("first", "second", "third"):
                path = tmp_path / volume_name
                path.write_bytes(make_page(0, 1))
                run_cli("volume", "adopt", volume_name, path, "--data-dir", server.data_directory)
        server.start()
        assert handle.poll_completions(-1) == {0: Code.OK if is_logged else Code.UNAVAILABLE}
        assert handle.read_pages(page_numbers).has_sequence(1) == is_logged


def test_library_fences_fail_until_an_abandoned_write_is_erased(file_system, fuse_server):
    with Handle(fuse_server.socket_path) as handle:
        with fail_log_writes(file_system, fuse_server):
            with Handle(fuse_server.socket_path) as writer:
                assert writer.try_write(1, 1) == Code.OUTCOME_UNKNOWN
                assert handle.try_call("wait_for_writes") == Code.IO_ERROR
                assert handle.try_call("wait_for_orphaned_writes") == Code.IO_ERROR
            assert handle.try_call("wait_for_orphaned_writes") == Code.IO_ERROR
        handle.call_function("wait_for_writes")
        wait_until(lambda: fuse_server.get_status()["attached_count"] == 1, "the slot's release")


def test_client_kill_fails_until_an_abandoned_write_is_erased(file_system, fuse_server):
    writer, reader = fuse_server.connect(), fuse_server.connect()
    writer_id, reader_id = writer.client_id(), reader.client_id()
    with fail_log_writes(file_system, fuse_server):
        with pytest.raises(redis.ResponseError, match="UNKNOWN"):
            writer.set("main:1", make_page(1, 1))
        with pytest.raises(redis.ResponseError, match=r"IOERR.*can still take effect"):
            fuse_server.execute_command("CLIENT", "KILL", "ID", writer_id)
        assert fuse_server.execute_command("CLIENT", "KILL", "ID", reader_id) == 1
    assert fuse_server.execute_command("CLIENT", "KILL", "ID", writer_id) == 0
