"""Checkpoints keep freeing the log when one of their resources or transfers holds them up."""

import pytest

from fault.disk_faults import restart_with_empty_pool
from fault.target_volume import TargetVolume
from harness.pages import write_pages
from harness.spills import SPILLING_OPTIONS, wait_for_empty_log, wait_for_runs


@pytest.mark.parametrize("pattern", ["*.pages", "*/spare"])
def test_sweep_reissues_a_stuck_read(file_system, create_fuse_server, pattern):
    server = create_fuse_server(**SPILLING_OPTIONS).start()
    volume = TargetVolume(server, page_count=512)
    volume.write_pages(1)
    server.execute_command("POOL.CHECKPOINT")  # Only a range with clean pages is read.
    volume.write_pages(2, range(0, 512, 2))
    wait_for_runs(server)
    restart_with_empty_pool(server)
    rule = file_system.add_rule("read", pattern, "delay_reply", 250_000)
    for write_id in (3, 4):  # The second checkpoint needs the buffers and the volume's lock again.
        volume.write_pages(write_id, range(1, 512, 16))
        assert server.connect(socket_timeout=10).execute_command("POOL.CHECKPOINT")
    assert rule.get_fire_count() == 1
    rule.remove()
    restart_with_empty_pool(server)
    assert volume.find_damaged_pages() == []


def test_indexes_of_sequential_writes_stay_in_the_allocated_space(create_fuse_server):
    server = create_fuse_server(**SPILLING_OPTIONS, volume="main=32MiB").start()
    client = server.connect()
    write_pages(client, range(2048, 4096, 8))
    wait_for_runs(server)
    path = server.data_directory / "spare_index"
    allocated_bytes = path.stat().st_size
    for _ in range(allocated_bytes // 8192 + 10):  # Each round's index takes two blocks or more.
        write_pages(client, range(64))
        wait_for_empty_log(server)
    assert path.stat().st_size == allocated_bytes


def test_pages_of_a_deleted_volume_cause_no_syncs(file_system, create_fuse_server):
    server = create_fuse_server().start()
    client = server.connect()
    server.execute_command("VOLUME.CREATE", "old", "8MiB")
    write_pages(client, range(0, 512, 2), 1, "old")
    server.execute_command("VOLUME.DELETE", "old")
    server.execute_command("VOLUME.CREATE", "new", "8MiB")  # It gets the same sweep keys.
    write_pages(client, range(1, 512, 2), 2, "new")
    rule = file_system.add_rule("sync", "*.pages", "delay", 0, count=None)
    server.execute_command("POOL.CHECKPOINT")
    assert 0 < rule.get_fire_count() < 10
