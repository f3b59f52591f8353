"""Attached processes that fork, end, stall or outlive their server."""

import ctypes
import grp
import multiprocessing
import os
import pwd
import re
import shutil
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
import redis

from harness.binaries import BUILD_DIRECTORY
from harness.pages import MIB, PAGE_SIZE_BYTES, ZERO_PAGE
from harness.processes import list_segments, pause_processes, start_process
from harness.wait import wait_until
from library.binding import Code, Handle, Info, Operation, get_last_error, make_page
from library.scenario import (
    MAIN_PAGE_COUNT,
    SERVER_OPTIONS,
    fill_volume,
    finish_process,
    pause_wal_writer,
    resize_repeatedly,
    restore_server,
    start_driver,
)


def with_options(**options):
    return pytest.mark.parametrize("server", [options], indirect=True)


@pytest.fixture
def server(request, start_server):
    server = start_server(**SERVER_OPTIONS, **getattr(request, "param", {}))
    fill_volume(server)
    return server


def get_resident_sizes(creator_pid):
    """Returns the resident bytes of each System V segment of `creator_pid`, by segment size."""
    return {entry["size"]: entry["rss"] for entry in list_segments(creator_pid)}


def test_hits_make_no_system_call(server, tmp_path):
    trace_path = tmp_path / "trace.txt"
    command = [BUILD_DIRECTORY / "library_driver", server.socket_path, "hits_and_write"]
    subprocess.run(["strace", "-f", "-o", trace_path, *command], check=True)
    trace = trace_path.read_text()
    _, hit_calls, write_calls, _ = re.split(r".*write\(1,.*\n", trace)
    assert hit_calls == ""
    # The trace does show calls. A write that completes quickly makes only the one that wakes.
    assert re.search(r"futex|write", write_calls)
    assert not re.search(r"clone|rt_sigaction", trace)


def test_idle_process_neither_delays_resizes_nor_is_killed(server):
    with start_driver(server, "idle") as driver:
        driver.send_signal(signal.SIGSTOP)
        resize_repeatedly(server, 3)
        driver.send_signal(signal.SIGCONT)
        finish_process(driver)


@pytest.mark.parametrize("scenario", ["threads", "fork_during_calls"])
def test_threads_and_forks_get_correct_pages_during_resizes(server, scenario):
    with start_driver(server, scenario) as driver:
        resize_repeatedly(server, 20)
        finish_process(driver)
    wait_until(lambda: server.get_pids("attached") == [])


def test_handle_is_inherited_through_generations_of_forks(server):
    command = [BUILD_DIRECTORY / "library_driver", server.socket_path, "fork_generations"]
    with start_process(*command) as driver:
        finish_process(driver)
    assert server.execute_command("GET", "main:0") == make_page(0, 51)


@with_options(pin_timeout_action="refuse", stall_timeout="60s")
@pytest.mark.parametrize("ending", ["exit", "exec", "kill", "thread_exit"])
def test_ended_owner_loses_its_pins_and_its_write_takes_effect(server, ending):
    with Handle(server.socket_path) as handle, ThreadPoolExecutor() as executor:
        [wal_writer_pid] = server.get_pids("wal_writer")
        with pause_wal_writer(server), start_driver(server, f"end_by_{ending}") as driver:
            if ending == "kill":
                driver.kill()
            if ending in ("exit", "kill"):
                driver.wait()
            assert handle.read_pages(range(64)).has_sequence(1)
            fence = executor.submit(handle.call_function, "wait_for_orphaned_writes")
            assert not wait([fence], timeout=0.3).done
            os.kill(wal_writer_pid, signal.SIGCONT)
            fence.result()
            assert handle.read_pages(range(64)).has_sequence(7)
            if ending != "thread_exit":  # The main thread is still attached.
                wait_until(lambda: driver.pid not in server.get_pids("attached"))
            resize_repeatedly(server, 1)


@with_options(pin_timeout_action="refuse")
def test_exit_frees_a_slot_whose_robust_mutex_the_kernel_did_not_release(server):
    def pin_page_and_exit():
        libc = ctypes.CDLL(None)
        handle = Handle(server.socket_path)
        handle.pin_page(MAIN_PAGE_COUNT - 1)
        attributes = ctypes.c_int64()
        libc.pthread_mutexattr_setrobust(ctypes.byref(attributes), 1)
        # The kernel releases only the ROBUST_LIST_LIMIT mutexes that a thread locked last.
        mutexes = (ctypes.c_int64 * 8 * 2048)()
        for mutex in mutexes:
            libc.pthread_mutex_init(mutex, ctypes.byref(attributes))
            assert libc.pthread_mutex_lock(mutex) == 0
        os._exit(0)

    process = multiprocessing.get_context("fork").Process(target=pin_page_and_exit)
    process.start()
    process.join()
    assert process.exitcode == 0
    wait_until(lambda: process.pid not in server.get_pids("attached"))
    resize_repeatedly(server, 1)
    assert server.get_status()["release_pending_bytes"] == 0


