"""Overload is a queue: requests are served in turn, and no disk read is wasted."""

import contextlib
import ctypes
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from fault.disk_faults import restart_with_empty_pool
from fault.raw_connection import RawConnection
from fault.recorded_connection import encode_command
from harness.pages import PAGE_SIZE_BYTES, make_key, make_page, write_pages
from library.binding import Batch, Code, Handle, Operation

PAGE_COUNT = 8192


@pytest.fixture
def cold_server(start_server):
    server = start_server(workers=1, pool_size="64MiB", wal_size="128MiB")
    write_pages(server.connect(), range(PAGE_COUNT))
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    return server


def count_read_pages(pid=None):
    return psutil.Process(pid).io_counters().read_bytes // PAGE_SIZE_BYTES


def get_allocated_bytes():
    class MallocStatistics(ctypes.Structure):
        _fields_ = (("fields", ctypes.c_size_t * 10),)

    mallinfo2 = ctypes.CDLL(None).mallinfo2
    mallinfo2.restype = MallocStatistics
    return mallinfo2().fields[7]  # uordblks


def test_handle_keeps_no_buffers_of_earlier_misses(cold_server):
    with Handle(cold_server.socket_path) as handle:
        handle.read_page(0)
        initial_bytes = get_allocated_bytes()
        for page_number in range(PAGE_COUNT - 1, 0, -32):
            handle.read_page(page_number)
        assert get_allocated_bytes() - initial_bytes < 8 * PAGE_SIZE_BYTES


def test_concurrent_scans_read_each_page_once(cold_server):
    [worker_pid] = cold_server.get_pids("worker")
    page_ranges = [range(first, first + 16) for first in range(0, PAGE_COUNT, 16)]
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(RawConnection(cold_server, "unix")) for _ in page_ranges]
        for connection in connections:
            connection.execute_command("PING")
        initial_count = count_read_pages(worker_pid)
        for connection, pages in zip(connections, page_ranges, strict=True):
            connection.send_commands(("PAGE.SCAN", "main", pages.start, len(pages)))
        for connection, pages in zip(connections, page_ranges, strict=True):
            assert connection.read_reply() == [make_page(page) for page in pages]
    assert PAGE_COUNT <= count_read_pages(worker_pid) - initial_count < PAGE_COUNT * 1.05


def test_asynchronous_scans_of_one_handle_read_each_page_once(cold_server):
    page_numbers = random.Random(1).sample(range(PAGE_COUNT), PAGE_COUNT)
    with Handle(cold_server.socket_path) as handle:
        initial_count = count_read_pages()
        batches = {
            tag: handle.submit_request(Operation.SCAN, page_numbers[tag::512], tag=tag)
            for tag in range(512)
        }
        while batches:
            for tag, code in handle.poll_completions(-1).items():
                assert code == Code.OK
                contents = [buffer.raw for buffer in batches.pop(tag).buffers]
                assert contents == [make_page(page) for page in page_numbers[tag::512]]
        assert PAGE_COUNT <= count_read_pages() - initial_count < PAGE_COUNT * 1.05


def test_small_read_does_not_wait_for_the_bulk_reads_of_its_handle(cold_server):
    page_numbers = random.Random(1).sample(range(1, PAGE_COUNT), PAGE_COUNT - 1)
    with Handle(cold_server.socket_path) as handle:
        requests = [*(page_numbers[index::64] for index in range(64)), [0]]
        batches = [
            handle.submit_request(Operation.READ, pages, tag=tag)
            for tag, pages in enumerate(requests)
        ]
        codes = {}
        while len(codes) < len(batches):
            codes |= handle.poll_completions(-1)
    assert set(codes.values()) == {Code.OK}
    assert next(iter(codes)) == 64


def test_clients_that_read_no_replies_delay_nobody_and_lose_nothing(cold_server):
    expected_pages = [make_page(page) for page in range(256)]
    scan = ("PAGE.SCAN", "main", 0, len(expected_pages))
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(RawConnection(cold_server, "unix")) for _ in range(48)]
        for connection in connections:
            connection.send_commands(scan)
        for connection in reversed(connections):
            assert connection.read_reply() == expected_pages


@pytest.mark.parametrize("transport", ["resp", "library"])
def test_no_write_is_overtaken_without_bound(start_server, transport):
    server = start_server(pool_size="64MiB", workers=8)
    page_counts = [1] + [1024] * 24
    bulk_acknowledgements = []

    def run_client(page_count):
        """Returns the most bulk writes that were acknowledged during one write of this client."""
        with Handle(server.socket_path) as handle, RawConnection(server, "unix") as connection:
            batch = Batch(handle.volume_id, range(page_count))
            pairs = [(make_key(page), make_page(page)) for page in range(page_count)]
            request = encode_command(["MSET", *(part for pair in pairs for part in pair)])
            max_count = 0
            start_barrier.wait(timeout=60)
            while (initial_count := len(bulk_acknowledgements)) < 200:
                if transport == "library":
                    handle.call_function("write_pages", *batch.arguments)
                else:
                    connection.socket.sendall(request)
                    assert connection.read_reply() == "OK"
                max_count = max(max_count, len(bulk_acknowledgements) - initial_count)
                if page_count > 1:
                    bulk_acknowledgements.append(page_count)
            return max_count

    start_barrier = threading.Barrier(len(page_counts))
    with ThreadPoolExecutor(len(page_counts)) as executor:
        assert max(executor.map(run_client, page_counts)) <= 3 * len(page_counts)
