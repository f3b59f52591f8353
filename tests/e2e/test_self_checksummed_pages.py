"""Pages that end in their own CRC32C all have the same CRC32C."""

import struct

import pytest
import redis

from harness.binaries import run_cli
from harness.checksum import compute_crc32c, compute_page_checksum
from harness.log_file import remove_acknowledgement_records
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
    remove_acknowledgement_records(server)

    assert server.start().connect().get(make_key(0)) == old_page


def overwrite_first_page(directory, page):
    (path,) = directory.glob("volumes/*.pages")
    with path.open("r+b") as pages_file:
        pages_file.write(page)


@pytest.mark.parametrize("stored_value", [1, 3], ids=["dropped", "misplaced"])
def test_another_page_at_the_position_is_corrupt(start_server, stored_value):
    server = start_server()
    for page_number, value in [(0, 1), (0, 2), (1, 3)]:
        server.connect().set(make_key(page_number), make_self_checksummed_page(value))
        server.execute_command("POOL.CHECKPOINT")
    server.stop()
    overwrite_first_page(server.data_directory, make_self_checksummed_page(stored_value))

    client = server.start().connect()
    with pytest.raises(redis.ResponseError, match="CORRUPT"):
        client.get(make_key(0))
    assert client.get(make_key(1)) == make_self_checksummed_page(3)


@pytest.mark.parametrize(
    ("flags", "expected_version", "compute_checksum"),
    [((), 3, compute_page_checksum), (("--for-downgrade",), 1, compute_crc32c)],
    ids=["default", "for_downgrade"],
)
def test_backup_has_the_checksums_of_its_format(
    server, tmp_path, flags, expected_version, compute_checksum
):
    pages = [make_self_checksummed_page(value) for value in (1, 2)]
    server.connect().set(make_key(0), pages[0])
    server.execute_command("POOL.CHECKPOINT")
    server.connect().set(make_key(1), pages[1])
    backup_directory = tmp_path / "backup"
    server.run_cli("backup", backup_directory, *flags)

    manifest = (backup_directory / "backup_manifest").read_bytes()
    assert struct.unpack_from("<I", manifest, 12) == (expected_version,)
    (path,) = backup_directory.glob("volumes/*.checksums")
    assert struct.unpack_from("<8xI12xI", path.read_bytes()) == tuple(map(compute_checksum, pages))
    run_cli("verify", "--data-dir", backup_directory)
