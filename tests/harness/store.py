"""Instances of the log-structured store with small segments, and a load that makes them clean."""

import random

import redis

from harness.pages import PAGE_SIZE_BYTES, make_key, make_page, split_batches

# A slot then holds one write of 128 pages, and a segment has 1.25 MiB.
SLOT_BLOCK_COUNT = 288
SEGMENT_SIZE_BYTES = (SLOT_BLOCK_COUNT + 32) * 4096
STORE_ENVIRONMENT = {
    "PAGEPOOL_TEST_FEATURES": "segments",
    "PAGEPOOL_TEST_SLOT_BLOCKS": str(SLOT_BLOCK_COUNT),
}
STORE_PAGE_COUNT = 2048
STORE_OPTIONS = {
    "volume": f"main={STORE_PAGE_COUNT * PAGE_SIZE_BYTES}",
    "wal_size": "16MiB",
    "workers": 1,
}


def make_store_page(page_number, write_id):
    """Every third write of a page compresses to about half."""
    page = make_page(page_number, write_id)
    if (page_number + write_id) % 3 != 0:
        return page
    return page[: PAGE_SIZE_BYTES // 2 + page_number % 64].ljust(PAGE_SIZE_BYTES, b"\0")


def discard_cached_pages(server):
    """The next start of the killed `server` reads every page from the disk."""
    for name in "segment", "hot_pages":
        (server.data_directory / name).unlink(missing_ok=True)


class StoreWriter:
    """Writes the volume "main" from one connection, and knows what each page must contain.

    The first write fills the volume in random order. Later ones replace only the even pages, so
    every segment keeps odd ones, whose only copy the cleaner must move.
    """

    def __init__(self, server, seed=1):
        self.server = server
        self._random = random.Random(seed)
        self._write_ids = {}
        self._last_write_id = 0
        self._unanswered_pages = []
        self._client = server.connect()
        for batch in split_batches(self._random.sample(range(STORE_PAGE_COUNT), STORE_PAGE_COUNT)):
            self.write_pages(batch)

    def get_expected_page(self, page_number):
        return make_store_page(page_number, self._write_ids[page_number])

    def write_pages(self, page_numbers):
        self._last_write_id += 1
        self._unanswered_pages = page_numbers
        assert self._client.mset(
            {make_key(page): make_store_page(page, self._last_write_id) for page in page_numbers}
        )
        self._write_ids |= dict.fromkeys(page_numbers, self._last_write_id)
        self._unanswered_pages = []

    def write_batch(self):
        self.write_pages(self._random.sample(range(0, STORE_PAGE_COUNT, 2), 32))

    def write_until(self, is_done, max_batch_count=4000):
        for _ in range(max_batch_count):
            if is_done():
                return
            self.write_batch()
        raise AssertionError(f"{is_done} is false after max_batch_count={max_batch_count}")

    def write_until_error(self):
        """Returns once the server has ended or its disk has failed."""
        try:
            self.write_until(lambda: False)
        except (redis.ConnectionError, redis.ResponseError):
            return

    def write_until_cleaned(self, segment_count=4):
        def count_cleaned_segments():
            return self.server.get_status().get("cleaned_bytes", 0) // SEGMENT_SIZE_BYTES

        end_count = count_cleaned_segments() + segment_count
        while count_cleaned_segments() < end_count:
            assert self._last_write_id < 20_000, "the cleaner does not run"
            for _ in range(8):
                self.write_batch()

    def reconnect(self):
        """After a start. An unanswered write must then be complete or absent."""
        self._client = self.server.connect()
        if pages := self._unanswered_pages:
            if self._client.get(make_key(pages[0])) != self.get_expected_page(pages[0]):
                self._write_ids |= dict.fromkeys(pages, self._last_write_id)
            self._unanswered_pages = []

    def list_wrong_pages(self):
        """Returns the pages that differ, and those that cannot be read."""
        wrong_pages = []
        for batch in split_batches(range(STORE_PAGE_COUNT)):
            replies = zip(batch, self._client.mget(map(make_key, batch)), strict=True)
            wrong_pages += [page for page, data in replies if data != self.get_expected_page(page)]
        return wrong_pages

    def restart_with_empty_pool(self):
        self.server.kill()
        discard_cached_pages(self.server)
        self.server.start()
        self.reconnect()

    def check_pages_across_restart(self):
        assert self.list_wrong_pages() == []
        self.restart_with_empty_pool()
        assert self.list_wrong_pages() == []
