"""Loading the saved hot pages after a start."""

import os
import shutil
import signal
import struct
import urllib.request

import pytest

from harness.pages import read_write_ids, write_pages
from harness.server import Server
from harness.server_log import get_logged_port, wait_for_log
from harness.wait import wait_until

SMALL_POOL_FRAME_COUNT = 8192
COLD_PAGES = range(9000)
HOT_PAGES = range(9000, 9500)
UNLISTED_PAGES = range(10000, 10000 + SMALL_POOL_FRAME_COUNT)
DELETED_PAGE_COUNT = 10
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
