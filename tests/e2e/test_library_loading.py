"""The library follows an upgrade whatever the other threads of its process do."""

import contextlib
import ctypes
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.failpoints import Action
from harness.processes import pause_processes, pause_supervisor
from harness.wait import wait_until
from library.binding import Code, Handle
from library.forked_call import call_in_child, start_child

OTHER_DIRECTORY = BUILD_DIRECTORY / "other-layout"
EXIT_SYSTEM_CALLS = {"x86_64": 60, "aarch64": 93}


def attach_and_write(server):
    with Handle(server.socket_path) as handle:
        return handle.try_write(0, 1)


def install_other_layout(server, file_system, directory):
    """Returns the path of its library, which is on `file_system`."""
    library_path = shutil.copy(OTHER_DIRECTORY / "libpagepool.so.0", file_system.mount_directory)
    (directory / "libpagepool.so.0").symlink_to(library_path)
    server.binary = shutil.copy(OTHER_DIRECTORY / "pagepool", directory)
    return library_path


def test_fork_waits_until_the_library_of_the_server_is_loaded(file_system, create_server, tmp_path):
    server = create_server()
    library_path = install_other_layout(server, file_system, tmp_path)
    server.start()
    rule = file_system.add_rule("read", "*.so.0", "delay", 1000)

    def fork_during_load(pipe):
        with ThreadPoolExecutor(1) as executor:
            write = executor.submit(attach_and_write, server)
            pipe.recv()
            mappings, result = call_in_child(
                lambda: (Path("/proc/self/maps").read_text(), attach_and_write(server))
            )
            pipe.send((library_path in mappings, result, write.result()))

    with start_child(fork_during_load) as (_, pipe):
        rule.wait_until_fired()
        pipe.send("loading")
        assert pipe.recv() == (True, Code.OK, Code.OK)


def test_process_without_its_main_thread_loads_the_library(create_server):
    server = create_server()
    server.binary = OTHER_DIRECTORY / "pagepool"
    server.start()

    def write_after_exit(pipe):
        try:
            wait_until(lambda: psutil.Process().status() == psutil.STATUS_ZOMBIE, "the exit")
            pipe.send(attach_and_write(server))
        finally:
            os._exit(0)

    def exit_main_thread(pipe):
        threading.Thread(target=write_after_exit, args=[pipe]).start()
        ctypes.CDLL(None).syscall(EXIT_SYSTEM_CALLS[os.uname().machine], 0)

    with start_child(exit_main_thread) as (_, pipe):
        assert pipe.recv() == Code.OK


def upgrade_server(server):
    server.binary = OTHER_DIRECTORY / "pagepool"
    server.restart()


def list_descriptors():
    names = os.listdir("/proc/self/fd")
    return {int(name) for name in names if os.path.lexists(f"/proc/self/fd/{name}")}


def test_previous_library_does_not_close_the_descriptors_of_the_current_one(server):
    def count_closed_descriptors(pipe):
        own_descriptors = list_descriptors()
        handle = Handle(server.socket_path)
        page = handle.pin_page(0)
        pipe.send("pinned")
        pipe.recv()
        handle.write_pages([0], 1)
        for descriptor in list_descriptors() - own_descriptors:
            os.close(descriptor)
        for sequence in (2, 3):  # The second write attaches again.
            handle.write_pages([0], sequence)
        descriptors = list_descriptors()
        handle.call_function("unpin_page", page)
        pipe.send(len(descriptors - list_descriptors()))

    with start_child(count_closed_descriptors) as (_, pipe):
        pipe.recv()
        upgrade_server(server)
        pipe.send("upgraded")
        closed_count = pipe.recv()
    assert closed_count == 0


def test_child_confirms_an_inherited_write_after_an_upgrade(server):
    with Handle(server.socket_path) as handle:
        handle.call_function("set_commit_mode", 1)
        handle.write_pages([0], 1)
        upgrade_server(server)
        result = call_in_child(lambda: handle.try_call("flush_writes"))
        handle.call_function("flush_writes")
    assert result == Code.OK


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize(("name", "is_logged"), [("after_record", False), ("after_write", True)])
def test_child_learns_whether_a_crash_lost_an_inherited_write(
    start_server, name, is_logged, is_upgraded
):
    server = start_server(failpoints=True, stall_timeout="1h")
    with Handle(server.socket_path) as handle:
        handle.call_function("set_commit_mode", 1)
        rule = server.failpoints.arm(f"wal_writer.{name}", Action.STOP, count=10**6)
        handle.write_pages([0], 1)
        wait_until(lambda: rule.fire_count != 0, name)
        server.kill()
        rule.action = Action.DISARMED
        if is_upgraded:
            server.binary = OTHER_DIRECTORY / "pagepool"
        server.start()
        result = call_in_child(lambda: handle.try_call("flush_writes"))
        assert result == (Code.OK if is_logged else Code.OUTCOME_UNKNOWN)
        assert handle.read_pages([0]).has_sequence(1) == is_logged


