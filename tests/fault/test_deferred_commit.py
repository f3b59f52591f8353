"""Deferred commits, and calls that end early, while the log is stalled or the server crashes."""

import contextlib
import ctypes
import errno
import random
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from fault.disk_faults import restart_after_power_loss, restart_with_empty_pool
from fault.process_faults import signal_role
from harness.binaries import BUILD_DIRECTORY
from harness.failpoints import Action
from harness.server import ServerExitedError, send_signal
from harness.wait import wait_until
from library.binding import Batch, Code, Handle, make_page


@pytest.fixture
def server(create_fuse_server):
    return create_fuse_server().start()


@pytest.fixture
def attach(server):
    def create_handle(commit_mode=0, timeout_ms=20_000):
        handle = stack.enter_context(Handle(server.socket_path))
        handle.call_function("set_commit_mode", commit_mode)
        handle.call_function("set_call_timeout", timeout_ms)
        return handle

    with contextlib.ExitStack() as stack:
        yield create_handle


def stall_log(file_system):
    return file_system.add_rule("write", "*/wal", "delay", 60_000, count=None)


def try_write(handle, page_number, sequence):
    batch = Batch(handle.volume_id, [page_number], sequence)
    return handle.try_call("write_pages", *batch.arguments)


def test_only_deferred_handles_read_before_the_commit(file_system, server, attach):
    writer, reader, durable_reader = attach(1), attach(1, 100), attach(0, 100)
    connection = server.connect().connection
    rule = stall_log(file_system)
    batch = writer.write_pages([1, 2], 5)
    writer.call_function("write_pages_if_unchanged", *batch.arguments)
    connection.send_command("GET", "main:1")

    assert reader.read_pages([1, 2]).get_versions() == batch.get_versions()
    page = ctypes.c_void_p()
    arguments = reader.volume_id, 2, ctypes.byref(page)
    version = reader.query_value("pin_page_with_version", ctypes.c_uint64, *arguments)
    assert (ctypes.string_at(page, 8192), version.value) == (
        make_page(2, 5),
        batch.get_versions()[1],
    )
    assert reader.try_call("flush_writes") == Code.TIMEOUT
    assert durable_reader.try_call("read_pages", *batch.arguments) == Code.TIMEOUT
    assert not any(durable_reader.read_page(3))
    assert not connection.can_read()

    rule.remove()
    writer.call_function("flush_writes")
    assert connection.read_response() == durable_reader.read_page(1) == make_page(1, 5)


@pytest.mark.parametrize("fault", ["power loss", "log failure"])
def test_loss_is_reported_before_the_next_write(file_system, server, attach, fault):
    writer, reader, other = attach(1), attach(1), attach(1)
    rule = file_system.add_rule("write", "*/wal", "fail_slowly", 300, count=None)
    [lost_version] = writer.write_pages([1], 5).get_versions()
    assert reader.read_page(1) == make_page(1, 5)
    if fault == "power loss":
        file_system.cut_power(0)
        rule.remove()
        restart_after_power_loss(server, file_system)
    else:
        wait_until(lambda: server.get_status()["write_error"], errno.errorcode[errno.EIO])
        rule.remove()
        wait_until(lambda: not server.get_status()["write_error"], "writes to resume")

    assert not any(other.read_page(1))
    assert other.write_pages([1], 6).get_versions()[0] > lost_version
    for handle in writer, reader:
        assert try_write(handle, 2, 7) == try_write(handle, 2, 7) == Code.UNAVAILABLE
        assert handle.try_call("delete_volume", handle.volume_id) == Code.UNAVAILABLE
        assert handle.try_call("flush_writes") == Code.OUTCOME_UNKNOWN
        assert try_write(handle, 3, 8) == handle.try_call("flush_writes") == Code.OK
    assert not any(other.read_page(2))


