"""A shrink ends the attached processes that block it, and takes back what they hold."""

import contextlib
import ctypes
import mmap
import os
import signal

import psutil
import pytest
import redis

from harness.cgroups import freeze_process
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.processes import get_pool_memory_bytes
from harness.restarts import restart_in_place
from harness.wait import wait_until
from library.binding import Handle
from library.sqlite_client import start_child

WITHOUT_CAP_KILL = ("setpriv", "--bounding-set=-kill")


def stop_with_pins(handle):
    for page_number in range(0, 12_288, 64):
        handle.pin_page(page_number)
    signal.raise_signal(signal.SIGSTOP)


def stop_with_a_held_frame(handle):
    libc = ctypes.CDLL(None)
    memory = mmap.mmap(-1, PAGE_SIZE_BYTES)
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
    handler = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda _: signal.raise_signal(signal.SIGSTOP))
    libc.signal(signal.SIGSEGV, handler)
    assert libc.mprotect(address, PAGE_SIZE_BYTES, 0) == 0
    handle.call_function("write_page", handle.volume_id, 12_288, address)


@contextlib.contextmanager
def start_stopped_process(server, stop_process, is_other_user=False):
    """The process first fills more than the 64 MiB that a shrink retains."""

    def run_child():
        if is_other_user:
            os.setresuid(65534, 0, 65534)  # A signal needs the real or the saved user id.
        with Handle(server.socket_path) as handle:
            handle.write_pages(range(12_288), 1)
            stop_process(handle)

    child = start_child(run_child)
    try:
        wait_until(lambda: psutil.Process(child.pid).status() == psutil.STATUS_STOPPED)
        yield child
    finally:
        child.kill()
        child.join()


def test_shrink_kills_the_holder_of_pins_from_before_a_restart(start_server):
    server = start_server(pin_timeout_action="kill")
    with (
        start_stopped_process(server, stop_with_pins) as child,
        Handle(server.socket_path) as other,
    ):
        other.pin_page(12_000)
        restart_in_place(server)
        assert server.resize_pool("64MiB", "TIMEOUT", 2500)["killed_pids"] == [child.pid]
        assert get_pool_memory_bytes(server.process.pid) <= 66 * MIB


def test_shrink_rolls_back_if_it_may_not_kill_that_holder(start_server):
    server = start_server(command_prefix=WITHOUT_CAP_KILL, pin_timeout_action="kill")
    with start_stopped_process(server, stop_with_pins, is_other_user=True) as child:
        restart_in_place(server)
        with pytest.raises(redis.ResponseError, match=f"kill_not_permitted .* pid {child.pid} "):
            server.resize_pool("64MiB", "TIMEOUT", 2500)


def test_server_without_capabilities_kills_a_stalled_process_of_another_user(start_server):
    server = start_server(command_prefix=WITHOUT_CAP_KILL)
    with start_stopped_process(server, stop_with_a_held_frame, is_other_user=True) as child:
        assert server.resize_pool("64MiB")["killed_pids"] == [child.pid]
        child.join(30)
        assert child.exitcode == -signal.SIGKILL


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="no credential of the server matches the process"
)
def test_server_without_capabilities_kills_a_process_that_changed_its_user(start_server):
    def stop_as_other_user(handle):
        os.setresuid(65534, 0, 65534)
        stop_with_a_held_frame(handle)

    server = start_server(command_prefix=WITHOUT_CAP_KILL)
    with (
        start_stopped_process(server, stop_as_other_user) as child,
        mark_bug_assertion(redis.ResponseError),
    ):
        assert server.resize_pool("64MiB")["killed_pids"] == [child.pid]


def test_crash_of_the_server_signals_no_process_of_another_user(start_server):
    server = start_server(command_prefix=WITHOUT_CAP_KILL)
    with start_stopped_process(server, stop_with_pins, is_other_user=True) as child:
        server.restart(kill=True)
        os.kill(child.pid, signal.SIGCONT)
        child.join(30)
        assert child.exitcode == 0


def test_shrink_takes_the_frames_of_a_killed_process_that_cannot_exit(server):
    with start_stopped_process(server, stop_with_a_held_frame) as child, freeze_process(child.pid):
        assert server.resize_pool("64MiB", "TIMEOUT", 15_000)["killed_pids"] == [child.pid]
        assert child.is_alive()
