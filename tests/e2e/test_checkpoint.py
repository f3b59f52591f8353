"""POOL.CHECKPOINT brings the volume files up to date, also with pages that are being rewritten."""

import itertools

import pytest

from harness.background import BackgroundLoop
from harness.pages import PAGE_SIZE_BYTES, parse_write_id, write_pages
from harness.spills import SPILLING_OPTIONS

HOT_PAGE = 4095


def read_stored_write_id(server, page_number):
    [volume] = server.execute_json_command("VOLUME.LIST")
    with (server.data_directory / f"volumes/{volume['id']}.pages").open("rb") as file:
        file.seek(page_number * PAGE_SIZE_BYTES)
        return parse_write_id(page_number, file.read(PAGE_SIZE_BYTES))


# With SPILLING_OPTIONS, the request finds the page in a run; otherwise it finds it in the log.
@pytest.mark.parametrize("options", [{}, {"checkpoint_mode": "sequential"}, SPILLING_OPTIONS])
def test_checkpoint_includes_a_page_that_is_being_rewritten(start_server, options):
    server = start_server(**options)
    client, hot_page_client = server.connect(), server.connect()
    write_ids = itertools.count(1)
    acknowledged_ids = [0]

    def rewrite_hot_page():
        write_pages(hot_page_client, [HOT_PAGE], write_id := next(write_ids))
        acknowledged_ids.append(write_id)

    with BackgroundLoop(rewrite_hot_page, interval_s=0.001) as writer:
        writer.wait_for_steps(1)
        for _ in range(10):
            write_pages(client, range(0, 2000, 2))
            min_write_id = acknowledged_ids[-1]
            server.execute_command("POOL.CHECKPOINT")
            assert read_stored_write_id(server, HOT_PAGE) >= min_write_id
    assert not options or server.get_status()["spilled_page_count"] >= 5000