@pytest.mark.parametrize(
    ("server", "scenario"),
    [({}, "stall_in_call"), ({"pin_timeout_action": "kill"}, "hold_pins")],
    indirect=["server"],
)
def test_process_that_blocks_a_shrink_is_killed_and_named(server, scenario):
    with start_driver(server, scenario) as driver:
        outcome = server.resize_pool("64MiB", *["TIMEOUT", 2000] * (scenario == "hold_pins"))
        assert (outcome["outcome"], outcome["killed_pids"]) == ("committed", [driver.pid])
        assert driver.wait(timeout=60) == -signal.SIGKILL
    wait_until(lambda: re.search(rf"kill.*\b{driver.pid}\b", server.read_log()))


@with_options(pin_timeout_action="refuse")
def test_blocking_pin_gets_the_shrink_refused_with_its_pid(server):
    with start_driver(server, "hold_pins") as driver:
        expected_text = rf"REFUSED reason_code=pin_timeout .*\b{driver.pid}\b"
        with pytest.raises(redis.ResponseError, match=expected_text):
            server.resize_pool("64MiB", "TIMEOUT", 2000)
        assert server.get_status()["pool_bytes"] == 192 * MIB
        finish_process(driver)
    resize_repeatedly(server, 1)


def test_other_user_attaches_only_through_the_socket_group(start_server):
    user, group = pwd.getpwnam("nobody"), grp.getgrnam("users")
    # Only root can change the user. Anyone else tests its own group, as the same user.
    is_root = os.geteuid() == 0
    group = group if is_root else grp.getgrgid(os.getegid())
    identity = {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": [group.gr_gid]}
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o755)
        for file_name in ["library_driver", "libpagepool.so.0"]:
            shutil.copy(BUILD_DIRECTORY / file_name, directory)
        options = {"env": {"LD_LIBRARY_PATH": name}} | (identity if is_root else {})
        path = directory / "group.sock"
        server = start_server(**SERVER_OPTIONS, socket_group=group.gr_name, socket_path=path)
        fill_volume(server)
        server.execute_command("POOL.CHECKPOINT")
        with start_driver(server, "idle", directory, **options) as driver:
            resize_repeatedly(server, 1)
            finish_process(driver)
        assert server.execute_command("GET", "main:0") == make_page(0, 2)
        if is_root:
            command = [directory / "library_driver", server.socket_path, "idle"]
            options |= {"extra_groups": [], "input": b"", "capture_output": True}
            assert b"Permission denied" in subprocess.run(command, **options).stderr


@with_options(stall_timeout="60s")
def test_calls_continue_after_a_crash_and_writes_are_unknown_without_a_start(server):
    with Handle(server.socket_path) as handle, ThreadPoolExecutor() as executor:
        first_epoch = handle.query_value("get_info", Info).start_epoch
        handle.call_function("set_restart_timeout", 100)
        os.kill(*server.get_pids("wal_writer"), signal.SIGSTOP)
        batch = handle.submit_request(Operation.WRITE, [1], sequence=2, tag=7)
        killer = executor.submit(lambda: (wait_for_sleep(os.getpid()), server.kill()))
        assert handle.try_call("write_pages", *batch.arguments) == Code.OUTCOME_UNKNOWN
        assert handle.poll_completions(timeout_us=0) == {7: Code.OUTCOME_UNKNOWN}
        killer.result()

        assert handle.try_call("read_page", handle.volume_id, 1, *batch.buffers) == Code.UNAVAILABLE
        assert "restart_timeout=100 ms expired" in get_last_error()
        handle.call_function("set_restart_timeout", 60_000)
        executor.submit(server.start)
        assert handle.read_page(1) == make_page(1, 1)
        assert handle.query_value("get_info", Info).start_epoch > first_epoch


def wait_for_sleep(thread_id):
    """Waits until the thread is in a futex wait that is not process-private, as the library's."""
    path = Path(f"/proc/self/task/{thread_id}/syscall")
    wait_until(lambda: path.read_text().split()[2:3] == ["0x0"])


