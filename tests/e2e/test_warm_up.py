"""Refilling the pool after a start and after a grow."""

import os
import re
import shutil
import signal
import struct
import urllib.request

import pytest

from harness.pages import PAGE_SIZE_BYTES, read_write_ids, write_pages
from harness.server import Server
from harness.server_log import get_logged_port, wait_for_log
from harness.wait import wait_until

SMALL_POOL_FRAME_COUNT = 8192
COLD_PAGES = range(9000)
HOT_PAGES = range(9000, 9500)
UNLISTED_PAGES = range(10000, 10000 + SMALL_POOL_FRAME_COUNT)
DELETED_PAGE_COUNT = 10
GROWN_PAGE_COUNT = 15_000
LISTED_PAGE_COUNT = len(COLD_PAGES) + len(HOT_PAGES) + DELETED_PAGE_COUNT


def read_page_counts(path):
    return struct.unpack_from("<16I", path.read_bytes(), 24) if path.exists() else [0] * 16


@pytest.fixture(scope="module")
def saved_instance(tmp_path_factory):
    """A killed server and its list, which predates a rewrite of the hot pages and a deletion."""
    server = Server(tmp_path_factory.mktemp("server"))
    try:
        client = server.start().connect()
        server.run_cli("volume", "create", "deleted", "1MiB")
        write_pages(client, range(DELETED_PAGE_COUNT), volume="deleted")
        write_pages(client, [*COLD_PAGES, *HOT_PAGES])
        read_write_ids(client, HOT_PAGES)
        path = server.data_directory / "hot_pages"
        wait_until(lambda: read_page_counts(path)[1] == len(HOT_PAGES), "the hot page list")
        contents = path.read_bytes()
        write_pages(client, [*UNLISTED_PAGES, *HOT_PAGES], write_id=2)
        server.run_cli("volume", "delete", "deleted")
        server.kill_and_discard_pool()
        yield server, contents
    finally:
        server.close()
        shutil.rmtree(server.data_directory)


@pytest.fixture
def server(saved_instance):
    server, contents = saved_instance
    (server.data_directory / "hot_pages").write_bytes(contents)
    server.log_path.write_text("")
    yield server
    server.kill_and_discard_pool()


def count_read_misses(server, page_numbers):
    initial_count = server.get_status()["miss_count"]
    assert read_write_ids(server.connect(), page_numbers) == [2] * len(page_numbers)
    return server.get_status()["miss_count"] - initial_count


@pytest.mark.parametrize(
    ("pool_size", "loaded_count"),
    [("128MiB", LISTED_PAGE_COUNT - DELETED_PAGE_COUNT), ("64MiB", SMALL_POOL_FRAME_COUNT)],
)
def test_start_loads_the_newest_version_of_the_hottest_pages(server, pool_size, loaded_count):
    server.options["pool_size"] = pool_size
    server.start()
    wait_for_log(server, f"warm-up loaded {loaded_count} of {LISTED_PAGE_COUNT} listed pages")
    assert server.get_status()["miss_count"] == 0
    assert count_read_misses(server, HOT_PAGES) == 0


def test_warm_up_is_no_request_for_the_delay_budget(server, monkeypatch):
    monkeypatch.setitem(server.options, "metrics_listen", "127.0.0.1:0")
    server.start()
    wait_for_log(server, r"warm-up loaded [1-9]")

    def count_disk_read_samples():
        url = f"http://127.0.0.1:{get_logged_port(server, 'metrics')}/metrics"
        with urllib.request.urlopen(url) as response:
            words = response.read().decode().split()
        return int(words[words.index('pagepool_disk_duration_seconds_count{operation="read"}') + 1])

    assert count_disk_read_samples() == 0
    assert count_read_misses(server, UNLISTED_PAGES[:1]) == count_disk_read_samples() == 1


