"""A read that fails or returns wrong bytes costs no data that the disk still has."""

import errno

import pytest
import redis

from fault.disk_faults import flip_bit, restart_with_empty_pool
from harness.binaries import run_cli
from harness.log_file import SMALL_LOG_OPTIONS, get_log_offset, log_page
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import MIB, read_write_ids, write_pages
from harness.server import ServerExitedError


@pytest.fixture
def server(file_system, start_server):
    return start_server(**SMALL_LOG_OPTIONS, data_dir=file_system.mount_directory / "data")


def store_pages_and_stop(server):
    write_pages(server.connect(), [0, 1, 300, 600, 601])  # In three blocks of the checksum file.
    server.execute_command("POOL.CHECKPOINT")
    server.stop()


def test_checkpoint_repeats_a_misdirected_read_of_the_log(file_system, server):
    for write_id in range(1, 11):  # With few current images, each is read by itself.
        log_page(server, 0, write_id)
    restart_with_empty_pool(server)
    rule = file_system.add_rule("read", "*/wal", "misplace", 1 << 20, count=3)
    server.execute_command("POOL.CHECKPOINT")
    assert read_write_ids(server.connect(), [0]) == [10]
    assert rule.get_fire_count() == 3


def test_start_repeats_a_misdirected_read_of_checksum_records(file_system, server):
    store_pages_and_stop(server)
    (path,) = server.data_directory.glob("volumes/*.checksums")
    with path.open("ab") as file:
        file.write(bytes(1 << 20))
    rule = file_system.add_rule("read", "*.checksums", "misplace", 1 << 16, count=2)
    assert read_write_ids(server.start().connect(), [0, 300, 600]) == [1, 1, 1]
    assert rule.get_fire_count() == 2


def test_change_of_the_log_detects_a_dropped_write_of_checksum_records(file_system, server):
    log_page(server, 600, 1)
    server.stop()
    server.options["wal_size"] = "34MiB"
    file_system.add_rule("write", "*.checksums", "tear", 0)
    with pytest.raises(ServerExitedError, match="cannot read back"):
        server.start()
    assert read_write_ids(server.start().connect(), [600]) == [1]


@pytest.mark.parametrize("page_number", [0, 600])
def test_unreadable_checksum_block_damages_only_its_pages(file_system, server, page_number):
    store_pages_and_stop(server)
    rule = file_system.add_rule("read", "*.checksums", "fail_at", 16 * page_number, count=None)
    result = run_cli("verify", "--data-dir", server.data_directory, expected_exit_code=1)
    assert "damaged_page_count=256" in result.stdout
    damaged, intact = read_write_ids(server.start().connect(), [page_number, 300])
    assert (type(damaged), intact) == (redis.ResponseError, 1)
    rule.remove()  # The checkpoint must keep the other records of the block.
    log_page(server, page_number, 2)
    server.execute_command("POOL.CHECKPOINT")
    server.restart()
    assert read_write_ids(server.connect(), [page_number, page_number + 1, 300]) == [2, 1, 1]


@pytest.mark.parametrize("pattern", ["*.checksums", "*/catalog.*"])
def test_unreadable_disk_fails_the_start_and_damages_nothing(file_system, server, pattern):
    store_pages_and_stop(server)
    rule = file_system.add_rule("read", pattern, "fail", errno.EIO, count=None)
    with pytest.raises(ServerExitedError, match="Input/output error"):
        server.start()
    rule.remove()
    assert read_write_ids(server.start().connect(), [0, 300, 600]) == [1, 1, 1]


@pytest.mark.parametrize("name", ["catalog.0", "catalog.1"])
def test_one_readable_copy_of_the_catalog_suffices(file_system, server, name):
    store_pages_and_stop(server)
    file_system.add_rule("read", f"*/{name}", "fail_at", 0, count=None)
    server.start().execute_command("VOLUME.RENAME", "main", "renamed")
    server.execute_command("POOL.CHECKPOINT")
    server.restart()
    assert read_write_ids(server.connect(), [0], "renamed") == [1]


