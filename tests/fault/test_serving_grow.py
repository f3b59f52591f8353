"""A grow caches pages in its new memory before its commit, and ends at the old or the new size."""

import ctypes
import mmap
import os
import signal
import time

import psutil
import pytest
import redis

from fault.process_faults import crash_and_restart
from harness.cgroups import create_cgroup
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.processes import get_pool_memory_bytes
from harness.wait import wait_until
from library.binding import Handle, make_page
from library.sqlite_client import start_child

OLD_BYTES, NEW_BYTES = 64 * MIB, 1152 * MIB
PAGE_COUNT = 12288  # 96 MiB: more than the old pool holds.
SERVER_OPTIONS = {"failpoints": True, "pool_size": OLD_BYTES, "stall_timeout": "60s"}


@pytest.fixture
def server(start_server, sampled_modes):
    return start_server(**SERVER_OPTIONS, **sampled_modes)


@pytest.fixture
def cgroup():
    with create_cgroup("memory") as cgroup:
        yield cgroup


def stop_serving_grow(server, *arguments):
    """Returns the coordinator, stopped in the second increment. The first one is in use."""
    rule = server.failpoints.arm("coordinator.after_raise_usable_size", Action.STOP, skip_count=1)
    server.resize_pool(NEW_BYTES, "ID", "grow", "NOWAIT", *arguments)
    coordinator = psutil.Process(rule.wait_until_fired())
    wait_until(lambda: coordinator.status() == psutil.STATUS_STOPPED, "a stopped coordinator")
    return coordinator


def cancel_grow(server, coordinator):
    connection = server.connect().connection
    submission = server.failpoints.arm("worker.after_control_submit", Action.SLEEP)
    connection.send_command("POOL.CANCEL")
    submission.wait_until_fired()
    coordinator.resume()
    assert b"rolled_back" in connection.read_response()


def assert_pool_size(server, expected_bytes):
    status = server.get_status()
    assert (status["pool_bytes"], status["resize"]) == (expected_bytes, None)
    assert get_pool_memory_bytes(server.process.pid) == expected_bytes


def test_new_memory_holds_pages_before_the_commit_and_through_a_takeover(server):
    with VerifiedLoad(server, PAGE_COUNT) as load:
        coordinator = stop_serving_grow(server)
        load.write_all_pages()
        status = server.get_status()
        assert status["pool_bytes"] == OLD_BYTES < status["resize"]["usable_bytes"]
        load.read_all_pages()
        coordinator.send_signal(signal.SIGKILL)
        assert server.resize_pool(NEW_BYTES, "ID", "grow")["outcome"] == "committed"
        load.read_all_pages()
        assert server.get_status()["miss_count"] == status["miss_count"]
        assert_pool_size(server, NEW_BYTES)


@pytest.mark.parametrize("name", ["rollback", "after_lower_limit", "during_drain", "after_punch"])
def test_cancellation_loses_no_page_although_its_coordinator_is_killed(server, name):
    with VerifiedLoad(server, PAGE_COUNT) as load:
        coordinator = stop_serving_grow(server)
        load.write_all_pages()
        rule = server.failpoints.arm(f"coordinator.{name}", Action.KILL)
        cancel_grow(server, coordinator)
        assert rule.fire_count == 1
        load.read_all_pages()
        assert_pool_size(server, OLD_BYTES)


def test_crash_restarts_with_the_old_size_and_every_page(server):
    with VerifiedLoad(server, PAGE_COUNT) as load:
        stop_serving_grow(server)
        load.write_all_pages()
        crash_and_restart(load)
        load.read_all_pages()
        assert_pool_size(server, OLD_BYTES)


def test_timeout_loses_no_page(server):
    with VerifiedLoad(server, PAGE_COUNT) as load:
        coordinator = stop_serving_grow(server, "TIMEOUT", 8000)
        load.write_all_pages()
        wait_until(lambda: server.get_status()["resize"]["elapsed_ms"] > 8000, "the timeout")
        coordinator.resume()
        with pytest.raises(redis.ResponseError, match="^ROLLEDBACK reason_code=timeout"):
            server.resize_pool(NEW_BYTES, "ID", "grow")
        load.read_all_pages()
        assert_pool_size(server, OLD_BYTES)


