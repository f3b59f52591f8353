"""Reads that are stuck while many others are in flight (P4)."""

import contextlib
import ctypes
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault.disk_faults import restart_with_empty_pool
from fault.raw_connection import RawConnection
from harness.pages import make_key, make_page, read_write_ids, write_pages
from harness.wait import wait_until
from library.binding import Code, Handle


def test_stuck_reads_do_not_delay_their_repetitions_or_later_reads(file_system, start_server):
    server = start_server(
        data_dir=file_system.mount_directory / "data", workers=1, io_backend="io_uring"
    )
    write_pages(server.connect(), range(2000, -1, -1))  # In this order no reads are merged.
    restart_with_empty_pool(server)
    with contextlib.ExitStack() as stack:
        # The tickets of their prefetches expire, so the device appears stalled to the worker.
        for first_page in (1000, 1100, 1200):
            handle = stack.enter_context(Handle(server.socket_path))
            handle.call_function("prefetch_pages", handle.volume_id, first_page, 24)
        time.sleep(0.5)
        rule = file_system.add_rule("read", "*", "delay", 5000, count=16)
        start_time = time.monotonic()
        requests = [range(240), *([page_number] for page_number in range(300, 316))]
        with ThreadPoolExecutor(len(requests)) as executor:
            replies = executor.map(lambda pages: read_write_ids(server.connect(), pages), requests)
            assert list(replies) == [[1] * len(pages) for pages in requests]
        assert time.monotonic() - start_time < 2
        assert rule.get_fire_count() == 16
        rule.remove()


def test_reads_are_repeated_although_all_of_a_worker_are_stuck(file_system, create_fuse_server):
    server = create_fuse_server(workers=1).start()
    write_pages(server.connect(), range(128))
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    clients = [server.connect() for _ in range(40)]
    rule = file_system.add_rule("read", "*.pages", "delay", 5000, count=32)
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(clients)) as executor:
        replies = executor.map(read_write_ids, clients, ([3 * index] for index in range(40)))
        assert list(replies) == [[1]] * len(clients)
    assert time.monotonic() - start_time < 2
    assert rule.get_fire_count() == 32
    rule.remove()


def test_miss_outlasts_a_stuck_read_and_its_stuck_repetition(file_system, start_server):
    server = start_server(data_dir=file_system.mount_directory / "data", workers=1)
    write_pages(server.connect(), [0])
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    rule = file_system.add_rule("read", "*.pages", "delay", 60_000, count=2)
    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(read_write_ids, server.connect(), [0])
        try:
            wait_until(lambda: rule.get_fire_count() == 2, "a read and its repetition")
            assert read.result(timeout=1.5) == [1]
        finally:
            rule.remove()


STUCK_PAGES = range(0, 600, 2)


@pytest.fixture
def server_with_stuck_volume(file_system, create_fuse_server):
    """Yields a server whose reads of `main` do not end, and the rule that delays them."""
    server = create_fuse_server(workers=1).start()
    [stuck_path] = (server.data_directory / "volumes").glob("*.pages")
    server.execute_command("VOLUME.CREATE", "other", "1MiB")
    write_pages(server.connect(), STUCK_PAGES)
    write_pages(server.connect(), range(8), volume="other")
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    rule = file_system.add_rule("read", f"*/{stuck_path.name}", "delay", 120_000, count=None)
    yield server, rule
    rule.remove()


def test_any_number_of_stuck_reads_delays_no_other_connection(server_with_stuck_volume):
    server, rule = server_with_stuck_volume
    client = server.connect(socket_timeout=2)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(RawConnection(server)) for _ in STUCK_PAGES]
        for connection, page_number in zip(connections, STUCK_PAGES, strict=True):
            connection.send_commands(("GET", make_key(page_number)))
        assert read_write_ids(client, [0], volume="other") == [1]
        wait_until(lambda: rule.get_fire_count() >= 2 * len(STUCK_PAGES), "each read's repetition")
        assert read_write_ids(client, [4], volume="other") == [1]
        assert rule.get_fire_count() <= 2 * len(STUCK_PAGES) + 4  # Only the first get a third.
        rule.remove()
        replies = [connection.read_reply() for connection in connections]
        assert replies == [make_page(page_number) for page_number in STUCK_PAGES]
    assert server.get_status()["kill_count"] == 0


def test_reads_that_timed_out_delay_no_later_call(server_with_stuck_volume):
    server, rule = server_with_stuck_volume
    page = ctypes.create_string_buffer(len(make_page(0)))
    with Handle(server.socket_path) as handle:
        try:
            handle.call_function("set_call_timeout", 20)
            for page_number in STUCK_PAGES[:100]:
                assert (
                    handle.try_call("read_page", handle.volume_id, page_number, page)
                    == Code.TIMEOUT
                )
            handle.call_function("set_call_timeout", 2000)
            handle.volume_id = handle.query_value("open_volume", ctypes.c_uint32, b"other").value
            assert handle.read_page(0) == make_page(0)
        finally:
            rule.remove()  # Detaching waits for the reads.


def test_abandoned_reads_of_a_stalled_device_take_bounded_memory(server_with_stuck_volume):
    server, rule = server_with_stuck_volume
    page = ctypes.create_string_buffer(len(make_page(0)))
    with Handle(server.socket_path) as handle:
        try:
            handle.call_function("set_call_timeout", 20)
            for page_number in STUCK_PAGES:
                assert (
                    handle.try_call("read_page", handle.volume_id, page_number, page)
                    == Code.TIMEOUT
                )
            assert 128 < rule.get_fire_count() < 200
        finally:
            rule.remove()
        handle.call_function("set_call_timeout", 2000)
        assert handle.read_page(STUCK_PAGES[-1]) == make_page(STUCK_PAGES[-1])