def test_unreadable_block_of_the_history_does_not_stop_resizes(file_system, server):
    server.resize_pool("128MiB")
    server.stop()
    file_system.add_rule("read", "*/history", "fail_at", 0, count=None)
    assert server.start().resize_pool("64MiB")["outcome"] == "committed"


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="an update needs both copies")
def test_one_readable_copy_of_a_manifest_record_suffices(file_system, server):
    store_pages_and_stop(server)
    file_system.add_rule("read", "*/manifest", "fail_at", 0, count=None)
    with mark_bug_assertion(ServerExitedError):
        server.start()
    assert read_write_ids(server.connect(), [0]) == [1]


def test_read_error_beside_a_torn_copy_is_not_reported_as_corruption(file_system, server):
    store_pages_and_stop(server)
    flip_bit(server.data_directory / "manifest", 100)
    rule = file_system.add_rule("read", "*/manifest", "fail_at", 4096, count=None)
    with pytest.raises(ServerExitedError, match="Input/output error"):
        server.start()
    rule.remove()
    assert read_write_ids(server.start().connect(), [0]) == [1]


@pytest.mark.parametrize("offset_bytes", [0, 8192], ids=["first_block", "last_block"])
def test_replay_of_a_resize_overwrites_no_unreadable_records(file_system, server, offset_bytes):
    server.execute_command("VOLUME.RESIZE", "main", 5 * MIB)
    store_pages_and_stop(server)
    server.start().execute_command("VOLUME.RESIZE", "main", 6 * MIB)
    server.kill_and_discard_pool()
    rule = file_system.add_rule("read", "*.checksums", "fail_at", offset_bytes, count=None)
    try:
        server.start().kill_and_discard_pool()
    except ServerExitedError as error:
        assert offset_bytes != 0
        assert "--keep-unverified-pages" in str(error)
    rule.remove()
    assert read_write_ids(server.start().connect(), [0, 300, 600]) == [1, 1, 1]


@pytest.mark.parametrize("fault", ["unreadable", "zeroed"])
def test_older_volume_files_are_refused_without_their_first_block(file_system, server, fault):
    store_pages_and_stop(server)
    old_files = {path: path.read_bytes() for path in server.data_directory.glob("volumes/*")}
    store_pages_and_stop(server.start())
    for path, contents in old_files.items():
        is_zeroed = fault == "zeroed" and path.suffix == ".checksums"
        path.write_bytes(bytes(4096) + contents[4096:] if is_zeroed else contents)
    if fault == "unreadable":
        file_system.add_rule("read", "*.checksums", "fail_at", 0, count=None)
    with pytest.raises(ServerExitedError, match="older copy"):
        server.start()


@pytest.mark.parametrize(("pattern", "page_count"), [("*.checksums", 256), ("*/wal", 1)])
def test_backup_names_the_pages_of_an_unreadable_block(
    file_system, server, tmp_path, pattern, page_count
):
    lsn = log_page(server, 0, 1)
    server.kill()
    offset_bytes = get_log_offset(lsn) if pattern == "*/wal" else 8192
    file_system.add_rule("read", pattern, "fail_at", offset_bytes, count=None)
    paths = tmp_path / "backup", "--data-dir", server.data_directory
    result = run_cli("backup", *paths, expected_exit_code=1)
    assert f"damaged_page_count={page_count} " in result.stdout, result.stderr
    assert (tmp_path / "backup/backup_manifest").exists()


def test_offline_reader_repeats_a_failed_read_of_a_page(file_system, server):
    store_pages_and_stop(server)
    rule = file_system.add_rule("read", "*.pages", "fail", errno.EIO, count=6)
    run_cli("verify", "--data-dir", server.data_directory)
    assert rule.get_fire_count() == 6
