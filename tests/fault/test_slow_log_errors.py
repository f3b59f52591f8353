"""Writes fail, and do not wait without end, if the log takes long to report each error."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness.pages import read_write_ids, write_pages

pytestmark = pytest.mark.both_commit_cycles


def test_writes_fail_when_several_batches_fail_one_after_another(file_system, create_fuse_server):
    server = create_fuse_server().start()
    page_numbers = range(3)
    write_pages(server.connect(), page_numbers)

    def write_in_own_batch(page_number):
        time.sleep(0.02 * page_number)
        with pytest.raises(redis.ResponseError, match="the log cannot be written"):
            write_pages(server.connect(socket_timeout=15), [page_number], write_id=2)

    rule = file_system.add_rule("write", "*/wal", "fail_slowly", 100, count=None)
    try:
        with ThreadPoolExecutor(len(page_numbers)) as executor:
            list(executor.map(write_in_own_batch, page_numbers))
        assert server.get_status()["write_error"] == "Input/output error"
    finally:
        rule.remove()
    assert read_write_ids(server.connect(), page_numbers) == [1, 1, 1]
