"""Reads that are stuck while many others are in flight (P4)."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from fault.disk_faults import restart_with_empty_pool
from harness.pages import read_write_ids, write_pages
from library.binding import Handle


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
