"""A pin neither delays a shrink nor loses its bytes, and keeps only its huge page allocated."""

import contextlib
import ctypes
import os
import signal
import time
from pathlib import Path

import pytest
import redis

from fault.attached_process import AttachedProcess
from harness.load import VerifiedLoad
from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.processes import get_pool_memory_bytes, list_chunks
from harness.wait import wait_until
from library.binding import Handle, make_page
from library.scenario import MAIN_PAGE_COUNT, SERVER_OPTIONS, fill_volume, start_driver
from library.sqlite_client import start_child

HUGE_PAGE_BYTES = 2 * MIB


def run_attached(function):
    child = start_child(function)
    child.join()
    assert child.exitcode == 0


def get_memory(server):
    """Returns the allocated bytes of the pool, and release_pending_bytes."""
    return get_pool_memory_bytes(server.process.pid), server.get_status()["release_pending_bytes"]


def get_accessible_bytes(address):
    """Returns the size of this process's mapping that contains `address`, or 0 if unreadable."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        addresses, permissions, *_ = line.split()
        start, end = (int(text, 16) for text in addresses.split("-"))
        if start <= address < end and permissions.startswith("r"):
            return end - start
    return 0


# The pinned frame is in the last retained chunk, or in one that the shrink removes.
@pytest.mark.parametrize("pool_mib", [128, 1088])
def test_pin_keeps_its_bytes_and_one_huge_page_through_resizes(start_server, pool_mib):
    server = start_server(pool_size=pool_mib * MIB, volume="main=2GiB", wal_size="256MiB")
    page_count = pool_mib * MIB // PAGE_SIZE_BYTES
    page_number = page_count - 2048

    def hold_pin():
        with Handle(server.socket_path) as handle:
            handle.write_pages(range(page_number + 1), 1)
            pin = handle.pin_page(page_number)

            def shrink_pool():
                assert server.resize_pool("64MiB")["killed_pids"] == []
                handle.read_page(0)
                assert ctypes.string_at(pin, PAGE_SIZE_BYTES) == make_page(page_number, 1)
                assert get_accessible_bytes(pin.value) == HUGE_PAGE_BYTES
                assert get_memory(server) == (64 * MIB + HUGE_PAGE_BYTES, HUGE_PAGE_BYTES)

            shrink_pool()
            server.resize_pool(pool_mib * MIB)
            assert get_memory(server) == (pool_mib * MIB, 0)
            handle.write_pages(range(page_count + 2048), 2)  # This tries every frame.
            shrink_pool()
            os.kill(*server.get_pids("coordinator"), signal.SIGKILL)
            handle.call_function("unpin_page", pin)
            assert get_accessible_bytes(pin.value) == 0
            wait_until(lambda: get_memory(server) == (64 * MIB, 0))
            wait_until(lambda: len(list_chunks(server.process.pid)) == 1)

    run_attached(hold_pin)


def test_shrink_kills_no_holder_of_one_pin_and_frees_the_rest_at_their_exit(start_server):
    server = start_server(pool_size="512MiB", pin_timeout_action="refuse")
    with VerifiedLoad(server) as load:
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(AttachedProcess(load)) for _ in range(20)]
            # The load wrote these pages last, to frames above 64 MiB.
            for index, process in enumerate(processes):
                process.call_agent("pin_pages", [load.shared_page_count - 1 - index])
            assert server.resize_pool("64MiB", "TIMEOUT", 20000)["killed_pids"] == []
            allocated_bytes, pending_bytes = get_memory(server)
            assert 0 < pending_bytes == allocated_bytes - 64 * MIB <= 20 * HUGE_PAGE_BYTES
            assert [process.poll() for process in processes] == [None] * 20
        wait_until(lambda: get_memory(server) == (64 * MIB, 0))


def test_only_the_holder_of_too_much_memory_is_killed_and_only_at_the_timeout(start_server):
    server = start_server(**SERVER_OPTIONS, pin_timeout_action="kill")
    fill_volume(server)

    def hold_pin():
        with Handle(server.socket_path) as handle, start_driver(server, "hold_pins") as driver:
            pin = handle.pin_page(MAIN_PAGE_COUNT - 1)
            with pytest.raises(redis.ResponseError, match=rf"reason_code=timeout .* {driver.pid}"):
                server.resize_pool("64MiB", "TIMEOUT", 500)
            start_time = time.monotonic()
            assert server.resize_pool("64MiB", "TIMEOUT", 3000)["killed_pids"] == [driver.pid]
            assert time.monotonic() - start_time >= 3
            assert ctypes.string_at(pin, PAGE_SIZE_BYTES) == make_page(MAIN_PAGE_COUNT - 1, 1)

    run_attached(hold_pin)


def test_default_shrink_neither_kills_an_idle_process_nor_extends_its_timeout(start_server):
    server = start_server(**SERVER_OPTIONS)
    fill_volume(server)
    with start_driver(server, "hold_pins") as driver:
        expected_text = rf"REFUSED reason_code=pin_timeout .* timeout=3 s, .* {driver.pid}\b"
        with pytest.raises(redis.ResponseError, match=expected_text):
            server.resize_pool("64MiB", "TIMEOUT", 3000)
        assert driver.poll() is None
