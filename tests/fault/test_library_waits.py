"""A library call honors its limits, and its waits harm neither its process nor other clients."""

import contextlib
import ctypes
import fcntl
import os
import select
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psutil
import pytest

from e2e.test_library_loading import list_descriptors
from fault.disk_faults import restart_with_empty_pool
from fault.process_faults import stop_by_freezer
from harness.failpoints import Action
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.processes import pause_supervisor
from harness.restarts import restart_in_place
from harness.wait import wait_until
from library.binding import Batch, Code, Completion, Handle, Operation, Page, make_page
from library.forked_call import call_in_child, start_child
from library.scenario import pause_wal_writer, repeat_in_background

LARGE_PAGE = bytes(32768)
SYS_PROCESS_MRELEASE = 448


@pytest.fixture
def server(start_server):
    return start_server(stall_timeout="1h")


@pytest.fixture
def server_with_stored_page(create_fuse_server):
    server = create_fuse_server().start()
    server.execute_command("SET", "main:1", make_page(1, 1))
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    return server


def test_poll_reports_a_call_timeout_and_an_interrupt(server):
    with Handle(server.socket_path) as handle:
        arguments = "poll_completions", (Completion * 1)(), 1, -1
        with pause_wal_writer(server):
            _batch = handle.submit_request(Operation.WRITE, [1], 1, tag=1)
            with repeat_in_background(lambda: handle.call_function("interrupt_call"), 0.05):
                assert handle.try_call(*arguments) == Code.INTERRUPTED
            handle.call_function("set_call_timeout", 50)
            assert handle.try_call(*arguments) == Code.TIMEOUT
        handle.call_function("set_call_timeout", 0)
        assert handle.poll_completions(-1) == {1: Code.OK}


def test_another_thread_takes_a_handle_over_after_a_timed_out_write(server):
    with Handle(server.socket_path) as handle, ThreadPoolExecutor(1) as executor:
        handle.call_function("set_call_timeout", 50)
        with pause_wal_writer(server):
            assert handle.try_write(1, 1) == Code.OUTCOME_UNKNOWN
        handle.call_function("set_call_timeout", 0)
        assert executor.submit(handle.read_page, 1).result() == make_page(1, 1)
        assert handle.write_pages([1], 2).get_versions() == handle.read_pages([1]).get_versions()


def test_submission_does_not_wait_for_a_paused_supervisor(server):
    with Handle(server.socket_path) as handle:
        handle.query_value("get_poll_descriptor", ctypes.c_int)
        with pause_wal_writer(server), pause_supervisor(server):
            start_time = time.monotonic()
            _batch = handle.submit_request(Operation.WRITE, [1], 1, tag=1)
            assert time.monotonic() - start_time < 4
        assert handle.poll_completions(-1) == {1: Code.OK}


def test_restart_timeout_applies_during_a_restart_in_place(start_server):
    server = start_server(failpoints=True)
    with Handle(server.socket_path) as handle, ThreadPoolExecutor(1) as executor:
        handle.call_function("set_restart_timeout", 0)
        rule = server.failpoints.arm("recovery.before_epoch_commit", Action.STOP)
        restart = executor.submit(restart_in_place, server)
        supervisor = psutil.Process(rule.wait_until_fired())
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED, "the stop")
        start_time = time.monotonic()
        batch = Batch(handle.volume_id, [1])
        result = handle.try_call("submit_request", Operation.READ, *batch.arguments, 0)
        duration_s = time.monotonic() - start_time
        supervisor.resume()
        restart.result()
        assert result == Code.UNAVAILABLE
        assert duration_s < 4
        assert handle.try_write(1, 1) == Code.OK


def test_stuck_read_does_not_delay_calls_after_a_restart(file_system, server_with_stored_page):
    server = server_with_stored_page
    with Handle(server.socket_path) as handle:
        rule = file_system.add_rule("read", "*.pages", "delay", 30_000)
        handle.call_function("prefetch_pages", handle.volume_id, 1, 1)
        rule.wait_until_fired()
        restart_in_place(server)
        start_time = time.monotonic()
        assert handle.read_page(1) == make_page(1, 1)
        assert time.monotonic() - start_time < 10
        rule.remove()


