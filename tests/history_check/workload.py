"""The pages of the volume "main": their contents, and which clients write them."""

import random
import struct
import zlib

from harness.pages import MIB, PAGE_SIZE_BYTES, ZERO_PAGE

PAGE_COUNT = 12288  # More than the smallest pool holds.
HOT_PAGES = range(16)
SHARED_PAGES = range(9216)
COLD_PAGES = range(9216, 11776)  # They keep a version through many checkpoints and faults.
# Every write covers a whole set, so a snapshot has one write_id in all of its pages.
ATOMIC_SETS = [list(range(first, first + 4)) for first in range(11776, 11808, 4)]
LOCKED_PAGE = 11808  # Only the holder of a lock writes it.
FIRST_PRIVATE_PAGE = 11809
_PRIVATE_PAGE_COUNT = 8

_HEADER = struct.Struct("<QQ")  # page_number, write_id
_RANDOM_BYTES = random.Random(0).randbytes(MIB + PAGE_SIZE_BYTES)


def get_private_pages(client_index):
    first_page = FIRST_PRIVATE_PAGE + client_index * _PRIVATE_PAGE_COUNT
    return list(range(first_page, first_page + _PRIVATE_PAGE_COUNT))


def choose_shared_pages(generator, count):
    """Hot pages have conflicts, warm ones several versions in the log, and the others misses."""
    page_count = generator.choice([len(HOT_PAGES), 512, len(SHARED_PAGES)])
    return generator.sample(range(page_count if count <= page_count else len(SHARED_PAGES)), count)


def make_page(page_number, write_id):
    """Returns a page of which 0 to 100% is incompressible. write_id 0 is an unwritten page."""
    if write_id == 0:
        return ZERO_PAGE
    header = _HEADER.pack(page_number, write_id)
    checksum = zlib.crc32(header)
    offset, random_size_bytes = checksum % MIB, (checksum >> 18) % (PAGE_SIZE_BYTES * 5 // 4)
    prefix = header + _RANDOM_BYTES[offset : offset + random_size_bytes]
    return (prefix + header * (PAGE_SIZE_BYTES // _HEADER.size))[:PAGE_SIZE_BYTES]


def add_read(writer, request, page_number, page, version=None):
    """Adds the page's write_id to request.reads, or reports a torn or misplaced page."""
    write_id = _HEADER.unpack_from(page)[1]
    if page == make_page(page_number, write_id):
        request.reads.append((page_number, write_id, version))
    else:
        writer.report_violation(
            f"P3: {request.operation} of page {page_number} returned a torn or misplaced page "
            f"with the header {_HEADER.unpack_from(page)}"
        )