def test_memory_that_runs_out_loses_no_page(cgroup, start_server):
    server = start_server(**SERVER_OPTIONS, command_prefix=cgroup.command_prefix)
    with VerifiedLoad(server, PAGE_COUNT) as load:
        coordinator = stop_serving_grow(server)
        load.write_all_pages()
        cgroup.set_memory_limit(NEW_BYTES + 64 * MIB)
        coordinator.resume()
        with pytest.raises(redis.ResponseError, match="^REFUSED reason_code=insufficient_memory"):
            server.resize_pool(NEW_BYTES, "ID", "grow")
        load.read_all_pages()
        assert_pool_size(server, OLD_BYTES)
    assert server.get_status()["restart_count"] == 0


def test_rollback_keeps_pinned_pages_of_the_new_memory(server):
    coordinator = stop_serving_grow(server)
    with Handle(server.socket_path) as handle:
        handle.write_pages(range(PAGE_COUNT), 1)
        pins = {number: handle.pin_page(number) for number in range(PAGE_COUNT - 200, PAGE_COUNT)}
        cancel_grow(server, coordinator)
        assert server.get_status()["release_pending_bytes"] > 0
        handle.write_pages(range(PAGE_COUNT), 2)
        for number, pin in pins.items():
            assert ctypes.string_at(pin, PAGE_SIZE_BYTES) == make_page(number, 1)
    wait_until(lambda: server.get_status()["release_pending_bytes"] == 0, "the release")
    assert_pool_size(server, OLD_BYTES)


def stop_inside_a_write(socket_path):
    """Writes every page, and then stops itself while the library copies a page into a frame."""
    libc = ctypes.CDLL(None)
    buffer = mmap.mmap(-1, PAGE_SIZE_BYTES)
    buffer.write(make_page(PAGE_COUNT, 2))
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)))

    @ctypes.CFUNCTYPE(None, ctypes.c_int)
    def stop_process(_signal_number):
        signal.raise_signal(signal.SIGSTOP)
        libc.mprotect(address, PAGE_SIZE_BYTES, mmap.PROT_READ)

    with Handle(socket_path) as handle:
        os.setresuid(65534, 0, 65534)  # A server without CAP_KILL may not signal this process.
        handle.write_pages(range(PAGE_COUNT), 1)
        libc.signal(signal.SIGSEGV, stop_process)
        assert libc.mprotect(address, PAGE_SIZE_BYTES, 0) == 0
        handle.call_function("write_page", handle.volume_id, PAGE_COUNT, address)
        assert handle.read_page(PAGE_COUNT) == make_page(PAGE_COUNT, 2)


@pytest.mark.parametrize("is_grown_while_stopped", [False, True])
def test_rollback_ends_without_a_stopped_process_that_cannot_be_killed(
    start_server, is_grown_while_stopped
):
    stall_timeout_s = 8  # The server attempts the kill after it.
    options = SERVER_OPTIONS | {"stall_timeout": f"{stall_timeout_s}s"}
    server = start_server(**options, command_prefix=("setpriv", "--bounding-set=-kill"))
    coordinator = stop_serving_grow(server)
    child = start_child(stop_inside_a_write, server.socket_path)
    process = psutil.Process(child.pid)
    try:
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED, "a stopped writer")
        start_time = time.monotonic()
        cancel_grow(server, coordinator)
        assert time.monotonic() - start_time < stall_timeout_s + 2
        assert "cannot kill attached process" in server.read_log()
        status = server.get_status()
        assert (status["pool_bytes"], status["release_pending_bytes"]) == (OLD_BYTES, 2 * MIB)
        assert get_pool_memory_bytes(server.process.pid) == OLD_BYTES + 2 * MIB
        if is_grown_while_stopped:
            assert server.resize_pool(4 * OLD_BYTES)["outcome"] == "committed"
        with Handle(server.socket_path) as handle:
            for number in range(PAGE_COUNT):
                assert handle.read_page(number) == make_page(number, 1)
            handle.write_pages(range(PAGE_COUNT), 3)
    finally:
        process.resume()
    child.join()
    assert child.exitcode == 0
    for size_bytes in (2 * OLD_BYTES, OLD_BYTES):
        assert server.resize_pool(size_bytes)["outcome"] == "committed"
    wait_until(lambda: server.get_status()["release_pending_bytes"] == 0, "the release")
    assert_pool_size(server, OLD_BYTES)
    with Handle(server.socket_path) as handle:
        assert handle.read_page(PAGE_COUNT) == make_page(PAGE_COUNT, 2)
        for number in range(PAGE_COUNT):
            assert handle.read_page(number) == make_page(number, 3)
