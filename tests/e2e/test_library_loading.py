"""The library follows an upgrade whatever the other threads of its process do."""

import ctypes
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.wait import wait_until
from library.binding import Code, Handle
from library.forked_call import call_in_child, start_child

OTHER_DIRECTORY = BUILD_DIRECTORY / "other-layout"
EXIT_SYSTEM_CALLS = {"x86_64": 60, "aarch64": 93}


def attach_and_write(server):
    with Handle(server.socket_path) as handle:
        return handle.try_write(0, 1)


def test_fork_waits_until_the_library_of_the_server_is_loaded(file_system, create_server, tmp_path):
    library_path = shutil.copy(OTHER_DIRECTORY / "libpagepool.so.0", file_system.mount_directory)
    (tmp_path / "libpagepool.so.0").symlink_to(library_path)
    server = create_server()
    server.binary = shutil.copy(OTHER_DIRECTORY / "pagepool", tmp_path)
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


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="each loaded library has its own guard records"
)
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
    with mark_bug_assertion():
        assert closed_count == 0


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="a start cannot read the LSNs of another layout"
)
def test_child_confirms_an_inherited_write_after_an_upgrade(server):
    with Handle(server.socket_path) as handle:
        handle.call_function("set_commit_mode", 1)
        handle.write_pages([0], 1)
        upgrade_server(server)
        result = call_in_child(lambda: handle.try_call("flush_writes"))
        handle.call_function("flush_writes")
    with mark_bug_assertion():
        assert result == Code.OK
