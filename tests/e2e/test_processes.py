"""Replacement of killed and stalled processes, and survival of healthy ones."""

import contextlib
import ctypes
import os
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.load import VerifiedLoad
from harness.pages import MIB, PAGE_SIZE_BYTES, make_page, read_write_ids, write_pages
from harness.processes import get_segment_memory_bytes, pause_processes
from harness.server_log import wait_for_log
from harness.wait import wait_until

ROLES = ["worker", "wal_writer", "checkpointer", "coordinator", "logger"]
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207


def wait_for_replacement(server, role, old_pids):
    wait_until(lambda: len(set(server.get_pids(role)) - set(old_pids)) == len(old_pids))


def list_descriptors(pid):
    return [path for path in Path(f"/proc/{pid}/fd").iterdir() if int(path.name) > 2]


def count_connections(worker_pid):
    return sum(path.is_socket() for path in list_descriptors(worker_pid)) - 1


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize(
    ("signal_number", "reason_code"),
    [(signal.SIGKILL, "signal_9"), (signal.SIGSTOP, "stall_timeout")],
)
def test_all_processes_of_a_role_are_replaced_and_reported(
    server, role, signal_number, reason_code
):
    pids = server.get_pids(role)
    with VerifiedLoad(server, page_count=256):
        for pid in pids:
            os.kill(pid, signal_number)
        assert server.resize_pool("192MiB")["outcome"] == "committed"
        wait_for_replacement(server, role, pids)
    for pid in pids:
        wait_for_log(server, f"{role} {pid}.*reason_code={reason_code}")
    history = server.get_history()
    kills = {entry["pid"]: entry["reason_code"] for entry in history if entry["type"] == "kill"}
    assert kills == ({} if role == "logger" else dict.fromkeys(pids, reason_code))


def test_sleeping_worker_that_a_debugger_stops_is_replaced(start_server):
    server = start_server(workers=1)
    client = server.connect()
    write_pages(client, [1])
    [pid] = server.get_pids("worker")
    wait_until(lambda: count_connections(pid) == 1)
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):  # The parent is not told of this stop.
        assert ctypes.CDLL(None).ptrace(request, pid, None, None) == 0
    os.waitpid(pid, 0)
    assert read_write_ids(client, [1]) == [1]
    assert os.WTERMSIG(os.waitpid(pid, 0)[1]) == signal.SIGKILL


@pytest.mark.parametrize("supervisor_resumes_first", [True, False])
def test_pause_of_the_whole_instance_kills_nobody(server, supervisor_resumes_first):
    pids = server.get_pids()
    with VerifiedLoad(server, page_count=256) as load:
        with (
            load.expect_outage(allows_disconnect=False),
            contextlib.ExitStack() as supervisor_pause,
            contextlib.ExitStack() as children_pause,
        ):
            # A running supervisor would kill a stopped child that delays a request.
            supervisor_pause.enter_context(pause_processes(pids[:1]))
            children_pause.enter_context(pause_processes(pids[1:]))
            time.sleep(2.5)
            (supervisor_pause if supervisor_resumes_first else children_pause).close()
            time.sleep(0.3)
        time.sleep(1.2)
    assert server.get_pids() == pids


def test_worker_that_waits_for_a_cpu_is_not_killed(start_server):
    cpus = {min(os.sched_getaffinity(0))}
    server = start_server(stall_timeout="100ms", workers=1)
    [pid] = server.get_pids("worker")
    os.sched_setaffinity(pid, cpus)
    os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    client = server.connect()

    def is_starved():
        start_time = time.monotonic()
        read_write_ids(client, range(100))
        return time.monotonic() - start_time > 1

    with contextlib.ExitStack() as stack:
        for _ in range(4):
            process = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, cpus)
        wait_until(is_starved, "a request that takes ten stall timeouts")
    assert server.get_pids("worker") == [pid]


