"""Self-describing pages: a page's header determines all of its other bytes."""

import os
import random
import struct
import zlib

MIB = 1 << 20
PAGE_SIZE_BYTES = 8192
ZERO_PAGE = bytes(PAGE_SIZE_BYTES)

_HEADER = struct.Struct("<QQ")  # page_number, write_id
_BODY_SOURCE = random.Random(0).randbytes(MIB + PAGE_SIZE_BYTES)


class InvalidPageError(AssertionError):
    """A reply is not a complete page that was written to the requested page number."""


def make_key(page_number, volume="main"):
    return f"{volume}:{page_number}"


def make_page(page_number, write_id=1):
    """write_id 0 represents a page that was never written.

    The page is incompressible, unless the environment has PAGEPOOL_TEST_COMPRESSIBLE_PAGES. Then
    about two thirds of the pages compress, to any size.
    """
    if write_id == 0:
        return ZERO_PAGE
    header = _HEADER.pack(page_number, write_id)
    offset = zlib.crc32(header) % MIB
    body_size_bytes = PAGE_SIZE_BYTES - _HEADER.size
    if "PAGEPOOL_TEST_COMPRESSIBLE_PAGES" in os.environ:
        body_size_bytes = min(body_size_bytes, offset % (PAGE_SIZE_BYTES * 4 // 3))
    return (header + _BODY_SOURCE[offset : offset + body_size_bytes]).ljust(PAGE_SIZE_BYTES, b"p")


def parse_write_id(page_number, page):
    """Returns the write_id that `page` was made with, or raises InvalidPageError."""
    if not isinstance(page, bytes) or len(page) != PAGE_SIZE_BYTES:
        raise InvalidPageError(f"page {page_number}: reply is not a page: {page!r:.200}")
    stored_page_number, write_id = _HEADER.unpack_from(page)
    if page != make_page(stored_page_number, write_id):
        raise InvalidPageError(f"page {page_number} is torn: header has write_id={write_id}")
    if write_id != 0 and stored_page_number != page_number:
        raise InvalidPageError(f"page {page_number} is misplaced: got page {stored_page_number}")
    return write_id


def split_batches(page_numbers, batch_size=128):
    page_numbers = list(page_numbers)
    for index in range(0, len(page_numbers), batch_size):
        yield page_numbers[index : index + batch_size]


def write_pages(client, page_numbers, write_id=1, volume="main"):
    for batch in split_batches(page_numbers):
        assert client.mset({make_key(page, volume): make_page(page, write_id) for page in batch})


def read_write_ids(client, page_numbers, volume="main"):
    """Returns each page's write_id, or the redis.ResponseError that the server sent for it."""
    write_ids = []
    for batch in split_batches(page_numbers):
        replies = client.mget([make_key(page_number, volume) for page_number in batch])
        write_ids += [
            reply if isinstance(reply, Exception) else parse_write_id(page_number, reply)
            for page_number, reply in zip(batch, replies, strict=True)
        ]
    return write_ids
