"""Recomputes the offsets and sizes that spec/store-format.md states."""

import itertools
import re
from dataclasses import dataclass
from math import ceil

import pytest

from harness.binaries import REPOSITORY_DIRECTORY

SPECIFICATION = (REPOSITORY_DIRECTORY / "spec/store-format.md").read_text()

MIB = 1 << 20
BLOCK_BYTES = 4096
MAX_BATCH_PAGE_COUNT = 1024
RECORDS_PER_SEGMENT = 2048
PAGE_ENTRY_BYTES = 28
FOOTER_BYTES = 64
LEAF_BYTES = 3 * BLOCK_BYTES
PAGES_PER_LEAF = 512
MAX_ITEM_BYTES = 2 * MIB
MAX_JOURNAL_BYTES = 256 * MIB
MAX_EXTENT_COUNT = 320
STEPS_PER_CYCLE = 16
RESERVED_SEGMENT_COUNT = 6
PAGE_SIZES = [4096, 8192, 16384, 32768]


@dataclass
class Geometry:
    page_bytes: int

    def count_slot_blocks(self):
        return RECORDS_PER_SEGMENT * self.page_bytes // BLOCK_BYTES + 32

    def count_segment_bytes(self):
        return (self.count_slot_blocks() + 32) * BLOCK_BYTES

    def count_batch_blocks(self, page_count):
        return ceil((128 + 16 * page_count) / 2048) + page_count * self.page_bytes // BLOCK_BYTES

    def count_slot_records(self):
        return (self.count_slot_blocks() - 1) * BLOCK_BYTES // self.page_bytes

    def count_output_records(self):
        usable_bytes = self.count_segment_bytes() - FOOTER_BYTES - BLOCK_BYTES
        return usable_bytes // (self.page_bytes + PAGE_ENTRY_BYTES)

    def count_mirrored_segments(self, size_bytes):
        return ceil(size_bytes / (self.count_segment_bytes() // 2 - MAX_ITEM_BYTES)) + 2


def compute_sizes(volume_count, volume_bytes):
    """Returns one column of the table of sizes, for 8 KiB pages and 35% of spare space."""
    geometry = Geometry(8192)
    volume_page_count = ceil(volume_bytes / geometry.page_bytes)
    leaf_count = volume_count * ceil(volume_page_count / PAGES_PER_LEAF)
    data_count = ceil(volume_count * volume_page_count / RECORDS_PER_SEGMENT)
    map_bytes = leaf_count * LEAF_BYTES
    directory_bytes = 24 * leaf_count
    index_bytes = 32 * (ceil(leaf_count / 512) + 16)
    segment_table_bytes = 24 * ceil(data_count * 1.35)
    volume_table_bytes = 160 * volume_count
    journal_bytes = min(max(map_bytes, 16 * MIB), MAX_JOURNAL_BYTES)
    cycle_bytes = (
        directory_bytes + volume_table_bytes + STEPS_PER_CYCLE * (index_bytes + segment_table_bytes)
    )
    leaf_segment_count = ceil(map_bytes * 9 / 8 / geometry.count_segment_bytes())
    metadata_count = (
        geometry.count_mirrored_segments(journal_bytes)
        + geometry.count_mirrored_segments(2 * cycle_bytes)
        + leaf_segment_count
        + 2
        + min(STEPS_PER_CYCLE, leaf_segment_count)
    )
    spare_count = ceil(data_count / 10) + metadata_count + RESERVED_SEGMENT_COUNT
    branch_count = volume_count * (ceil(volume_page_count / PAGES_PER_LEAF / 1024) + 1)
    table_bytes = 20 * PAGES_PER_LEAF * leaf_count + 6144 * branch_count
    sizes_bytes = {
        "Leaves": map_bytes,
        "Directory": directory_bytes,
        "Index": index_bytes,
        "Segment table": segment_table_bytes,
        "Volume table": volume_table_bytes,
        "Journal limit": journal_bytes,
        "Read before the first leaf, without the log": index_bytes
        + volume_table_bytes
        + journal_bytes,
        "Memory: versions, checksums and locations": table_bytes,
        "Memory: journal, directory and segment table": (
            journal_bytes + directory_bytes + segment_table_bytes
        ),
        "Metadata budget": metadata_count * geometry.count_segment_bytes(),
        "Smallest `--spare-size`": spare_count * geometry.count_segment_bytes(),
    }
    return {name: f"{size_bytes / MIB:,.1f}" for name, size_bytes in sizes_bytes.items()} | {
        "Bytes of write-back per journal entry": (
            f"{map_bytes * PAGE_ENTRY_BYTES / journal_bytes:,.0f}"
        )
    }


def format_size_rows():
    instances = [(1, 10**9), (1, 10**11), (1, 2 * 10**12), (1, 8 * 10**12), (100_000, MIB)]
    columns = [compute_sizes(*instance) for instance in instances]
    return [f"| {name} | {' | '.join(cells[name] for cells in columns)} |" for name in columns[0]]


def format_geometry_row(geometry):
    return (
        f"| {geometry.page_bytes // 1024} KiB | {geometry.count_slot_blocks():,} "
        f"| {geometry.count_segment_bytes() / MIB} "
        f"| {geometry.count_batch_blocks(MAX_BATCH_PAGE_COUNT):,} "
        f"| {geometry.count_slot_records():,} | {geometry.count_output_records():,} |"
    )


@pytest.mark.parametrize("page_bytes", PAGE_SIZES)
def test_segment_holds_two_largest_batches_and_their_summary(page_bytes):
    geometry = Geometry(page_bytes)
    assert 2 * geometry.count_batch_blocks(MAX_BATCH_PAGE_COUNT) <= geometry.count_slot_blocks()
    summary_bytes = geometry.count_slot_records() * PAGE_ENTRY_BYTES + FOOTER_BYTES
    slot_bytes = geometry.count_slot_blocks() * BLOCK_BYTES
    assert slot_bytes + summary_bytes <= geometry.count_segment_bytes()
    assert format_geometry_row(geometry) in SPECIFICATION


@pytest.mark.parametrize("page_bytes", PAGE_SIZES)
def test_one_output_segment_holds_the_records_of_any_slot(page_bytes):
    geometry = Geometry(page_bytes)
    assert RECORDS_PER_SEGMENT <= geometry.count_slot_records() <= geometry.count_output_records()


@pytest.mark.parametrize("page_bytes", PAGE_SIZES)
def test_root_has_an_extent_for_each_journal_segment(page_bytes):
    assert Geometry(page_bytes).count_mirrored_segments(MAX_JOURNAL_BYTES) <= MAX_EXTENT_COUNT
    assert 160 + 12 * MAX_EXTENT_COUNT <= BLOCK_BYTES


def test_stated_sizes_follow_from_the_format():
    assert [row for row in format_size_rows() if row not in SPECIFICATION] == []


def test_fields_neither_overlap_nor_leave_gaps():
    tables = re.findall(r"\| Offset \| Size \|.*\n.*\n((?:\|.*\n)+)", SPECIFICATION)
    assert len(tables) >= 8
    for table in tables:
        rows = [line.replace(",", "").split("|")[1:3] for line in table.splitlines()]
        for (offset, size), (next_offset, _) in itertools.pairwise(rows):
            if next_offset.strip():
                assert int(offset) + int(size) == int(next_offset), table


def test_specification_and_models_name_the_same_rules():
    models = "".join(path.read_text() for path in REPOSITORY_DIRECTORY.glob("spec/store_*.pml"))
    modelled_rules = set(re.findall(r"WITHOUT_([A-Z_]+)", models))
    references = " ".join(re.findall(r"\((`[A-Z_]+`(?:, `[A-Z_]+`)*)\)", SPECIFICATION))
    assert set(re.findall(r"[A-Z_]+", references)) == modelled_rules
