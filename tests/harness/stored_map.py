"""A reader of a stopped store's map that follows spec/store-format.md and shares no code.

It expects no damage, so it requires both copies of each mirrored item.
"""

import struct
from typing import NamedTuple

from harness.checksum import compute_crc32c

BLOCK_BYTES = 4096
LEAF_BYTES = 12288
LEAF_PAGE_COUNT = 512
SLOTS, SEGMENTS, VOLUMES, TERMS, GROUP, DIRECTORY = range(1, 7)
FREE, SLOT, DATA, LEAVES, TABLES, JOURNAL = range(1, 7)
_ENTRY_LAYOUTS = {
    SLOTS: "<QQII",
    SEGMENTS: "<IHHIIQ",
    VOLUMES: "<IIII128sII8x",
    TERMS: "<QQ16s",
    GROUP: "<1792sQQ",
    DIRECTORY: "<QQI4x",
}
_PAGE_ENTRY_LAYOUT = "<IIQQI"


class StoredPage(NamedTuple):
    version: int
    location: int
    checksum: int

    def get_address(self):
        assert self.location >> 62 == 0
        return (self.location >> 16) * 8

    def get_size_bytes(self):
        return self.location & 0xFFFF


def make_map_key(volume_id, page_number):
    return volume_id % 2**17 << 32 | page_number


def _get_entry_key(table, entry):
    return {VOLUMES: entry[0] % 2**17, GROUP: 0}[table] if table in (VOLUMES, GROUP) else entry[0]


def _decode_page_entries(entries):
    return {make_map_key(*entry[:2]): StoredPage(*entry[2:]) for entry in entries}


def _read_record_block(manifest, block_index, kind):
    """Returns the block if it has an intact mirrored record of `kind`."""
    block = manifest[block_index * BLOCK_BYTES :][:BLOCK_BYTES]
    prefix = struct.pack("<8sIII", b"PAGEPOOL", compute_crc32c(block[12:]), 4, kind)
    return block if block.startswith(prefix) else None


