"""Pages that are read stay cached beside a loader that writes twice the pool's size."""

import random

import pytest

from harness.pages import make_key, split_batches
from library.binding import Handle, make_page

FRAME_COUNT = 8192
HOT_PAGES = range(FRAME_COUNT * 3 // 4)
LOADED_PAGES = range(FRAME_COUNT, 3 * FRAME_COUNT)
BATCH_PAGE_COUNT = 64
COMMIT_DEFERRED = 1


class RespLoader:
    def __init__(self, server):
        self.client = server.connect()

    def write_pages(self, page_numbers, sequence):
        assert self.client.mset(
            {make_key(page): make_page(page, sequence) for page in page_numbers}
        )

    def read_pages(self, page_numbers):
        self.client.mget([make_key(page) for page in page_numbers])


def write_twice(loader, pages):
    for sequence in (1, 2):
        loader.write_pages(pages, sequence)


def read_modify_write(loader, pages):
    for sequence in (1, 2, 3):
        loader.read_pages(pages)
        loader.write_pages(pages, sequence)


def write_and_read_later(loader, pages):
    loader.write_pages(pages, 1)
    loader.read_pages([page - FRAME_COUNT // 16 for page in pages])


@pytest.mark.parametrize("load_batch", [write_twice, read_modify_write, write_and_read_later])
@pytest.mark.parametrize("interface", ["resp", "library", "deferred"])
def test_loader_does_not_evict_the_pages_that_are_read(start_server, interface, load_batch):
    server = start_server(pool_size="64MiB", wal_size="256MiB")
    generator = random.Random(1)
    with Handle(server.socket_path) as reader, Handle(server.socket_path) as writer:
        reader.write_pages(HOT_PAGES, sequence=1)
        for pages in split_batches([*HOT_PAGES, *HOT_PAGES]):
            reader.read_pages(pages)
        if interface == "deferred":
            writer.call_function("set_commit_mode", COMMIT_DEFERRED)
        loader = RespLoader(server) if interface == "resp" else writer
        for pages in split_batches(LOADED_PAGES, BATCH_PAGE_COUNT):
            load_batch(loader, pages)
            writer.call_function("flush_writes")
            assert reader.read_pages(generator.sample(HOT_PAGES, len(pages))).has_sequence(1)

        old_miss_count = server.get_status()["miss_count"]
        for pages in split_batches(HOT_PAGES):
            server.execute_command("PAGE.SCAN", "main", pages[0], len(pages))
        assert server.get_status()["miss_count"] - old_miss_count < len(HOT_PAGES) // 50
