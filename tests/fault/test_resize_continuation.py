"""Resizes that meet a restart, a crash, or processes and writes that do not advance."""

import contextlib
import ctypes
import json
import mmap
import os
import signal
import time

import psutil
import pytest
import redis

from fault.process_faults import restart_after_crash, signal_role
from fault.raw_connection import RawConnection
from fault.test_deferred_commit import stall_log
from harness.cgroups import create_cgroup
from harness.failpoints import Action
from harness.pages import MIB, PAGE_SIZE_BYTES, make_page, read_write_ids, write_pages
from harness.processes import get_pool_memory_bytes
from harness.restarts import restart_in_place
from harness.wait import wait_until
from library.binding import Handle
from library.sqlite_client import start_child

SLOW_GROW_OPTIONS = {"pool_size": "64MiB", "resize_cpu_percent": 7, "huge_pages": "off"}


def start_slow_grow(server):
    """Returns once the grow's first memory is in use."""
    server.resize_pool("2GiB", "ID", "grow", "NOWAIT")
    wait_until(lambda: server.get_status()["resize"]["usable_bytes"] > 64 * MIB, timeout_s=90)


def test_resize_is_visible_through_two_restarts_and_can_be_cancelled(start_server):
    server = start_server(failpoints=True, stall_timeout="20s", **SLOW_GROW_OPTIONS)
    server.resize_pool("2GiB", "ID", "grow", "NOWAIT")
    server.failpoints.arm(
        "coordinator.during_history_load", Action.SLEEP, count=2, sleep_duration_ms=1500
    )
    for _ in range(2):
        restart_in_place(server)
        assert (server.get_status()["resize"] or {}).get("request_id") == "grow"
    assert server.execute_json_command("POOL.CANCEL")["outcome"] == "rolled_back"
    assert [entry["request_id"] for entry in server.get_history()] == ["grow"]
    assert server.get_status()["pool_bytes"] == 64 * MIB


def test_processes_show_no_uncommitted_generation(start_server):
    server = start_server(**SLOW_GROW_OPTIONS)
    start_slow_grow(server)
    rows = server.get_processes()
    assert server.execute_json_command("POOL.CANCEL")["generation"] == 1
    assert {row[name] for row in rows for name in ("generation", "mapped_generation")} == {1}


def test_request_id_survives_a_crash_and_a_start_with_another_size(start_server):
    server = start_server(failpoints=True)
    rule = server.failpoints.arm("coordinator.after_manifest", Action.KILL_INSTANCE)
    with contextlib.suppress(redis.ConnectionError):
        server.resize_pool("64MiB", "ID", "shrink")
    server.options["pool_size"] = "192MiB"
    restart_after_crash(server, rule)
    assert server.resize_pool("64MiB", "ID", "shrink")["generation"] == 2
    assert server.get_status()["pool_bytes"] == 192 * MIB


def test_pins_from_before_a_restart_count_against_a_shrink(start_server):
    server = start_server(pin_timeout_action="refuse")
    with Handle(server.socket_path) as handle:
        handle.write_pages(range(15_360), 1)
        for page_number in range(0, 15_360, 64):
            handle.pin_page(page_number)
        restart_in_place(server)
        with pytest.raises(redis.ResponseError, match="REFUSED reason_code=pin_timeout"):
            server.resize_pool("64MiB", "TIMEOUT", 3000)
    assert server.resize_pool("64MiB")["outcome"] == "committed"


def test_resumed_grow_is_not_refused_for_its_own_memory(create_server):
    with create_cgroup("memory") as cgroup:
        cgroup.set_memory_limit(900 * MIB)
        server = create_server(
            command_prefix=cgroup.command_prefix,
            **SLOW_GROW_OPTIONS | {"resize_cpu_percent": 25, "workers": 1},
        )
        try:
            server.start().resize_pool("704MiB", "NOWAIT")

            def is_half_complete():
                resize = server.get_status()["resize"]
                return resize is None or resize["usable_bytes"] >= 320 * MIB

            wait_until(is_half_complete, timeout_s=90)
            restart_in_place(server)
            [entry] = wait_until(server.get_history, timeout_s=120)
        finally:
            server.kill()
    assert entry["outcome"] == "committed", entry


def stop_inside_a_call(socket_path):
    libc = ctypes.CDLL(None)
    memory = mmap.mmap(-1, PAGE_SIZE_BYTES)
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
    stop_process = ctypes.CFUNCTYPE(None, ctypes.c_int)(
        lambda _: os.kill(os.getpid(), signal.SIGSTOP)
    )
    with Handle(socket_path) as handle:
        os.setresuid(65534, 0, 65534)
        libc.signal(signal.SIGSEGV, stop_process)
        assert libc.mprotect(address, PAGE_SIZE_BYTES, 0) == 0
        handle.call_function("write_page", handle.volume_id, 0, address)


def test_rollback_ends_without_70_processes_that_cannot_be_killed(start_server):
    server = start_server(command_prefix=("setpriv", "--bounding-set=-kill"), **SLOW_GROW_OPTIONS)
    with contextlib.ExitStack() as stack:
        processes = []
        for _ in range(70):
            child = start_child(stop_inside_a_call, server.socket_path)
            stack.callback(child.join)
            stack.callback(child.kill)
            processes.append(psutil.Process(child.pid))
        wait_until(lambda: {process.status() for process in processes} == {psutil.STATUS_STOPPED})
        start_slow_grow(server)
        reply = server.connect(socket_timeout=30).execute_command("POOL.CANCEL")
        assert json.loads(reply)["outcome"] == "rolled_back"
        wait_until(lambda: server.read_log().count("cannot kill attached process") == 70)


def test_grow_advances_while_each_coordinator_is_killed(start_server):
    server = start_server(**SLOW_GROW_OPTIONS)
    server.resize_pool("128MiB", "TIMEOUT", 600_000, "NOWAIT")

    def kill_coordinator_unless_committed():
        signal_role(server, "coordinator", signal.SIGKILL)
        time.sleep(0.3)
        return server.get_status()["generation"] == 2

    wait_until(kill_coordinator_unless_committed, "the commit", timeout_s=60)


def test_rollback_of_a_grow_does_not_wait_for_the_log(file_system, start_server):
    server = start_server(wal_dir=file_system.mount_directory / "log", **SLOW_GROW_OPTIONS)
    write_pages(server.connect(), range(8192))
    start_slow_grow(server)
    rule = stall_log(file_system)
    with RawConnection(server) as writer:
        writer.send_commands(
            *[("SET", f"main:{page}", make_page(page)) for page in range(9000, 9100)]
        )
        rule.wait_until_fired()
        try:
            server.connect(socket_timeout=8).execute_command("POOL.CANCEL")
            assert server.get_status()["release_pending_bytes"] > 0
        finally:
            rule.remove()
        assert {writer.read_reply() for _ in range(100)} == {"OK"}
    wait_until(lambda: server.get_status()["release_pending_bytes"] == 0, "the release")
    assert get_pool_memory_bytes(server.process.pid) == 64 * MIB
    assert set(read_write_ids(server.connect(), range(9000, 9100))) == {1}


def test_estimate_of_a_grow_follows_the_last_one(start_server):
    server = start_server(failpoints=True)
    server.failpoints.arm("coordinator.during_populate", Action.SLEEP, sleep_duration_ms=300)
    server.resize_pool("192MiB")
    assert server.resize_pool("384MiB", "DRYRUN")["estimated_duration_ms"] >= 900
