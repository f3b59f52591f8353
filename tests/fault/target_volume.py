"""A second volume for faults that may damage pages, while a load runs on the volume "main"."""

import redis

from harness.pages import PAGE_SIZE_BYTES, read_write_ids, write_pages


class TargetVolume:
    NAME = "target"

    def __init__(self, server, page_count):
        self.page_numbers = range(page_count)
        self._server = server
        self._write_ids = [0] * page_count
        server.execute_command("VOLUME.CREATE", self.NAME, page_count * PAGE_SIZE_BYTES)
        volumes = server.execute_json_command("VOLUME.LIST")
        [self._id] = [volume["id"] for volume in volumes if volume["name"] == self.NAME]

    def get_file_name(self, suffix):
        return f"volumes/{self._id}.{suffix}"

    def write_pages(self, write_id, page_numbers=None):
        page_numbers = page_numbers or self.page_numbers
        write_pages(self._server.connect(), page_numbers, write_id, self.NAME)
        for page_number in page_numbers:
            self._write_ids[page_number] = write_id

    def find_damaged_pages(self):
        """Returns the pages whose read fails, and asserts that all others have their last write."""
        results = read_write_ids(self._server.connect(), self.page_numbers, self.NAME)
        damaged_pages = []
        for page_number, result in enumerate(results):
            if isinstance(result, redis.ResponseError):
                assert str(result).startswith(("CORRUPT", "IOERR")), result
                damaged_pages.append(page_number)
            else:
                expected = self._write_ids[page_number]
                assert result == expected, f"page {page_number}: write_id={result}, not {expected}"
        return damaged_pages
