"""An unreadable log sector costs at most its own page, and only when writes need the space."""

import errno

import pytest
import redis

from fault.disk_faults import restart_with_empty_pool
from fault.target_volume import TargetVolume
from harness.pages import make_page, read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.wait import wait_until

UNREADABLE_PAGE = 5
LOG_PAGE_COUNT = 8192


@pytest.fixture
def server(create_fuse_server):
    return create_fuse_server(wal_size="64MiB").start()


@pytest.fixture
def volume(server):
    """Its pages are only in the log."""
    volume = TargetVolume(server, page_count=16)
    volume.write_pages(write_id=7)
    restart_with_empty_pool(server)
    return volume


@pytest.fixture
def sector_rule(file_system, server, volume):
    offset = (server.data_directory / "wal").read_bytes().index(make_page(UNREADABLE_PAGE, 7))
    return file_system.add_rule("read", "*/wal", "fail_at", offset, count=None)


def wait_for_recovery(server):
    wait_until(lambda: server.get_status()["checkpoint_error"] is None, "a successful round")
    server.execute_command("POOL.CHECKPOINT")


def test_writes_go_on_and_repair_the_page(server, volume, sector_rule):
    write_pages(server.connect(), range(LOG_PAGE_COUNT - 1024))
    wait_until(lambda: "page_number=5 is damaged" in server.read_log(), "the report of the page")
    sector_rule.remove()  # A disk replaces the sector at its next write.
    write_pages(server.connect(), range(2 * LOG_PAGE_COUNT), write_id=2)
    assert volume.find_damaged_pages() == [UNREADABLE_PAGE]
    server.restart(kill=True)
    assert volume.find_damaged_pages() == [UNREADABLE_PAGE]
    assert set(read_write_ids(server.connect(), range(2 * LOG_PAGE_COUNT))) == {2}
    volume.write_pages(8, [UNREADABLE_PAGE])
    assert volume.find_damaged_pages() == []


def test_image_is_kept_while_the_log_has_room(server, volume, sector_rule):
    with pytest.raises(redis.ResponseError, match="the checkpoint failed"):
        server.execute_command("POOL.CHECKPOINT")
    wait_until(lambda: server.get_status()["failed_checkpoint_count"] >= 5, "five failed rounds")
    sector_rule.remove()
    wait_for_recovery(server)
    assert volume.find_damaged_pages() == []


def test_no_image_is_discarded_while_the_whole_log_is_unreadable(file_system, server, volume):
    rule = file_system.add_rule("read", "*/wal", "fail", errno.EIO, count=None)
    write_pages(server.connect(), range(LOG_PAGE_COUNT - 1024))
    failed_count = server.get_status()["failed_checkpoint_count"]
    wait_until(
        lambda: server.get_status()["failed_checkpoint_count"] >= failed_count + 5,
        "five failed rounds",
    )
    rule.remove()
    wait_for_recovery(server)
    assert volume.find_damaged_pages() == []


def write_small_batches_and_kill(server):
    """Returns the volume, and the log offsets of the header and the image of UNREADABLE_PAGE."""
    volume = TargetVolume(server, page_count=16)
    for page_number in range(16):
        volume.write_pages(7, [page_number])
    server.kill()
    log = (server.data_directory / "wal").read_bytes()
    image_offset = log.index(make_page(UNREADABLE_PAGE, 7))
    return volume, log.rindex(b"PPLB", 0, image_offset), image_offset


def test_unreadable_image_in_a_small_batch_does_not_fail_the_start(file_system, server):
    volume, _, image_offset = write_small_batches_and_kill(server)
    rule = file_system.add_rule("read", "*/wal", "fail_at", image_offset, count=None)
    server.start()
    volume.write_pages(8, [UNREADABLE_PAGE])
    assert volume.find_damaged_pages() == []
    rule.remove()


def test_unreadable_header_fails_the_start_and_loses_nothing(file_system, server):
    volume, header_offset, _ = write_small_batches_and_kill(server)
    rule = file_system.add_rule("read", "*/wal", "fail_at", header_offset, count=None)
    with pytest.raises(ServerExitedError, match="Input/output error"):
        server.start()
    rule.remove()
    server.start()
    assert volume.find_damaged_pages() == []