@pytest.mark.parametrize("expected", [Code.TIMEOUT, Code.INTERRUPTED])
def test_call_limit_continues_in_the_library_of_the_server(
    file_system, create_server, tmp_path, expected
):
    server = create_server(stall_timeout="1h").start()

    def write_after_upgrade(pipe):
        with Handle(server.socket_path) as handle:
            # A symbol lookup would wait for dlopen.
            handle.call_function("interrupt_call")
            if expected == Code.TIMEOUT:
                handle.call_function("set_call_timeout", 500)

            def interrupt_call():
                pipe.recv()
                if expected == Code.INTERRUPTED:
                    handle.call_function("interrupt_call")
                else:
                    time.sleep(0.5)
                pipe.send("ended")

            pipe.send("attached")
            pipe.recv()
            threading.Thread(target=interrupt_call).start()
            pipe.send(handle.try_write(0, 1))

    with start_child(write_after_upgrade) as (_, pipe):
        pipe.recv()
        install_other_layout(server, file_system, tmp_path)
        server.restart()
        rule = file_system.add_rule("read", "*.so.0", "delay", 60_000)
        pipe.send("upgraded")
        rule.wait_until_fired()
        pipe.send("loading")
        pipe.recv()
        rule.remove()
        assert pipe.recv() == expected
    assert not any(server.execute_command("GET", "main:0"))


def test_interrupted_write_is_not_submitted_when_its_attach_succeeds(start_server):
    server = start_server(stall_timeout="1h")

    def write_after_restart(pipe):
        with Handle(server.socket_path) as handle:
            # The C handler runs during the call, and a Python handler only after it.
            interrupt = ctypes.CFUNCTYPE(None, ctypes.c_int)(
                lambda _: handle.call_function("interrupt_call")
            )
            ctypes.CDLL(None).signal(signal.SIGUSR1, interrupt)
            pipe.send("attached")
            pipe.recv()
            pipe.send(handle.try_write(0, 1))

    with start_child(write_after_restart) as (child, pipe), contextlib.ExitStack() as stack:
        pipe.recv()
        server.restart()
        with pause_supervisor(server):
            pipe.send("restarted")
            wait_until(lambda: "poll" in Path(f"/proc/{child.pid}/wchan").read_text(), "an attach")
            stack.enter_context(pause_processes([child.pid]))
            wait_until(lambda: psutil.Process(child.pid).status() == psutil.STATUS_STOPPED)
        with Handle(server.socket_path):  # The child's earlier request now has its reply.
            os.kill(child.pid, signal.SIGUSR1)
        stack.close()
        assert pipe.recv() == Code.INTERRUPTED
    assert not any(server.execute_command("GET", "main:0"))


def test_fork_handler_may_wait_for_a_thread_that_loads_the_library(server):
    def fork_during_call(pipe):
        libc = ctypes.CDLL(None)
        call_lock, is_forking = threading.Lock(), threading.Event()

        @ctypes.CFUNCTYPE(None)
        def wait_for_call():
            is_forking.set()
            call_lock.acquire()

        # The child ends in its handler, which runs before it would need Python's lock.
        getattr(libc, "__register_atfork")(wait_for_call, None, libc._exit, None)
        # A copy of the library registers its handlers later, so they run first.
        library = ctypes.CDLL(
            shutil.copy(BUILD_DIRECTORY / "libpagepool.so", server.log_path.parent)
        )
        handle = ctypes.c_void_p()
        assert library.pagepool_attach(bytes(server.socket_path), ctypes.byref(handle)) == Code.OK
        pipe.send("attached")
        pipe.recv()
        with call_lock:
            threading.Thread(target=libc.fork).start()
            is_forking.wait()
            pipe.send(library.pagepool_wait_for_writes(handle))

    with start_child(fork_during_call) as (_, pipe):
        pipe.recv()
        upgrade_server(server)
        pipe.send("upgraded")
        assert pipe.poll(30)
        assert pipe.recv() == Code.OK
