"""A read that fails or returns wrong bytes costs no data that the disk still has."""

import errno

import pytest
import redis

from fault.disk_faults import flip_bit, restart_with_empty_pool
from harness.binaries import run_cli
from harness.log_file import SMALL_LOG_OPTIONS, log_page
from harness.pages import read_write_ids, write_pages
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


def test_read_error_beside_a_torn_copy_is_not_reported_as_corruption(file_system, server):
    store_pages_and_stop(server)
    flip_bit(server.data_directory / "manifest", 100)
    rule = file_system.add_rule("read", "*/manifest", "fail_at", 4096, count=None)
    with pytest.raises(ServerExitedError, match="Input/output error"):
        server.start()
    rule.remove()
    assert read_write_ids(server.start().connect(), [0]) == [1]