def test_copy_from_a_dead_instance_is_not_returned(server):
    with start_driver(server, "stall_in_call") as driver:
        server.restart(kill=True)
        server.execute_command("SET", "main:0", make_page(0, 2))
        assert finish_process(driver) == "sequence=2\n"


@pytest.mark.parametrize("is_killed", [False, True])
def test_dead_instance_keeps_only_pinned_memory(server, is_killed):
    old_pid = server.process.pid
    with Handle(server.socket_path) as handle:
        pin = handle.pin_page(3)
        assert get_resident_sizes(old_pid)[1024 * MIB] == 192 * MIB
        server.restart(kill=is_killed)
        if is_killed:  # The new start uses that chunk, and has created none.
            assert get_resident_sizes(old_pid)[1024 * MIB] == 192 * MIB
            assert 1024 * MIB not in get_resident_sizes(server.process.pid)
        else:
            assert get_resident_sizes(old_pid)[1024 * MIB] <= 2 * MIB

        server.execute_command("SET", "main:3", make_page(3, 2))
        assert handle.read_page(3) == make_page(3, 2)
        assert ctypes.string_at(pin, PAGE_SIZE_BYTES) == make_page(3, 1)
        handle.call_function("unpin_page", pin)
        wait_until(lambda: list(get_resident_sizes(old_pid)) == [1024 * MIB] * is_killed)


def test_handle_refuses_another_instance_on_its_socket(server):
    with Handle(server.socket_path) as handle:
        server.stop()
        shutil.rmtree(server.socket_path.parent)
        server.start()
        result = handle.try_call("write_page", handle.volume_id, 0, make_page(0, 2))
        assert result == Code.PROTOCOL_ERROR
        assert "another instance" in get_last_error()
        assert server.execute_command("GET", "main:0") == ZERO_PAGE


def test_handle_refuses_a_restored_instance_which_reuses_volume_ids(server, tmp_path):
    server.run_cli("backup", tmp_path / "backup")
    server.run_cli("volume", "create", "lost", "1MiB")
    with Handle(server.socket_path) as handle:
        volume_id = ctypes.c_uint32()
        handle.call_function("open_volume", b"lost", ctypes.byref(volume_id))
        restore_server(server, tmp_path / "backup")
        server.run_cli("volume", "create", "new", "1MiB")
        result = handle.try_call("write_page", volume_id.value, 0, make_page(0, 2))
        assert server.execute_command("GET", "new:0") == ZERO_PAGE
        assert result == Code.PROTOCOL_ERROR
        assert "restored" in get_last_error()


@pytest.mark.parametrize("restarts_after_snapshot", [False, True])
def test_handle_refuses_a_directory_that_was_rolled_back_in_place(
    start_server, tmp_path, restarts_after_snapshot
):
    server = start_server(volume="main=1MiB", wal_size="33MiB", workers=1, stall_timeout="1h")
    snapshot_directory = tmp_path / "snapshot"
    with pause_processes(server.get_pids("checkpointer") + server.get_pids("wal_writer")):
        shutil.copytree(
            server.data_directory, snapshot_directory, ignore=shutil.ignore_patterns("*.sock")
        )
    if restarts_after_snapshot:
        server.restart()
    with Handle(server.socket_path) as handle:
        server.execute_command("VOLUME.CREATE", "lost", "1MiB")
        volume_id = handle.query_value("open_volume", ctypes.c_uint32, b"lost").value
        server.stop()
        shutil.copytree(snapshot_directory, server.data_directory, dirs_exist_ok=True)
        server.remove_host_witness()
        server.start().execute_command("VOLUME.CREATE", "new", "1MiB")
        for _ in range(10):  # The log passes its old end.
            server.execute_command("SET", "main:0", ZERO_PAGE)
        result = handle.try_call("write_page", volume_id, 0, make_page(0, 2))
        assert server.execute_command("GET", "new:0") == ZERO_PAGE
        assert result == Code.PROTOCOL_ERROR


def test_restart_marks_a_supervisor_whose_robust_mutex_the_kernel_did_not_release(server):
    libc = ctypes.CDLL(None)
    libc.shmat.restype = ctypes.c_void_p
    with Handle(server.socket_path) as handle:
        header_address = libc.shmat(int((server.data_directory / "segment").read_text()), None, 0)
        live_header = ctypes.string_at(header_address, 8192)  # Includes supervisor_liveness.
        server.kill()
        ctypes.memmove(header_address, live_header, len(live_header))
        libc.shmdt(ctypes.c_void_p(header_address))
        server.start()
        server.execute_command("SET", "main:3", make_page(3, 2))
        assert handle.read_pages([3]).has_sequence(2)
