"""A start takes over the pages of its predecessor, whose memory an attached process has kept."""

import ctypes
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.processes import get_pool_memory_bytes, list_segments
from harness.restarts import check_for_leaks, restart_in_place
from harness.wait import wait_until
from library.binding import Handle, make_page

PAGE_NUMBERS = range(12288)  # 96 MiB


@pytest.fixture
def server(start_server):
    return start_server(volume="main=128MiB", pool_size="128MiB", wal_size="256MiB", workers=1)


@pytest.fixture
def handle(server):
    with Handle(server.socket_path) as handle:
        handle.write_pages(PAGE_NUMBERS, 1)
        yield handle


def count_misses_of_full_read(server, handle, sequence=1):
    for index in range(0, len(PAGE_NUMBERS), 1024):
        assert handle.read_pages(PAGE_NUMBERS[index : index + 1024]).has_sequence(sequence)
    return server.get_status()["miss_count"]


def test_every_cached_page_is_a_hit_after_repeated_crashes(server, handle):
    first_pid = server.process.pid
    for _ in range(3):
        server.restart(kill=True)
        assert count_misses_of_full_read(server, handle) == 0
        assert get_pool_memory_bytes(server.process.pid) == 0  # It has created no chunk.
    assert get_pool_memory_bytes(first_pid) == 128 * MIB
    wait_until(lambda: len(list_segments(first_pid)) == 1, "the end of the first control segment")
    assert re.findall(r"took over (\d+) cached", server.read_log()) == ["12288"] * 3


def test_call_that_waits_for_the_next_start_keeps_the_memory(server, handle):
    server.kill()
    with ThreadPoolExecutor() as executor:
        starter = executor.submit(lambda: (time.sleep(0.5), server.start()))
        assert handle.read_page(0) == make_page(0, 1)
        starter.result()
    assert count_misses_of_full_read(server, handle) == 0


def test_restart_keeps_the_cache_without_an_attached_process(server):
    with Handle(server.socket_path) as handle:
        handle.write_pages(PAGE_NUMBERS, 1)
    with check_for_leaks(server):
        for _ in range(3):
            restart_in_place(server)
            with Handle(server.socket_path) as handle:
                assert count_misses_of_full_read(server, handle) == 0
    assert get_pool_memory_bytes(server.process.pid) == 128 * MIB


@pytest.mark.parametrize("first_use", ["read", "pin", "shrink"])
def test_damaged_frames_are_read_from_disk(server, handle, first_use):
    numbers = PAGE_NUMBERS[-64:]  # They are in the second extent.
    addresses = [handle.pin_page(number) for number in numbers]
    for address in addresses:
        handle.call_function("unpin_page", address)
    server.kill()
    for address in addresses:
        ctypes.memset(address.value + 103, 0xFF, 1)
    server.start()
    if first_use == "shrink":
        server.resize_pool("64MiB")
    for number in numbers:
        if first_use == "pin":
            page = ctypes.string_at(handle.pin_page(number), PAGE_SIZE_BYTES)
        else:
            page = handle.read_page(number)
        assert page == make_page(number, 1)
    assert server.get_status()["miss_count"] == len(numbers)


def test_pins_outlive_crashes_evictions_and_resizes(server, handle):
    first_pid = server.process.pid
    pins = {number: handle.pin_page(number) for number in (PAGE_NUMBERS[0], PAGE_NUMBERS[-1])}
    for sequence in (2, 4):
        server.restart(kill=True)
        handle.write_pages(range(16384), sequence)
        server.resize_pool("64MiB")
        server.resize_pool("128MiB")
        handle.write_pages(range(16384), sequence + 1)
    server.resize_pool("64MiB")
    assert get_pool_memory_bytes(first_pid) == 66 * MIB
    for number, address in pins.items():
        assert ctypes.string_at(address, PAGE_SIZE_BYTES) == make_page(number, 1)
        handle.call_function("unpin_page", address)
    wait_until(lambda: get_pool_memory_bytes(first_pid) == 64 * MIB, "the release after the unpin")


def test_smaller_pool_frees_the_rest(server, handle):
    first_pid = server.process.pid
    server.options["pool_size"] = "64MiB"
    server.restart(kill=True)
    wait_until(lambda: get_pool_memory_bytes(first_pid) == 64 * MIB, "the release of the rest")
    assert "took over 8192 cached pages" in server.read_log()
    count_misses_of_full_read(server, handle)


def test_chunks_of_another_size_are_freed(server, handle):
    first_pid = server.process.pid
    server.options["max_pool_size"] = "128MiB"
    server.restart(kill=True)
    assert get_pool_memory_bytes(first_pid) == 0
    assert "cannot take over the cached pages: --max-pool-size" in server.read_log()
    count_misses_of_full_read(server, handle)


def test_frames_that_a_later_start_has_used_are_freed_with_its_descriptors_gone(server, handle):
    first_pid = server.process.pid
    server.restart(kill=True)  # The idle handle does not attach to this start.
    server.execute_command("SET", "main:0", make_page(0, 2))
    server.restart(kill=True)
    assert get_pool_memory_bytes(first_pid) == 0
    assert handle.read_page(0) == make_page(0, 2)


def test_outdated_segment_file_frees_no_pinned_page(server, handle):
    segment_path = server.data_directory / "segment"
    old_text = segment_path.read_text()
    server.restart(kill=True)
    with Handle(server.socket_path) as later_handle:
        address = later_handle.pin_page(7)
        server.kill()
        segment_path.write_text(old_text)
        server.start()
        assert ctypes.string_at(address, PAGE_SIZE_BYTES) == make_page(7, 1)
    count_misses_of_full_read(server, handle)
