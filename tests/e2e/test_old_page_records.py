"""A start replaces the versions and checksums with which earlier releases confused two pages."""

import shutil
import struct

import pytest
import redis

from harness.binaries import REPOSITORY_DIRECTORY
from harness.checksum import compute_crc32c, compute_page_checksum
from harness.log_file import SMALL_LOG_OPTIONS
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_page

FIRST_VOLUME_ID = 1 << 17


def store_page(directory, volume_id, page_number, page, version, checksum):
    """Keeps the record's format version and its digit of the file version."""
    with (directory / f"volumes/{volume_id}.pages").open("r+b") as file:
        file.seek(page_number * len(page))
        file.write(page)
    with (directory / f"volumes/{volume_id}.checksums").open("r+b") as file:
        file.seek(16 * page_number + 7)
        record = version.to_bytes(7, "little") + file.read(1) + struct.pack("<I", checksum)
        check_value = page_number ^ compute_crc32c(record + struct.pack("<I", volume_id))
        file.seek(16 * page_number)
        file.write(record + struct.pack("<I", check_value))


def append_crc32c(body):
    return body + struct.pack("<I", compute_crc32c(body))


@pytest.mark.parametrize("is_upgraded", [False, True], ids=["format_1", "format_3"])
def test_old_page_that_ends_in_its_crc32c_is_told_from_another(create_server, is_upgraded):
    server = create_server(wal_size=None, pool_size="64MiB", workers=1)
    directory = server.data_directory
    shutil.copytree(REPOSITORY_DIRECTORY / "tests/fixtures/format_1/data", directory)
    if is_upgraded:
        server.start().execute_command("POOL.CHECKPOINT")  # No later one rewrites the record.
        server.stop()
    page, other_page = append_crc32c(4092 * b"x"), append_crc32c(4092 * b"y")
    store_page(directory, FIRST_VOLUME_ID, 3, page, 1, compute_crc32c(page))
    assert server.start().execute_command("GET", "main:3") == page
    server.stop()

    with (directory / f"volumes/{FIRST_VOLUME_ID}.pages").open("r+b") as file:
        file.seek(3 * len(page))
        file.write(other_page)
    with pytest.raises(redis.ResponseError, match="CORRUPT"):
        server.start().execute_command("GET", "main:3")


@pytest.mark.parametrize(
    "volume_count",
    [
        13,
        pytest.param(
            14,
            marks=pytest.mark.xfail(
                raises=BugAssertionError, strict=True, reason="only 13 versions are free"
            ),
        ),
    ],
)
def test_volumes_that_an_earlier_release_adopted_have_different_versions(
    start_server, volume_count
):
    volumes = [f"volume{index}=8KiB" for index in range(volume_count)]
    server = start_server(**SMALL_LOG_OPTIONS | {"volume": volumes})
    server.stop()
    checksum = compute_page_checksum(make_page(0))
    for index in range(volume_count):
        store_page(server.data_directory, FIRST_VOLUME_ID + index, 0, make_page(0), 1, checksum)
    client = server.start().connect()
    replies = [
        client.execute_command("PAGE.GET", f"volume{index}:0") for index in range(volume_count)
    ]
    assert {page for page, _ in replies} == {make_page(0)}
    client.execute_command("PAGE.SET", "volume0:0", make_page(0, 2), "IFVERSION", replies[0][1])
    with mark_bug_assertion():
        assert len({version for _, version in replies}) == volume_count


def test_misdirected_read_gives_no_page_the_checksum_of_another(start_server, file_system):
    server = start_server(**SMALL_LOG_OPTIONS, data_dir=file_system.mount_directory / "data")
    server.stop()
    pages = [append_crc32c(8188 * value) for value in (b"x", b"y")]
    for index, page in enumerate(pages):
        store_page(server.data_directory, FIRST_VOLUME_ID, index, page, 1, compute_crc32c(page))
    rule = file_system.add_rule("read", "*.pages", "misplace", 8192)
    server.start()
    assert rule.get_fire_count() == 1
    assert server.connect().mget("main:0", "main:1") == pages
