"""A start replaces the versions and checksums with which earlier releases confused two pages."""

import os
import shutil
import struct

import pytest
import redis

from harness.binaries import REPOSITORY_DIRECTORY
from harness.checksum import compute_crc32c, compute_page_checksum
from harness.failpoints import Action
from harness.log_file import SMALL_LOG_OPTIONS
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.page_records import store_page_record
from harness.pages import make_page
from harness.wait import wait_until

FIRST_VOLUME_ID = 1 << 17


def store_page(directory, volume_id, page_number, page, version, checksum):
    with (directory / f"volumes/{volume_id}.pages").open("r+b") as file:
        file.seek(page_number * len(page))
        file.write(page)
    store_page_record(directory / f"volumes/{volume_id}.checksums", page_number, version, checksum)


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


def list_volume_options(volume_count):
    return SMALL_LOG_OPTIONS | {"volume": [f"volume{index}=16KiB" for index in range(volume_count)]}


def store_adopted_pages(server, volume_count):
    """Stops `server`, and leaves page 0 of each volume as release 0.3.0 adopts it."""
    server.stop()
    checksum = compute_page_checksum(make_page(0))
    for index in range(volume_count):
        store_page(server.data_directory, FIRST_VOLUME_ID + index, 0, make_page(0), 1, checksum)
    clear_header_tag(server)


def clear_header_tag(server):
    """Earlier releases set none."""
    with (server.data_directory / "wal").open("r+b") as file:
        for offset_bytes in -8192, -4096:
            file.seek(offset_bytes, os.SEEK_END)
            block = bytearray(file.read(4096))
            block[-16:] = bytes(16)
            struct.pack_into("<I", block, 8, compute_crc32c(bytes(block[12:])))
            file.seek(offset_bytes, os.SEEK_END)
            file.write(block)


def read_adopted_versions(server, volume_count):
    client = server.connect()
    replies = [
        client.execute_command("PAGE.GET", f"volume{index}:0") for index in range(volume_count)
    ]
    assert {page for page, _ in replies} == {make_page(0)}
    return [version for _, version in replies]


@pytest.mark.parametrize("volume_count", [13, 14, 28])
def test_volumes_that_an_earlier_release_adopted_have_different_versions(
    start_server, volume_count
):
    server = start_server(**list_volume_options(volume_count))
    last_name = f"volume{volume_count - 1}"
    written_version = server.execute_command("PAGE.SET", f"{last_name}:1", make_page(1))
    store_adopted_pages(server, volume_count)
    versions = read_adopted_versions(server.start(), volume_count)
    assert len({written_version, *versions}) == volume_count + 1
    server.restart(kill=True)
    assert read_adopted_versions(server, volume_count) == versions
    assert server.execute_command("PAGE.GET", f"{last_name}:1") == [make_page(1), written_version]
    command = "PAGE.SET", f"{last_name}:0", make_page(0, 2), "IFVERSION", versions[-1]
    assert server.execute_command(*command) > max(versions)


def test_search_for_adopted_volumes_takes_no_truncation_for_damage(start_server):
    server = start_server(**list_volume_options(14), failpoints=True)
    server.failpoints.arm("volume.before_catalog_update", Action.SLEEP, sleep_duration_ms=60_000)
    server.execute_command("VOLUME.RESIZE", "volume3", 0)
    path = server.data_directory / f"volumes/{FIRST_VOLUME_ID + 3}.checksums"
    wait_until(lambda: path.stat().st_size == 0, "the truncation of the file")
    server.kill_and_discard_pool()
    clear_header_tag(server)
    assert "are damaged" not in server.start().read_log()


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="a member assigns no version")
def test_adopted_volumes_of_an_existing_group_have_different_versions(start_group):
    group = start_group(copies=1, min_copies=1, **list_volume_options(14))
    store_adopted_pages(group.members[0], 14)
    group.members[0].start()
    versions = read_adopted_versions(group.wait_for_primary(), 14)
    with mark_bug_assertion():
        assert len(set(versions)) == 14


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
