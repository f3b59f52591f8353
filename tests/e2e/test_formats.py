"""Reads the committed fixtures with a reader that follows docs/formats.md and shares no code."""

import functools
import io
import shutil
import struct
import zlib

import pytest

from harness.binaries import REPOSITORY_DIRECTORY
from harness.checksum import compute_crc32c, compute_page_checksum
from harness.pages import make_key

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures/format_1"
BLOCK_SIZE_BYTES = 4096
INSTANCE_LAYOUT = "<16sI4xQQQ"
EXPECTED_PAGES = [value * 4096 for value in (b"a", b"c", b"d", b"\0")]


@functools.cache
def list_page_checksums(page):
    return compute_crc32c(page), compute_page_checksum(page)


def read_mirrored_payload(path, block_index, expected_kind, expected_version=1):
    blocks = path.read_bytes()[block_index * BLOCK_SIZE_BYTES :][: 2 * BLOCK_SIZE_BYTES]
    block = blocks[:BLOCK_SIZE_BYTES]
    assert blocks == 2 * block
    expected_prefix = (b"PAGEPOOL", compute_crc32c(block[12:]), expected_version, expected_kind)
    assert struct.unpack_from("<8sIII", block) == expected_prefix
    return block[32:]


def read_first_volume(
    directory, instance_id, page_size_bytes, tail_lsn, run_versions=(), format_version=1
):
    """Returns the volume's id and the pages that its files and the runs hold."""
    entry = (directory / "catalog.0").read_bytes()[:256]
    checksum, _, _, volume_id, state, page_count, _, name = struct.unpack_from("<IIQ4I128s", entry)
    assert checksum == compute_crc32c(instance_id + bytes(4) + entry[4:])
    assert (state, name.rstrip(b"\0")) == (1, b"main")
    records = (directory / f"volumes/{volume_id}.checksums").read_bytes()
    contents = (directory / f"volumes/{volume_id}.pages").read_bytes()
    pages = [bytes(page_size_bytes)] * page_count
    for page_number in range(page_count):
        record = records[16 * page_number :][:16]
        page_checksum, check_value = struct.unpack_from("<II", record, 8)
        record_checksum = compute_crc32c(record[:12] + struct.pack("<I", volume_id))
        assert check_value == page_number ^ record_checksum
        version, image = int.from_bytes(record[:7], "little"), None
        if page_number in run_versions:
            version, page_checksum, image = run_versions[page_number]
        if 0 < version < tail_lsn:
            offset_bytes = page_number * page_size_bytes
            pages[page_number] = image or contents[offset_bytes : offset_bytes + page_size_bytes]
            assert page_checksum == list_page_checksums(pages[page_number])[format_version >= 3]
    return volume_id, pages


def apply_log(directory, instance, lsn, volume_id, pages):
    instance_id, page_size_bytes, block_count, start_epoch, epoch_start_lsn = struct.unpack_from(
        INSTANCE_LAYOUT, instance
    )
    log = (directory / "wal").read_bytes()
    while True:
        batch = log[lsn % block_count * BLOCK_SIZE_BYTES :]
        magic, checksum, _, page_count, batch_id, epoch, batch_lsn, next_lsn = struct.unpack_from(
            "<4sIII16sQQQ", batch
        )
        if (magic, batch_id, batch_lsn) != (b"PPLB", instance_id, lsn):
            break
        version, content_word = struct.unpack_from("<8xI56xI", batch)
        volume_record_count = 0 if page_count else content_word
        if page_count:
            images = batch[BLOCK_SIZE_BYTES:][: page_count * page_size_bytes]
            assert content_word == (zlib.crc32(images) if version == 2 else 0)
        header = batch[: 72 + 12 * page_count + 148 * volume_record_count]
        assert batch[:2048] == batch[2048:BLOCK_SIZE_BYTES]
        assert checksum == compute_crc32c(header[8:])
        assert (epoch == start_epoch) == (lsn >= epoch_start_lsn)
        for index, record in enumerate(struct.iter_unpack("<III", header[72:][: 12 * page_count])):
            image = batch[BLOCK_SIZE_BYTES + index * page_size_bytes :][:page_size_bytes]
            assert (record[0], record[2]) == (volume_id, list_page_checksums(image)[version >= 3])
            pages[record[1]] = image
        if volume_record_count:
            record_id, state, new_count, _, _, old_count = struct.unpack("<4I128sI", header[72:])
            assert (record_id, state) == (volume_id, 1)
            retained_count = min(old_count, new_count)
            pages[retained_count:] = [bytes(page_size_bytes)] * (new_count - retained_count)
        lsn = next_lsn


def read_run_indexes(directory, location, run_count):
    """Returns the oldest first."""
    contents = (directory / "spare_index").read_bytes()
    indexes = []
    for _ in range(run_count):
        offset_bytes, size_bytes, checksum = struct.unpack("<QII", location)
        index = contents[offset_bytes:][:size_bytes]
        assert contents.startswith(2 * index, offset_bytes)
        assert (index[:8], compute_crc32c(index)) == (b"PPRI\2\0\0\0", checksum)
        indexes.insert(0, index)
        location = index[32:48]
    return indexes


