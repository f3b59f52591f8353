"""The pool's chunks follow resizes, outlive every server process, and end with the instance."""

import ctypes
import json
import os
import signal
from pathlib import Path

import pytest
import redis

from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.processes import (
    get_pool_memory_bytes,
    get_segment_memory_bytes,
    list_chunks,
    pause_processes,
    pause_supervisor,
)
from harness.server import is_process_alive
from harness.wait import wait_until
from library.binding import Handle, make_page
from library.sqlite_client import start_child

CHUNK_PAGE_COUNT = 1024 * MIB // PAGE_SIZE_BYTES
TWO_CHUNK_BYTES = 1088 * MIB


def get_chunk_ids(server):
    return {chunk["shmid"] for chunk in list_chunks(server.process.pid)}


def count_mapped_chunks(server, pid):
    mappings = (line.split() for line in Path(f"/proc/{pid}/maps").read_text().splitlines())
    segment_ids = {int(fields[4]) for fields in mappings if fields[-2].startswith("/SYSV")}
    return len(segment_ids & get_chunk_ids(server))


def test_idle_process_shares_a_chunk_that_was_released_and_populated_again(start_server):
    server = start_server(pool_size=TWO_CHUNK_BYTES, volume="main=2GiB", wal_size="256MiB")
    chunk_ids = get_chunk_ids(server)
    with Handle(server.socket_path) as handle:
        server.resize_pool("64MiB")
        assert get_pool_memory_bytes(server.process.pid) == 64 * MIB
        pids = [process.pid for process in server.list_process_tree()]
        wait_until(lambda: max(count_mapped_chunks(server, pid) for pid in pids) == 1)
        server.resize_pool(TWO_CHUNK_BYTES)
        assert get_chunk_ids(server) == chunk_ids

        page_numbers = range(CHUNK_PAGE_COUNT + 1024)
        writer = start_child(handle.write_pages, page_numbers, 1)
        writer.join()
        assert writer.exitcode == 0
        assert handle.read_pages(page_numbers[-1024:]).has_sequence(1)
        assert server.get_status()["miss_count"] == 0

        # Once no process maps the chunk, it disappears, and the next grow creates another.
        server.resize_pool("64MiB")
        assert handle.read_pages(page_numbers[-1024:]).has_sequence(1)
        wait_until(lambda: len(get_chunk_ids(server)) == 1, "the chunk to disappear")
        server.resize_pool(TWO_CHUNK_BYTES)
        assert len(get_chunk_ids(server) - chunk_ids) == 1

        # A call skips the mapping change while another process holds the mapping lease.
        def has_mapped_both_chunks():
            handle.read_page(0)
            return count_mapped_chunks(server, os.getpid()) == 2

        wait_until(has_mapped_both_chunks, "the mapping of the new chunk")


def test_added_chunk_outlives_all_server_processes(server):
    server.resize_pool(TWO_CHUNK_BYTES)
    chunk_ids = get_chunk_ids(server)
    pids = set(server.get_pids()) - {server.process.pid}
    with pause_processes([server.process.pid]):
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_alive, pids)), "the processes to exit")
    assert get_chunk_ids(server) == chunk_ids
    assert get_pool_memory_bytes(server.process.pid) == TWO_CHUNK_BYTES
    server.resize_pool("64MiB")
    assert get_pool_memory_bytes(server.process.pid) == 64 * MIB


def test_grow_that_is_cancelled_before_it_has_its_chunks_leaves_none(server, client):
    client.ping()
    with pause_supervisor(server):
        client.execute_command("POOL.RESIZE", TWO_CHUNK_BYTES, "NOWAIT")
        assert b"rolled_back" in client.execute_command("POOL.CANCEL")
    assert server.resize_pool("192MiB")["outcome"] == "committed"
    assert len(get_chunk_ids(server)) == 1
    assert get_pool_memory_bytes(server.process.pid) == 192 * MIB


def test_grow_beyond_the_segment_limit_is_refused(start_server):
    set_limit = 'echo 3 > /proc/sys/kernel/shmmni && exec "$@"'
    server = start_server(command_prefix=("unshare", "--ipc", "sh", "-c", set_limit, "sh"))
    for _ in range(2):
        with pytest.raises(redis.ResponseError, match="^REFUSED .*insufficient_memory.*shmmni"):
            server.resize_pool("2112MiB")
    assert server.resize_pool(TWO_CHUNK_BYTES)["outcome"] == "committed"
    assert server.get_status()["restart_count"] == 0


def test_process_that_may_not_attach_a_new_chunk_keeps_reading_and_writing(server):
    def access_pages():
        with Handle(server.socket_path) as handle:
            handle.write_pages([0], 1)
            client = server.connect()
            os.setegid(65534)
            os.seteuid(65534)
            client.execute_command("POOL.RESIZE", TWO_CHUNK_BYTES)
            # While another process changes its mapping, this one need not attempt the attach.
            handle.write_pages([1], 2)
            assert client.get("main:1") == make_page(1, 2)
            wait_until(
                lambda: not json.loads(client.execute_command("POOL.STATUS"))["is_remapping"]
            )
            handle.write_pages([0], 2)
            assert handle.read_page(0) == client.get("main:0") == make_page(0, 2)
            os.seteuid(0)
            handle.write_pages([0], 3)
            assert handle.read_page(0) == make_page(0, 3)

    child = start_child(access_pages)
    child.join()
    assert child.exitcode == 0


def test_clean_stop_frees_the_memory_that_an_attached_process_maps(server):
    with Handle(server.socket_path) as handle:
        handle.write_pages([3], 1)
        pin = handle.pin_page(3)
        server.stop()
        assert get_pool_memory_bytes(server.process.pid) == 2 * MIB
        assert get_segment_memory_bytes(server.process.pid) < 16 * MIB
        assert ctypes.string_at(pin, PAGE_SIZE_BYTES) == make_page(3, 1)


def test_chunks_are_locked_against_swapping(server):
    shm_locked = 0o2000
    server.resize_pool(TWO_CHUNK_BYTES)
    modes = [int(str(chunk["perms"]), 8) for chunk in list_chunks(server.process.pid)]
    is_swappable = server.get_status()["page_backing"] != "hugetlb"
    assert [bool(mode & shm_locked) for mode in modes] == [is_swappable] * 2
