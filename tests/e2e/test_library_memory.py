"""Attached processes that lock their memory, or have few addresses."""

import contextlib
import ctypes
import mmap
import os
import resource
import subprocess

import psutil
import pytest

from harness.binaries import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from harness.cgroups import create_cgroup
from harness.pages import MIB
from harness.processes import (
    get_pool_memory_bytes,
    get_segment_memory_bytes,
    pause_processes,
    start_process,
)
from harness.wait import wait_until
from library.binding import Code, Handle, get_last_error, make_page
from library.sqlite_client import start_child

MCL_CURRENT, MCL_FUTURE = 1, 2
FIXED_TABLE_BYTES = 64 * MIB  # The arrays of the control segment that have no variable size.

CLIENT_SOURCE = """
#include <pagepool/pagepool.h>
#include <stdio.h>
#include <string.h>
int main(int argument_count, char** arguments) {
  static char written[8192] = "contents", copy[8192];
  pagepool_handle* handle;
  uint32_t volume_id;
  if (pagepool_attach(arguments[1], &handle) || pagepool_open_volume(handle, "main", &volume_id)) {
    return puts(pagepool_get_last_error());
  }
  do {
    ++written[0];
    if (pagepool_write_page(handle, volume_id, 0, written) ||
        pagepool_read_page(handle, volume_id, 0, copy)) {
      return puts(pagepool_get_last_error());
    }
    puts(memcmp(written, copy, sizeof(copy)) == 0 ? "equal" : "different");
    fflush(stdout);
  } while (getchar() != EOF);
  if (strcmp(arguments[2], "detach") == 0) pagepool_detach(handle);
  return 0;
}
"""


def run_in_memory_cgroup(function):
    """If mlockall() allocates without a bound, the kernel kills only the child."""

    def run_function():
        (cgroup.directory / "cgroup.procs").write_text(str(os.getpid()))
        function()

    with create_cgroup("memory") as cgroup:
        cgroup.set_memory_limit(2048 * MIB)
        child = start_child(run_function)
        child.join()
    assert child.exitcode == 0


def lock_memory(flags):
    assert ctypes.CDLL(None).mlockall(flags) == 0


def is_new_mapping_populated():
    initial_bytes = psutil.Process().memory_info().rss
    with mmap.mmap(-1, 16 * MIB, mmap.MAP_PRIVATE):
        return psutil.Process().memory_info().rss - initial_bytes > 8 * MIB


@pytest.mark.parametrize("locks_before_attach", [False, True])
def test_mlockall_allocates_nothing_beyond_the_pool(start_server, locks_before_attach):
    server = start_server(stall_timeout="60s")
    server.resize_pool("64MiB")
    initial_bytes = get_segment_memory_bytes(server.process.pid)

    def follow_resizes():
        if locks_before_attach:
            lock_memory(MCL_FUTURE)
        with Handle(server.socket_path) as handle:
            # The coordinator would hide an allocation by releasing it.
            with pause_processes(server.get_pids("coordinator")):
                lock_memory(MCL_CURRENT | MCL_FUTURE)
                assert get_pool_memory_bytes(server.process.pid) == 64 * MIB
            for sequence, size_mib in enumerate([1088, 64]):
                server.resize_pool(size_mib * MIB)
                with pause_processes(server.get_pids("coordinator")):
                    handle.write_pages([0], sequence)
                    assert is_new_mapping_populated()
                    lock_memory(MCL_CURRENT | MCL_FUTURE)
                    assert get_pool_memory_bytes(server.process.pid) == size_mib * MIB
                assert handle.read_page(0) == make_page(0, sequence)

    run_in_memory_cgroup(follow_resizes)
    assert get_segment_memory_bytes(server.process.pid) - initial_bytes < FIXED_TABLE_BYTES


def test_memory_that_an_idle_process_locks_after_a_shrink_is_released(start_server):
    server = start_server(pool_size="1088MiB")

    def lock_after_shrink():
        with Handle(server.socket_path) as handle:
            handle.write_pages([0], 1)
            server.resize_pool("64MiB")
            lock_memory(MCL_CURRENT)
            wait_until(lambda: get_pool_memory_bytes(server.process.pid) == 64 * MIB, timeout_s=5)
            assert handle.read_page(0) == make_page(0, 1)

    run_in_memory_cgroup(lock_after_shrink)


@pytest.mark.parametrize("last_action", ["detach", "exit"])
def test_process_under_valgrind_follows_resizes(server, tmp_path, last_action):
    command = ["cc", "-xc", "-", f"-I{REPOSITORY_DIRECTORY}/include", f"-L{BUILD_DIRECTORY}"]
    command += [f"-Wl,-rpath,{BUILD_DIRECTORY}", "-lpagepool", "-o", tmp_path / "client"]
    subprocess.run(command, input=CLIENT_SOURCE, text=True, check=True)
    arguments = ["-q", "--error-exitcode=99", tmp_path / "client", server.socket_path]
    with start_process("valgrind", *arguments, last_action, bufsize=1) as process:
        assert process.stdout.readline() == "equal\n"
        for size in ["1088MiB", "64MiB"]:
            server.resize_pool(size)
            process.stdin.write("\n")
            assert process.stdout.readline() == "equal\n"
        process.stdin.close()
        assert process.wait(60) == 0


def test_process_without_addresses_for_the_page_table_gets_errors(start_server):
    server = start_server(pool_size="64MiB", max_pool_size="64MiB")
    server.execute_command("SET", "main:0", make_page(0, 1))

    def access_pages():
        handle, limit_bytes = None, psutil.Process().memory_info().vms + 2048 * MIB
        while handle is None:  # Finds the lowest limit, which leaves the page table least room.
            limit_bytes += 16 * MIB
            resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, resource.RLIM_INFINITY))
            with contextlib.suppress(AssertionError):
                handle = Handle(server.socket_path)
            assert handle or "ulimit -v" in get_last_error()
        resource.setrlimit(resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
        with handle:
            pipeline = server.connect().pipeline(transaction=False)
            for index in range(700):  # Each volume adds three nodes.
                pipeline.execute_command("VOLUME.CREATE", f"volume{index}", "8KiB")
                pipeline.set(f"volume{index}:0", make_page(0, 1))
            pipeline.execute()
            last_id = handle.query_value("open_volume", ctypes.c_uint32, b"volume699").value
            assert handle.read_page(0) == make_page(0, 1)
            buffer = ctypes.create_string_buffer(make_page(0, 2))
            for name in ["read_page", "write_page", "pin_page"]:
                result = handle.try_call(name, last_id, 0, buffer)
                assert result == Code.RESOURCE_EXHAUSTED
                assert "ulimit -v" in get_last_error()
        with Handle(server.socket_path) as handle:
            handle.volume_id = last_id
            assert handle.read_page(0) == make_page(0, 1)

    child = start_child(access_pages)
    child.join()
    assert child.exitcode == 0
