"""Recovery from the summary of the log's batch headers."""

import struct

from harness.pages import read_write_ids, write_pages
from harness.wait import wait_until

BLOCK_SIZE_BYTES = 4096
SEGMENT_BLOCK_COUNT = 2048
SLOT_SIZE_BYTES = 65536
PAGE_COUNT = 6000  # More than five segments.


def test_restart_takes_headers_from_the_summary(start_server):
    server = start_server(wal_size="256MiB")
    client = server.connect()
    for first_page in range(0, PAGE_COUNT, 20):
        write_pages(client, range(first_page, first_page + 20), write_id=7)
    expected_write_ids = read_write_ids(client, range(PAGE_COUNT))
    path = server.data_directory / "wal_summary"
    wait_until(lambda: path.exists() and path.stat().st_size > 2 * SLOT_SIZE_BYTES, "the summary")
    server.kill()

    segment_lsn, magic, lsn = struct.unpack_from("<Q4s36xQ", path.read_bytes(), SLOT_SIZE_BYTES)
    assert (segment_lsn, magic) == (SEGMENT_BLOCK_COUNT, b"PPLB")
    # A start that needed this header from the log would be refused.
    with (server.data_directory / "wal").open("r+b") as log:
        log.seek(lsn * BLOCK_SIZE_BYTES)
        assert log.read(4) == magic
        log.seek(lsn * BLOCK_SIZE_BYTES)
        log.write(bytes(BLOCK_SIZE_BYTES))

    assert read_write_ids(server.start().connect(), range(PAGE_COUNT)) == expected_write_ids
