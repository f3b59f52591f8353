"""Reads a packed log as spec/store-format.md specifies it. It shares no code with the server."""

import dataclasses
import functools
import operator
import struct

from harness.checksum import compute_crc32c

BLOCK_SIZE_BYTES = 4096
FIRST_LSN = 16
FILLER, PAGES, VOLUMES, GROUP = range(4)

_FRAGMENT_SIZE_BYTES = 2048
_PREFIX = struct.Struct("<4sIQ4I16s7Q16sQ")
_ITEM_SIZES = {FILLER: 0, PAGES: 16, VOLUMES: 152, GROUP: 1792}


@dataclasses.dataclass
class Record:
    volume_id: int
    page_number: int
    checksum: int
    size_bytes: int
    version: int
    offset_bytes: int = 0  # From the start of its batch.
    page: bytes | None = None  # None if the batch has no record of this version.


@dataclasses.dataclass
class Batch:
    lsn: int
    next_lsn: int
    kind: int
    tag: int
    checksum: int
    previous_checksum: int
    term: int
    commit_time_us: int
    history_id: bytes
    records: list[Record]
    size_bytes: int  # What is written.


def decompress_lz4_block(block):
    output = bytearray()
    position = 0

    def read_length(length):
        nonlocal position
        is_continued = length == 15
        while is_continued:
            length += block[position]
            is_continued = block[position] == 255
            position += 1
        return length

    while True:
        token = block[position]
        position += 1
        literal_count = read_length(token >> 4)
        output += block[position : position + literal_count]
        position += literal_count
        if position == len(block):
            return bytes(output)
        distance = int.from_bytes(block[position : position + 2], "little")
        position += 2
        match_length = read_length(token & 15) + 4
        assert 0 < distance <= len(output)
        output += (output[-distance:] * (match_length // distance + 1))[:match_length]


def _round_up(value, unit):
    return -(-value // unit) * unit


def _read_records(blocks, offset_bytes, records, page_size_bytes):
    """Fills in the records that start at `offset_bytes`, and returns the end of their blocks."""
    for record in sorted(records, key=lambda record: record.size_bytes != page_size_bytes):
        if record.size_bytes == 0:
            continue
        record.offset_bytes = offset_bytes
        record.page = bytes(blocks[offset_bytes : offset_bytes + record.size_bytes])
        if record.size_bytes != page_size_bytes:
            assert record.size_bytes <= page_size_bytes * 7 // 8
            record.page = decompress_lz4_block(record.page)
        assert len(record.page) == page_size_bytes
        end_bytes = offset_bytes + record.size_bytes
        offset_bytes = _round_up(end_bytes, 8)
        assert not any(blocks[end_bytes:offset_bytes])
    end_bytes = _round_up(offset_bytes, BLOCK_SIZE_BYTES)
    assert not any(blocks[offset_bytes:end_bytes])
    return end_bytes


def _compute_parity(padded_records, size_bytes):
    parts = (
        int.from_bytes(padded_records[offset : offset + size_bytes], "little")
        for offset in range(0, len(padded_records), size_bytes)
    )
    return functools.reduce(operator.xor, parts, 0).to_bytes(size_bytes, "little")


def read_batch(blocks, lsn, page_size_bytes):
    """Returns the batch of an undamaged log that `blocks` start with, or None at the log's end."""
    magic, checksum, tag, version, kind, count, previous_checksum, _, *fields = _PREFIX.unpack_from(
        blocks
    )
    _, header_lsn, next_lsn, durable_lsn, committed_lsn, term, time_us, history_id, zeros = fields
    if (magic, header_lsn) != (b"PPL4", lsn):
        return None
    assert (version, zeros) == (4, 0)
    assert committed_lsn <= durable_lsn <= lsn
    size_bytes = _PREFIX.size + count * _ITEM_SIZES[kind]
    block_count = _round_up(size_bytes, _FRAGMENT_SIZE_BYTES) // _FRAGMENT_SIZE_BYTES
    fragments = [
        blocks[index * _FRAGMENT_SIZE_BYTES :][:_FRAGMENT_SIZE_BYTES]
        for index in range(2 * block_count)
    ]
    first_copy, second_copy = b"".join(fragments[::2]), b"".join(fragments[1::2])
    assert checksum == compute_crc32c(first_copy[16:size_bytes])
    assert not any(first_copy[size_bytes:])

    blocks_per_page = page_size_bytes // BLOCK_SIZE_BYTES
    items = first_copy[_PREFIX.size : size_bytes] if kind == PAGES else b""
    records = [
        Record(*item, version=lsn + block_count + index * blocks_per_page)
        for index, item in enumerate(struct.iter_unpack("<4I", items))
    ]
    assert kind == FILLER or next_lsn == lsn + block_count + len(records) * blocks_per_page
    start_bytes = block_count * BLOCK_SIZE_BYTES
    end_bytes = _read_records(blocks, start_bytes, records, page_size_bytes)
    sizes = [size for size in (1024, 512, 256) if size <= len(first_copy) - size_bytes]
    parity = _compute_parity(blocks[start_bytes:end_bytes], sizes[0]) if sizes else b""
    assert second_copy == first_copy[: len(first_copy) - len(parity)] + parity
    return Batch(
        *(lsn, next_lsn, kind, tag, checksum, previous_checksum),
        *(term, time_us, history_id, records, end_bytes),
    )


def read_ring(path, first_lsn=FIRST_LSN, page_size_bytes=8192):
    """Returns the batches from `first_lsn` on, of a ring that has not wrapped."""
    blocks = memoryview(path.read_bytes())
    batches = []
    lsn = first_lsn
    while batch := read_batch(blocks[lsn * BLOCK_SIZE_BYTES :], lsn, page_size_bytes):
        assert not batches or batch.previous_checksum == batches[-1].checksum
        batches.append(batch)
        lsn = batch.next_lsn
    return batches


def list_records(batches):
    return [record for batch in batches for record in batch.records]
