"""Reads the committed fixture with a reader that follows docs/formats.md and shares no code."""

import struct

from harness.binaries import REPOSITORY_DIRECTORY

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures/format_1"
BLOCK_SIZE_BYTES = 4096
EXPECTED_PAGES = [value * 4096 for value in (b"a", b"c", b"d", b"\0")]


def compute_crc32c(data):
    remainder = 0xFFFFFFFF
    for value in data:
        remainder ^= value
        for _ in range(8):
            remainder = remainder >> 1 ^ 0x82F63B78 * (remainder & 1)
    return remainder ^ 0xFFFFFFFF


def read_mirrored_payload(path, block_index, expected_kind):
    blocks = path.read_bytes()[block_index * BLOCK_SIZE_BYTES :][: 2 * BLOCK_SIZE_BYTES]
    block = blocks[:BLOCK_SIZE_BYTES]
    assert blocks == 2 * block
    expected_prefix = (b"PAGEPOOL", compute_crc32c(block[12:]), 1, expected_kind)
    assert struct.unpack_from("<8sIII", block) == expected_prefix
    return block[32:]


def read_first_volume(directory, instance_id, page_size_bytes, tail_lsn):
    """Returns the volume's id and the pages that its files hold."""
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
        if 0 < int.from_bytes(record[:7], "little") < tail_lsn:
            pages[page_number] = contents[page_number * page_size_bytes :][:page_size_bytes]
            assert compute_crc32c(pages[page_number]) == page_checksum
    return volume_id, pages


def test_specification_describes_a_data_directory_and_its_witness():
    directory = FIXTURE_DIRECTORY / "data"
    instance = read_mirrored_payload(directory / "manifest", 0, 1)
    instance_id, page_size_bytes, block_count, start_epoch, epoch_start_lsn = struct.unpack_from(
        "<16sI4xQQQ", instance
    )
    (lsn,) = struct.unpack_from("<Q", read_mirrored_payload(directory / "manifest", 2, 2))
    pool = read_mirrored_payload(directory / "manifest", 4, 3)
    assert struct.unpack_from("<QQQ8s", pool) == (5, 128 << 20, 64 << 20, b"fixture\0")
    identity = read_mirrored_payload(directory / "wal", block_count, 4)
    assert struct.unpack_from("<16sQQ", identity) == (instance_id, block_count, start_epoch)
    witness = read_mirrored_payload(FIXTURE_DIRECTORY / "witness", 0, 5)
    assert struct.unpack_from("<16sQQ", witness) == (instance_id, start_epoch, epoch_start_lsn)

    volume_id, pages = read_first_volume(directory, instance_id, page_size_bytes, lsn)
    log = (directory / "wal").read_bytes()
    while True:
        batch = log[lsn % block_count * BLOCK_SIZE_BYTES :]
        magic, checksum, _, page_count, batch_id, epoch, batch_lsn, next_lsn = struct.unpack_from(
            "<4sIII16sQQQ", batch
        )
        if (magic, batch_id, batch_lsn) != (b"PPLB", instance_id, lsn):
            break
        header = batch[: 72 + 12 * page_count]
        assert batch[:2048] == batch[2048:BLOCK_SIZE_BYTES]
        assert checksum == compute_crc32c(header[8:])
        assert (epoch == start_epoch) == (lsn >= epoch_start_lsn)
        for index, record in enumerate(struct.iter_unpack("<III", header[72:])):
            image = batch[BLOCK_SIZE_BYTES + index * page_size_bytes :][:page_size_bytes]
            assert (record[0], record[2]) == (volume_id, compute_crc32c(image))
            pages[record[1]] = image
        lsn = next_lsn
    assert pages == EXPECTED_PAGES


def test_specification_describes_a_backup():
    directory = FIXTURE_DIRECTORY / "backup"
    record = read_mirrored_payload(directory / "backup_manifest", 0, 6)
    instance_id, page_size_bytes = struct.unpack_from("<16sI", record)
    lsn, generation = struct.unpack_from("<QQ", record, 2096)
    assert generation == 5
    assert read_first_volume(directory, instance_id, page_size_bytes, lsn)[1] == EXPECTED_PAGES