@pytest.mark.parametrize("failpoint", [None, "before_commit", "after_commit", "after_tail"])
def test_smaller_log_reuses_no_lost_version(file_system, create_fuse_server, failpoint):
    server = create_fuse_server(wal_size="128MiB", failpoints=True).start()
    with Handle(server.socket_path) as writer:
        writer.write_pages([0], 1)
        writer.call_function("set_commit_mode", 1)
        rule = file_system.add_rule("write", "*/wal", "fail_slowly", 300, count=None)
        lost_versions = writer.write_pages(range(400), 2).get_versions()
        file_system.cut_power(0)
    rule.remove()
    server.kill()
    file_system.restore_power()
    server.options["wal_size"] = "34MiB"
    if failpoint:
        server.failpoints.arm(f"log_replacement.{failpoint}", Action.KILL)
        with pytest.raises(ServerExitedError, match="exit code -9"):
            server.start()
    server.start().restart(kill=True)
    with Handle(server.socket_path) as handle:
        assert handle.read_page(0) == make_page(0, 1)
        assert handle.write_pages([0], 3).get_versions()[0] > max(lost_versions)
        server.restart(kill=True)
        assert handle.read_page(0) == make_page(0, 3)


@pytest.mark.parametrize("code", [Code.TIMEOUT, Code.INTERRUPTED], ids=lambda code: code.name)
def test_each_wait_can_be_ended(file_system, server, attach, code):
    handle = attach()
    handle.write_pages([1], 1)
    restart_with_empty_pool(server)
    handle.call_function("wait_for_writes")
    batch = Batch(handle.volume_id, [1], 2)

    def end_call(*arguments):
        handle.call_function("set_call_timeout", 100 if code == Code.TIMEOUT else 20_000)
        delay_s = 20 if code == Code.TIMEOUT else 0.3
        timer = threading.Timer(delay_s, handle.call_function, ["interrupt_call"])
        timer.start()
        result = handle.try_call(*arguments)
        timer.cancel()
        handle.call_function("set_call_timeout", 0)
        return result

    rules = file_system.add_rule("read", "*", "delay", 60_000, count=None), stall_log(file_system)
    assert end_call("read_pages", *batch.arguments) == code
    assert end_call("pin_page", handle.volume_id, 1, ctypes.byref(ctypes.c_void_p())) == code
    assert end_call("write_pages", *batch.arguments) == Code.OUTCOME_UNKNOWN
    assert end_call("wait_for_writes") == code
    assert end_call("rename_volume", handle.volume_id, b"second") == Code.OUTCOME_UNKNOWN
    assert end_call("delete_volume", handle.volume_id) == code
    for rule in rules:
        rule.remove()
    handle.call_function("wait_for_writes")
    handle.write_pages([2], 3)
    assert handle.read_page(1) == make_page(1, 2)
    assert batch.get_versions() == [0]
    server.stop()
    assert end_call("read_pages", *batch.arguments) == code


def test_extension_never_truncates(attach):
    handle = attach()
    volume_id = handle.query_value("create_volume", ctypes.c_uint32, b"second", 10).value
    for page_count, expected_count in (20, 20), (15, 20):
        handle.call_function("extend_volume", volume_id, page_count)
        size = handle.query_value("get_volume_size", ctypes.c_uint64, volume_id)
        assert size.value == expected_count


@pytest.mark.parametrize("is_sequential", [True, False])
def test_only_sequential_reads_are_read_ahead(file_system, server, attach, is_sequential):
    handle = attach()
    handle.write_pages(range(1024), 1)
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    rule = file_system.add_rule("read", "*.pages", "delay", 1, count=None)
    page_numbers = range(0, 1024, 1 if is_sequential else 8)
    assert all(handle.read_page(number) == make_page(number, 1) for number in page_numbers)
    assert rule.get_fire_count() in (range(1, 256) if is_sequential else range(128, 136))


def test_engine_keeps_its_balances_and_commits(file_system, server, fault_seed):
    generator = random.Random(fault_seed)
    options = "--backends=32", "--accounts-per-branch=1000", "--seconds=8"
    command = BUILD_DIRECTORY / "tpcb", *options, "deferred", server.socket_path
    with subprocess.Popen(command, stdout=subprocess.PIPE) as engine:
        children_path = Path(f"/proc/{engine.pid}/task/{engine.pid}/children")
        wait_until(children_path.read_text, "the backends")
        for seed in range(4):
            server.resize_pool(("64MiB", "128MiB")[seed % 2])
            signal_role(server, "wal_writer", signal.SIGKILL)
            for pid in children_path.read_text().split():
                if generator.random() < 0.3:
                    send_signal(int(pid), signal.SIGKILL)
            time.sleep(0.5)
            file_system.cut_power(seed)
            restart_after_power_loss(server, file_system)
        output, _ = engine.communicate()
    assert engine.returncode == 0
    assert float(output) > 10