def hold_lease(server, pipe):
    """Another open of the volume's file blocks until the lease is released."""
    [pages_path] = server.data_directory.glob("volumes/*.pages")
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
    fcntl.fcntl(os.open(pages_path, os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
    pipe.send("leased")
    signal.sigwait([signal.SIGIO])
    pipe.send("opening")
    signal.pause()


def test_shrink_does_not_kill_a_process_that_opens_a_file(file_system, server_with_stored_page):
    server = server_with_stored_page
    with contextlib.ExitStack() as stack:
        holder, lease_pipe = stack.enter_context(start_child(partial(hold_lease, server)))
        assert lease_pipe.recv() == "leased"
        _, page_pipe = stack.enter_context(
            start_child(lambda pipe: pipe.send(Handle(server.socket_path).read_page(1)))
        )
        assert lease_pipe.recv() == "opening"
        assert server.resize_pool("64MiB")["killed_pids"] == []
        holder.kill()
        assert page_pipe.recv() == make_page(1, 1)


def test_execve_from_a_thread_ends_its_handle(server):
    def write_and_execute(pipe):
        handle = Handle(server.socket_path)
        handle.pin_page(0)
        pipe.send("attached")
        pipe.recv()
        _batch = handle.submit_request(Operation.WRITE, [1], 1)
        os.execvp("sleep", ["sleep", "600"])

    def run_thread(pipe):
        threading.Thread(target=write_and_execute, args=[pipe]).start()
        signal.pause()

    with Handle(server.socket_path) as handle, contextlib.ExitStack() as stack:
        handle.call_function("set_call_timeout", 100)
        child, pipe = stack.enter_context(start_child(run_thread))
        assert pipe.recv() == "attached"
        [writer_pid] = server.get_pids("wal_writer")
        with pause_supervisor(server, writer_pid):
            pipe.send("paused")
            wait_until(lambda: psutil.Process(child.pid).name() == "sleep", "execve")
            assert handle.try_call("wait_for_orphaned_writes") == Code.TIMEOUT
        wait_until(lambda: child.pid not in server.get_pids(), "the release of the slot")
        handle.call_function("set_call_timeout", 0)
        handle.call_function("wait_for_orphaned_writes")
        assert handle.read_page(1) == make_page(1, 1)
        assert child.is_alive()


def block_in_write(server, page_count, pipe):
    """Stages all but the last page, whose unmapped buffer leaves the thread in a signal handler."""
    handle = Handle(server.socket_path)
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGSEGV, libc.pause)
    pages = (Page * page_count)(
        *[Page(handle.volume_id, 0, ctypes.cast(LARGE_PAGE, ctypes.c_void_p))] * page_count
    )
    pages[-1].buffer = 1
    pipe.send("attached")
    handle.call_function("write_pages", pages, page_count)


@contextlib.contextmanager
def start_blocked_writer(server, page_count):
    with start_child(partial(block_in_write, server, page_count)) as (process, pipe):
        pipe.recv()
        blocked_mask = f"SigBlk:\t{1 << signal.SIGSEGV - 1:016x}"
        status_path = Path(f"/proc/{process.pid}/status")
        wait_until(lambda: blocked_mask in status_path.read_text(), "the signal handler")
        yield process


def test_call_timeout_ends_the_pause_at_a_blocking_barrier(start_server):
    server = start_server(barrier_mode="blocking", stall_timeout="1h")
    with contextlib.ExitStack() as stack:
        stack.enter_context(start_blocked_writer(server, 1))
        handles = [stack.enter_context(Handle(server.socket_path)) for _ in range(10)]
        server.resize_pool("64MiB", "NOWAIT")
        wait_until(lambda: server.get_status()["resize"]["phase"] == "start_barrier", "the barrier")
        start_time = time.monotonic()
        for handle in handles:  # Each would pause for 0.5 s.
            handle.call_function("set_call_timeout", 10)
            handle.read_page(0)
        assert time.monotonic() - start_time < 4


def test_blocked_writers_do_not_keep_the_frames_that_a_write_needs(start_server):
    server = start_server(page_size=len(LARGE_PAGE), pool_size="64MiB", wal_size="256MiB")
    pages = {f"main:{number}": LARGE_PAGE for number in range(1024)}
    with start_blocked_writer(server, 1024), start_blocked_writer(server, 512):
        assert server.connect(socket_timeout=20).mset(pages)


def test_poll_descriptor_is_readable_after_the_other_descriptors_were_closed(server):
    def poll_after_close():
        own_descriptors = list_descriptors()
        handle = Handle(server.socket_path)
        own_descriptors.add(handle.query_value("get_poll_descriptor", ctypes.c_int).value)
        _batch = handle.submit_request(Operation.READ, [0])
        for descriptor in list_descriptors() - own_descriptors:
            os.close(descriptor)
        descriptor = handle.query_value("get_poll_descriptor", ctypes.c_int).value
        return select.select([descriptor], [], [], 10)[0] == [descriptor]

    assert call_in_child(poll_after_close)


def test_volume_operation_waits_until_a_restart_has_drained_the_requests(start_server):
    server = start_server(failpoints=True, stall_timeout="1h")
    with Handle(server.socket_path) as handle, ThreadPoolExecutor(1) as executor:
        rule = server.failpoints.arm("restart.before_drain", Action.SLEEP, sleep_duration_ms=2000)
        restart = executor.submit(restart_in_place, server)
        rule.wait_until_fired()
        handle.call_function("set_call_timeout", 100)
        assert handle.try_call("rename_volume", handle.volume_id, b"early") == Code.TIMEOUT
        handle.call_function("set_call_timeout", 0)
        handle.call_function("rename_volume", handle.volume_id, b"late")
        restart.result()
        assert handle.open_volume("late") == handle.volume_id


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="the calling thread opens a volume's file itself"
)
def test_call_timeout_ends_the_opening_of_a_file(file_system, server_with_stored_page):
    server = server_with_stored_page

    def read_page(pipe):
        handle = Handle(server.socket_path)
        handle.call_function("set_call_timeout", 50)
        batch = Batch(handle.volume_id, [1])
        pipe.send(handle.try_call("read_pages", *batch.arguments))

    with start_child(partial(hold_lease, server)) as (_, lease_pipe):
        assert lease_pipe.recv() == "leased"
        with start_child(read_page) as (_, result_pipe):
            assert lease_pipe.recv() == "opening"
            with mark_bug_assertion():
                assert result_pipe.poll(1)