def read_runs(directory, tail, page_size_bytes):
    """Returns, by page number, the version, the checksum and the image or None of the first
    volume's pages that runs still determine, and the number of records that are merged."""
    tail_lsn, position, location, run_count, segment_page_count = struct.unpack_from(
        "<QQ16sII", tail
    )
    spare = (directory / "spare").read_bytes()
    versions, merged_count = {}, 0
    for index in read_run_indexes(directory, location, run_count):
        first_lsn, end_lsn, start, image_count, in_place_count, segment_count, truncation_count = (
            struct.unpack_from("<8x3Q16x4I", index)
        )
        stream = io.BytesIO(index[64:])
        records = struct.iter_unpack("<4I", stream.read(16 * (image_count + in_place_count)))
        segments = struct.unpack(f"<{segment_count}I", stream.read(4 * segment_count))
        for record_index, (volume_id, page_number, lsn_offset, checksum) in enumerate(records):
            key = volume_id % 2**17 * 2**32 + page_number
            if (key - start) % 2**49 < (position - start) % 2**64 < 2**63:
                merged_count += 1
                continue
            image = None
            if record_index < image_count:
                segment_index, page_index = divmod(record_index, segment_page_count)
                slot = segments[segment_index] * segment_page_count + page_index
                image = spare[slot * page_size_bytes : (slot + 1) * page_size_bytes]
            versions[page_number] = first_lsn + lsn_offset, checksum, image
        for lsn, _, page_count in struct.iter_unpack("<QII", stream.read(16 * truncation_count)):
            versions = {
                page_number: version
                for page_number, version in versions.items()
                if page_number < page_count or version[0] >= lsn
            }
    assert end_lsn == tail_lsn
    return versions, merged_count


def test_specification_describes_a_data_directory_and_its_witness():
    directory = FIXTURE_DIRECTORY / "data"
    instance = read_mirrored_payload(directory / "manifest", 0, 1)
    instance_id, page_size_bytes, block_count, start_epoch, epoch_start_lsn = struct.unpack_from(
        INSTANCE_LAYOUT, instance
    )
    (lsn,) = struct.unpack_from("<Q", read_mirrored_payload(directory / "manifest", 2, 2))
    pool = read_mirrored_payload(directory / "manifest", 4, 3)
    assert struct.unpack_from("<QQQ8s", pool) == (5, 128 << 20, 64 << 20, b"fixture\0")
    identity = read_mirrored_payload(directory / "wal", block_count, 4)
    assert struct.unpack_from("<16sQQ", identity) == (instance_id, block_count, start_epoch)
    witness = read_mirrored_payload(FIXTURE_DIRECTORY / "witness", 0, 5)
    assert struct.unpack_from("<16sQQ", witness) == (instance_id, start_epoch, epoch_start_lsn)

    volume_id, pages = read_first_volume(directory, instance_id, page_size_bytes, lsn)
    apply_log(directory, instance, lsn, volume_id, pages)
    assert pages == EXPECTED_PAGES


def test_specification_describes_a_backup():
    directory = FIXTURE_DIRECTORY / "backup"
    record = read_mirrored_payload(directory / "backup_manifest", 0, 6)
    instance_id, page_size_bytes = struct.unpack_from("<16sI", record)
    lsn, generation = struct.unpack_from("<QQ", record, 2096)
    assert generation == 5
    assert read_first_volume(directory, instance_id, page_size_bytes, lsn)[1] == EXPECTED_PAGES


@pytest.fixture(params=[2, 3])
def format_version(request):
    return request.param


@pytest.fixture
def directory(tmp_path_factory, format_version):
    directory = tmp_path_factory.mktemp("format")
    shutil.unpack_archive(
        FIXTURE_DIRECTORY.parent / f"format_{format_version}/data.tar.xz", directory
    )
    yield directory
    shutil.rmtree(directory)


def list_archived_pages():
    """Follows tests/fixtures/create_instance.py, without what it truncates."""
    batches = [
        *(range(0, 950, stride) for stride in (4, 5, 6, 7)),
        range(800, 900),
        [960],
        [0, 924],
    ]
    pages = [bytes(8192)] * 1024
    for write_id, page_numbers in enumerate(batches, start=1):
        for page_number in page_numbers:
            pages[page_number] = bytes([write_id, page_number % 3]) * 4096
    return pages


def test_specification_describes_sorted_runs_and_volume_records(directory, format_version):
    instance = read_mirrored_payload(directory / "manifest", 0, 1, format_version)
    instance_id, page_size_bytes = struct.unpack_from("<16sI", instance)
    tail = read_mirrored_payload(directory / "manifest", 2, 2, expected_version=2)
    (tail_lsn,) = struct.unpack_from("<Q", tail)
    versions, merged_count = read_runs(directory, tail, page_size_bytes)
    assert merged_count > 0
    assert {image is None for _, _, image in versions.values()} == {False, True}
    volume_id, pages = read_first_volume(
        directory, instance_id, page_size_bytes, tail_lsn, versions, format_version
    )
    apply_log(directory, instance, tail_lsn, volume_id, pages)
    assert pages == list_archived_pages()


@pytest.mark.parametrize("format_version", [3])
def test_specification_describes_the_file_version(directory):
    (expected_version,) = struct.unpack_from(
        "<Q", read_mirrored_payload(directory / "manifest", 6, 7, 3)
    )
    digits = [value >> 4 for value in (directory / "volumes/131072.checksums").read_bytes()[7::16]]
    assert expected_version > 0
    version_digits = [expected_version >> 4 * index & 15 for index in range(16)]
    guard_digits = digits[256:272]
    guard_version = sum(digit << 4 * index for index, digit in enumerate(guard_digits))
    assert 0 < guard_version <= expected_version
    assert digits == 16 * version_digits + 16 * guard_digits + [0] * 512


def test_server_opens_the_fixture(directory, start_server):
    server = start_server(data_dir=directory, wal_size=None, workers=1)
    assert server.connect().mget(map(make_key, range(1024))) == list_archived_pages()
