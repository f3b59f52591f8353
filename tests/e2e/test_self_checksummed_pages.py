"""Pages that end in their own CRC32C all have the same CRC32C."""

import struct

from harness.checksum import compute_crc32c
from harness.pages import PAGE_SIZE_BYTES, make_key


def make_self_checksummed_page(value):
    body = bytes([value]) * (PAGE_SIZE_BYTES - 4)
    return body + struct.pack("<I", compute_crc32c(body))


def test_recovery_discards_a_last_batch_with_a_stale_image(start_server):
    old_page, new_page, stale_page = map(make_self_checksummed_page, [1, 2, 3])
    assert compute_crc32c(new_page) == compute_crc32c(stale_page)
    server = start_server()
    for page in (old_page, new_page):
        server.connect().set(make_key(0), page)
    server.kill()

    # The state after a power loss that persisted only the header of the second batch.
    with (server.data_directory / "wal").open("r+b") as log:
        log.seek(log.read().index(new_page))
        log.write(stale_page + bytes(8 * PAGE_SIZE_BYTES))

    assert server.start().connect().get(make_key(0)) == old_page
