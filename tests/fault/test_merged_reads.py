"""Adjacent pages share one disk read, but not its failure or its delay."""

import errno

import pytest

from fault.disk_faults import restart_with_empty_pool
from fault.target_volume import TargetVolume
from harness.pages import read_write_ids, write_pages
from library.binding import Code, Handle, Operation

PAGE_COUNT = 512


@pytest.fixture
def uncached_volume(create_fuse_server):
    server = create_fuse_server().start()
    volume = TargetVolume(server, PAGE_COUNT)
    volume.write_pages(write_id=1)
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    return volume


def test_adjacent_pages_share_a_read(file_system, uncached_volume):
    rule = file_system.add_rule("read", "*.pages", "delay", 0, count=None)
    assert uncached_volume.find_damaged_pages() == []
    assert rule.get_fire_count() == PAGE_COUNT // 16


def test_read_spans_pages_that_are_cached_or_in_the_log(file_system, create_fuse_server):
    server = create_fuse_server().start()
    volume = TargetVolume(server, PAGE_COUNT)
    volume.write_pages(write_id=1)
    server.execute_command("POOL.CHECKPOINT")
    volume.write_pages(write_id=2, page_numbers=range(3, PAGE_COUNT, 8))
    server.kill_and_discard_pool()
    (server.data_directory / "hot_pages").unlink(missing_ok=True)
    server.start()
    read_write_ids(server.connect(), range(5, PAGE_COUNT, 8), volume.NAME)
    rule = file_system.add_rule("read", "*.pages", "delay", 0, count=None)
    assert volume.find_damaged_pages() == []
    assert rule.get_fire_count() == PAGE_COUNT // 16


def test_pages_that_are_evicted_during_a_request_share_reads(file_system, create_fuse_server):
    server = create_fuse_server(pool_size="64MiB").start()
    write_pages(server.connect(), range(129))
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    read_write_ids(server.connect(), range(1, 129))
    with Handle(server.socket_path) as handle:
        batch = handle.submit_request(Operation.READ, range(129))
        write_pages(server.connect(), range(1024, 1024 + 16384))  # Twice the pool's size.
        server.execute_command("POOL.CHECKPOINT")
        rule = file_system.add_rule("read", "*.pages", "delay", 0, count=None)
        assert handle.poll_completions(timeout_us=-1) == {0: Code.OK}
        assert all(batch.get_versions())
    assert rule.get_fire_count() == 128 // 16


def test_request_that_waits_for_one_page_keeps_its_other_reads(file_system, create_fuse_server):
    server = create_fuse_server(pool_size="64MiB").start()
    write_pages(server.connect(), range(16))
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    with Handle(server.socket_path) as handle:
        stuck_rule = file_system.add_rule("read", "*.pages", "delay", 3_600_000)
        batch = handle.submit_request(Operation.READ, range(0, 16, 2))
        completions = handle.poll_completions(timeout_us=200_000)
        write_pages(server.connect(), range(1024, 1024 + 16384))  # Twice the pool's size.
        server.execute_command("POOL.CHECKPOINT")
        assert stuck_rule.get_fire_count() == 1
        stuck_rule.remove()
        rule = file_system.add_rule("read", "*.pages", "delay", 0, count=None)
        assert completions | handle.poll_completions(timeout_us=-1) == {0: Code.OK}
        assert all(batch.get_versions())
    assert rule.get_fire_count() <= 1  # The stuck read may have been issued again.


@pytest.mark.parametrize(("action", "argument"), [("fail", errno.EIO), ("delay", 3_600_000)])
def test_pages_of_a_failed_or_stuck_read_are_read_again(
    file_system, uncached_volume, action, argument
):
    rule = file_system.add_rule("read", "*.pages", action, argument)
    assert uncached_volume.find_damaged_pages() == []
    assert rule.get_fire_count() == 1
    rule.remove()
