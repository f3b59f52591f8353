"""A checkpoint of scattered pages shares disk operations, but not their failures or delays."""

import errno

import pytest

from fault.disk_faults import flip_bit, restart_with_empty_pool
from fault.target_volume import TargetVolume
from harness.pages import make_page

# Half of them fill one round, which is an eighth of the log.
PAGE_COUNT = 2048


@pytest.fixture
def server(create_fuse_server):
    return create_fuse_server(wal_size="64MiB", checkpoint_start_percent=90).start()


@pytest.fixture
def volume(server):
    """Its even pages are only in the log."""
    volume = TargetVolume(server, PAGE_COUNT)
    volume.write_pages(1, range(0, PAGE_COUNT, 2))
    restart_with_empty_pool(server)
    return volume


def test_evicted_pages_share_log_reads(file_system, server, volume):
    rule = file_system.add_rule("read", "*wal", "delay", 0, count=None)
    server.execute_command("POOL.CHECKPOINT")
    assert 0 < rule.get_fire_count() < PAGE_COUNT // 16
    assert volume.find_damaged_pages() == []


@pytest.mark.parametrize(("action", "argument"), [("fail", errno.EIO), ("delay", 3_600_000)])
def test_checkpoint_survives_a_failed_or_stuck_log_read(
    file_system, server, volume, action, argument
):
    rule = file_system.add_rule("read", "*wal", action, argument)
    server.execute_command("POOL.CHECKPOINT")
    assert rule.get_fire_count() == 1
    assert volume.find_damaged_pages() == []
    rule.remove()


def test_damaged_log_image_affects_only_its_page(server, volume):
    path = server.data_directory / "wal"
    flip_bit(path, path.read_bytes().index(make_page(100, 1)) + 1000)
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    assert volume.find_damaged_pages() == [100]


def test_pages_of_later_rounds_share_the_writes_of_their_neighbors(file_system, server, volume):
    volume.write_pages(2, range(1, PAGE_COUNT, 2))
    rule = file_system.add_rule("write", "*.pages", "delay", 0, count=None)
    server.execute_command("POOL.CHECKPOINT")
    assert 0 < rule.get_fire_count() < PAGE_COUNT * 0.6
    assert server.execute_json_command("POOL.STATUS")["checkpointed_page_count"] == PAGE_COUNT
    restart_with_empty_pool(server)
    assert volume.find_damaged_pages() == []