def test_warm_up_evicts_nothing_from_a_full_pool(server, saved_instance):
    path = server.data_directory / "hot_pages"
    path.unlink()
    # A directory in its place makes every save fail, so the list below is not replaced.
    path.with_suffix(".new").mkdir()
    server.options["pool_size"] = "64MiB"
    server.start()
    assert count_read_misses(server, UNLISTED_PAGES) == SMALL_POOL_FRAME_COUNT

    path.write_bytes(saved_instance[1])
    os.kill(*server.get_pids("checkpointer"), signal.SIGKILL)
    wait_for_log(server, f"warm-up loaded 0 of {LISTED_PAGE_COUNT} listed pages")
    assert count_read_misses(server, UNLISTED_PAGES) == 0


def test_damaged_list_is_ignored(server):
    with (server.data_directory / "hot_pages").open("r+b") as file:
        file.seek(1000)
        file.write(b"damage")
    server.start()
    wait_for_log(server, "ignoring the hot page list")
    assert count_read_misses(server, HOT_PAGES) == len(HOT_PAGES)


@pytest.fixture
def shrunk_server(start_server):
    """A server whose shrink has evicted about half of the pages."""
    server = start_server(pool_size="128MiB", volume="main=120MiB")
    write_pages(server.connect(), range(GROWN_PAGE_COUNT), write_id=2)
    server.resize_pool("64MiB")
    return server


def test_grow_loads_what_the_shrink_has_evicted(shrunk_server):
    assert shrunk_server.get_status()["warm_up"] is None
    shrunk_server.resize_pool("192MiB")
    wait_for_log(shrunk_server, r"warm-up loaded [1-9]")
    assert shrunk_server.get_status()["warm_up"] is None
    assert count_read_misses(shrunk_server, range(GROWN_PAGE_COUNT)) == 0


def test_grow_loads_no_older_version_and_no_deleted_page(shrunk_server):
    client = shrunk_server.connect()
    rewritten_pages = range(0, GROWN_PAGE_COUNT, 50)
    write_pages(client, rewritten_pages, write_id=3)
    for size in "100MiB", "120MiB":
        shrunk_server.run_cli("volume", "resize", "main", size)
    shrunk_server.resize_pool("128MiB")
    wait_for_log(shrunk_server, r"warm-up loaded [1-9]")
    retained_count = (100 << 20) // PAGE_SIZE_BYTES
    assert read_write_ids(client, range(GROWN_PAGE_COUNT)) == [
        0 if page >= retained_count else 3 if page in rewritten_pages else 2
        for page in range(GROWN_PAGE_COUNT)
    ]


def test_grow_while_the_checkpointer_is_replaced_is_refilled(shrunk_server):
    (pid,) = shrunk_server.get_pids("checkpointer")
    os.kill(pid, signal.SIGKILL)
    shrunk_server.resize_pool("192MiB")

    def count_loaded_pages():  # The successor can first load a part from the saved list.
        return sum(map(int, re.findall(r"warm-up loaded (\d+)", shrunk_server.read_log())))

    wait_until(lambda: count_loaded_pages() >= GROWN_PAGE_COUNT - SMALL_POOL_FRAME_COUNT, "refill")
    wait_until(lambda: shrunk_server.get_status()["warm_up"] is None, "the end of the warm-up")
    assert count_read_misses(shrunk_server, range(GROWN_PAGE_COUNT)) == 0


def test_grow_lists_only_the_hottest_pages_that_fit_the_added_frames(start_server):
    server = start_server(pool_size="256MiB", volume="main=240MiB")
    client = server.connect()
    write_pages(client, range(30_000), write_id=2)
    hot_pages = range(18_000, 30_000)  # More than the small pool holds, and last in the scan.
    read_write_ids(client, hot_pages)
    server.resize_pool("64MiB")
    server.resize_pool("128MiB")
    wait_for_log(server, r"warm-up loaded [1-9]")
    assert re.findall(r"of (\d+) listed pages", server.read_log()) == [str(SMALL_POOL_FRAME_COUNT)]
    assert count_read_misses(server, hot_pages) == 0