def test_worker_count_changes_and_connections_are_balanced(server):
    with VerifiedLoad(server, page_count=256, client_count=10):
        for worker_count in [40, 1, 4]:
            server.execute_command("POOL.WORKERS", worker_count)
            assert server.get_status()["worker_count"] == worker_count
        pids = server.get_pids("worker")
        wait_until(lambda: set(map(count_connections, pids)) <= {2, 3})
    assert server.get_status()["restart_count"] == 0


def test_replacement_has_only_its_own_descriptors(server):
    old_pids = server.get_pids("logger")
    os.kill(old_pids[0], signal.SIGKILL)
    wait_for_replacement(server, "logger", old_pids)
    [pid] = server.get_pids("logger")
    wait_until(lambda: len(list_descriptors(pid)) == 1)
    assert Path(f"/proc/{pid}/comm").read_text() == "pp:logger\n"


def test_crash_loop_is_slowed_down_and_ends_with_its_cause(server, tmp_path):
    log_path = server.data_directory / "wal"
    moved_path = log_path.rename(tmp_path / "wal")
    os.kill(server.get_pids("wal_writer")[0], signal.SIGKILL)
    time.sleep(1)
    assert 2 <= server.get_status()["restart_count"] < 40
    wait_until(lambda: server.get_status()["file_error"], "the report of the missing log")
    moved_path.rename(log_path)
    wait_until(lambda: server.get_status()["file_error"] is None, "the end of that report")
    write_pages(server.connect(), [1])


def test_attach_with_another_layout_is_refused_while_workers_are_stopped(start_server):
    server = start_server(stall_timeout="1h")
    with pause_processes(server.get_pids("worker")), socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(server.socket_path))
        connection.sendall(b"\xffATTACH\n" + struct.pack("II", 0x999, 0))
        assert b"but the library has layout 00000999" in connection.recv(1024)


def test_library_with_another_layout_gets_an_error_and_no_slot(create_server, tmp_path):
    server = create_server()
    server.binary = shutil.copy(server.binary, tmp_path)  # It has no library to send.
    server.start()
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "other-layout/libpagepool.so"))
    library.pagepool_get_last_error.restype = ctypes.c_char_p
    handle = ctypes.c_void_p()
    unsupported_version = -14

    error_code = library.pagepool_attach(bytes(server.socket_path), ctypes.byref(handle))

    assert (error_code, handle.value) == (unsupported_version, None)
    assert (
        b"use the libpagepool that was built with the server" in library.pagepool_get_last_error()
    )
    assert server.get_pids("attached") == []
    write_pages(server.connect(), [1])


def test_start_frees_an_unusable_pool_that_an_idle_process_still_maps(server):
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "libpagepool.so"))
    handle, volume_id, page = ctypes.c_void_p(), ctypes.c_uint32(), ctypes.c_void_p()
    write_pages(server.connect(), [1])
    assert library.pagepool_attach(bytes(server.socket_path), ctypes.byref(handle)) == 0
    assert library.pagepool_open_volume(handle, b"main", ctypes.byref(volume_id)) == 0
    assert library.pagepool_pin_page(handle, volume_id, ctypes.c_uint64(1), ctypes.byref(page)) == 0
    old_pid = server.process.pid
    server.kill()
    assert get_segment_memory_bytes(old_pid) >= 128 * MIB
    server.options["max_pool_size"] = "128MiB"  # It needs smaller chunks.
    server.start()
    assert get_segment_memory_bytes(old_pid) < 16 * MIB
    assert ctypes.string_at(page, PAGE_SIZE_BYTES) == make_page(1)
    library.pagepool_detach(handle)


def test_workers_do_not_copy_the_supervisors_descriptor_table(start_server):
    server = start_server(workers=192)
    for pid in server.get_pids("worker"):
        with open(f"/proc/{pid}/status") as lines:
            [table_size] = [int(line.split()[1]) for line in lines if line.startswith("FDSize:")]
        assert table_size <= 128