def test_restart_timeout_applies_during_the_recovery_after_a_crash(start_server, tmp_path_factory):
    server = start_server(failpoints=True, socket_path=tmp_path_factory.mktemp("run") / "socket")
    with Handle(server.socket_path) as handle:
        handle.call_function("set_restart_timeout", 0)
        handle.call_function("set_call_timeout", 1000)  # It would end a wait for the reply.
        server.kill()
        rule = server.failpoints.arm("recovery.before_epoch_commit", Action.STOP)
        server.launch()
        supervisor = psutil.Process(rule.wait_until_fired())
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED, "the stop")
        batch = Batch(handle.volume_id, [1])
        result = handle.try_call("submit_request", Operation.READ, *batch.arguments, 0)
        supervisor.resume()
        assert result == Code.UNAVAILABLE
        wait_until(lambda: handle.try_write(1, 1) == Code.OK, "the end of the recovery")


def test_handle_notices_the_end_of_a_supervisor_whose_memory_was_reaped(server):
    with Handle(server.socket_path) as handle:
        handle.write_pages([0], 1)
        handle.call_function("set_restart_timeout", 0)
        pid_descriptor = os.pidfd_open(server.process.pid)
        with stop_by_freezer(server.process.pid):
            server.process.kill()
            # As the OOM reaper does. With cgroup version 2, the exit can come first.
            ctypes.CDLL(None).syscall(SYS_PROCESS_MRELEASE, pid_descriptor, 0)
        os.close(pid_descriptor)
        server.process.wait()
        batch = Batch(handle.volume_id, [0])
        assert handle.try_call("read_pages", *batch.arguments) == Code.UNAVAILABLE