class StoredMap:
    """`tables` has the entries of each table by key, and `pages` the StoredPage of each key."""

    def __init__(self, data_directory):
        self._directory = data_directory
        manifest = (data_directory / "manifest").read_bytes()
        instance = _read_record_block(manifest, 0, kind=1)[32:]
        self.instance_id, self.page_size_bytes = struct.unpack_from("<16sI", instance)
        slot_block_count, self._file_segment_count = struct.unpack_from("<II", instance, 2112)
        self.segment_bytes = (slot_block_count + 32) * BLOCK_BYTES

        roots = filter(None, (_read_record_block(manifest, 406 + index, 8) for index in range(8)))
        root = max(roots, key=lambda block: struct.unpack_from("<Q", block, 24))
        assert root[32:48] == self.instance_id
        (self.sequence,) = struct.unpack_from("<Q", root, 24)
        (self.tail_lsn,) = struct.unpack_from("<Q", root, 48)
        self.history_id = root[72:88]
        self.tables = {table: {} for table in _ENTRY_LAYOUTS}
        self.pages = {}
        self.reached_segments = {}  # The state that each segment of the map itself must have.
        self.record_count = 0
        self._covered_sequences = {table: {} for table in _ENTRY_LAYOUTS}  # By first key.
        self._read_parts(*struct.unpack_from("<QII", root, 112))
        for entry in self.tables[DIRECTORY].values():
            self._read_leaf(*entry)
        self._read_journal(root)

    def read_bytes(self, address, size_bytes):
        file_index, offset_bytes = divmod(address, self._file_segment_count * self.segment_bytes)
        with open(self._directory / f"volumes/store.{file_index}", "rb") as file:
            file.seek(offset_bytes)
            return file.read(size_bytes)

    def read_summary(self, segment):
        """Returns the StoredPage of each key that the data segment has a record of."""
        end_address = (segment + 1) * self.segment_bytes
        *fields, tail_lsn, number, count, stream, checksum = struct.unpack(
            "<4sI16s16sQIIII", self.read_bytes(end_address - 64, 64)
        )
        assert fields == [b"PPSS", 4, self.instance_id, self.history_id]
        assert tail_lsn <= self.tail_lsn and number == segment and stream <= 3
        summary = self.read_bytes(end_address - 64 - 28 * count, 28 * count + 60)
        assert compute_crc32c(summary) == checksum == self.tables[SEGMENTS][segment][4]
        entries = list(struct.iter_unpack(_PAGE_ENTRY_LAYOUT, summary[:-60]))
        assert entries == sorted(entries, key=lambda entry: entry[3])
        return [(make_map_key(*entry[:2]), StoredPage(*entry[2:])) for entry in entries]

    def _read_mirrored(self, address, size_bytes, state):
        half_bytes = self.segment_bytes // 2
        assert (
            address % BLOCK_BYTES == 0 and address % self.segment_bytes + size_bytes <= half_bytes
        )
        self.reached_segments[address // self.segment_bytes] = state
        blocks = self.read_bytes(address, size_bytes + -size_bytes % BLOCK_BYTES)
        assert blocks == self.read_bytes(address + half_bytes, len(blocks))
        assert not any(blocks[size_bytes:])
        return blocks[:size_bytes]

    def _read_parts(self, index_address, reference_count, index_checksum):
        index = self._read_mirrored(index_address, 32 * reference_count, TABLES)
        assert compute_crc32c(index) == index_checksum
        for key, table, sequence, address, count, checksum in struct.iter_unpack("<7sBQQII", index):
            self._covered_sequences[table][int.from_bytes(key, "little")] = sequence
            if count != 0:
                layout = _ENTRY_LAYOUTS[table]
                part = self._read_mirrored(address, count * struct.calcsize(layout), TABLES)
                assert compute_crc32c(part) == checksum
                for entry in struct.iter_unpack(layout, part):
                    self.tables[table][_get_entry_key(table, entry)] = entry

    def _read_leaf(self, first_key, address, checksum):
        self.reached_segments[address // self.segment_bytes] = LEAVES
        leaf = self.read_bytes(address, LEAF_BYTES)
        assert compute_crc32c(leaf) == checksum
        assert leaf[:64] == struct.pack("<4sIQ48x", b"PPML", 4, first_key)
        columns = (
            struct.unpack_from(f"<{LEAF_PAGE_COUNT}{code}", leaf, offset_bytes)
            for code, offset_bytes in [("Q", 64), ("Q", 4160), ("I", 8256)]
        )
        for key, fields in enumerate(zip(*columns, strict=True), first_key):
            if any(fields):
                self.pages[key] = StoredPage(*fields)

    def _read_journal(self, root):
        last_checksum, _, _, extent_count = struct.unpack_from("<IIII", root, 132)
        checksums = []
        for segment, begin, end in struct.iter_unpack("<III", root[160:][: 12 * extent_count]):
            extent = self._read_mirrored(segment * self.segment_bytes + begin, end - begin, JOURNAL)
            while extent:
                magic, checksum, version, previous_checksum, sequence, *lengths = (
                    struct.unpack_from("<4sIIIQ7I", extent)
                )
                assert (magic, version) == (b"PPJR", 4) and sequence <= self.sequence
                assert checksums[-1:] in ([], [previous_checksum])
                checksums.append(checksum)
                size_bytes = self._apply_record(extent, sequence, lengths)
                assert compute_crc32c(extent[8:size_bytes]) == checksum
                extent = extent[size_bytes + -size_bytes % BLOCK_BYTES :]
        assert checksums[-1:] in ([], [last_checksum])
        self.record_count = len(checksums)

    def _apply_record(self, record, sequence, lengths):
        """Returns the record's size."""
        layouts = [*list(_ENTRY_LAYOUTS.values())[:5], "<II", _PAGE_ENTRY_LAYOUT]
        arrays = []
        end_bytes = 64
        for layout, length in zip(layouts, lengths, strict=True):
            begin_bytes, end_bytes = end_bytes, end_bytes + length * struct.calcsize(layout)
            arrays.append(list(struct.iter_unpack(layout, record[begin_bytes:end_bytes])))
        *table_arrays, truncations, page_entries = arrays

        def is_applied(table, key):
            parts = self._covered_sequences[table]
            return sequence > parts[max(first_key for first_key in parts if first_key <= key)]

        for table, entries in enumerate(table_arrays, SLOTS):
            for entry in entries:
                if is_applied(table, key := _get_entry_key(table, entry)):
                    self.tables[table][key] = entry
        for volume_index, page_count in truncations:
            for key in list(self.pages):
                is_removed = key >> 32 == volume_index and key % 2**32 >= page_count
                if is_removed and is_applied(DIRECTORY, key):
                    del self.pages[key]
        pages = _decode_page_entries(page_entries)
        assert list(pages) == sorted(pages) and len(pages) == len(page_entries)
        self.pages |= {key: page for key, page in pages.items() if is_applied(DIRECTORY, key)}
        return end_bytes
