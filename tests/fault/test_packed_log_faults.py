"""Damage, kills and power losses with a packed log."""

import os
import signal

import pytest
import redis

from fault.disk_faults import cut_power_and_restart, flip_bit
from fault.process_faults import wait_for_exit
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.log_file import (
    SMALL_LOG_OPTIONS,
    erase_log_blocks,
    get_log_offset,
    remove_acknowledgement_records,
    wait_for_idle_marker,
)
from harness.packed_log import PAGES, read_ring
from harness.pages import PAGE_SIZE_BYTES, make_key, make_page, read_write_ids, write_pages

pytestmark = pytest.mark.usefixtures("packed_log")

PAGE_COUNT = 40


def log_two_batches(server):
    """Kills the server, and returns the second batch, which a filler follows."""
    for write_id in (1, 2):
        write_pages(server.connect(), range(PAGE_COUNT), write_id)
    _, last_version = server.execute_command("PAGE.GET", make_key(PAGE_COUNT - 1))
    wait_for_idle_marker(server, last_version + 2)
    server.kill_and_discard_pool()
    (server.data_directory / "hot_pages").unlink(missing_ok=True)
    return [batch for batch in read_ring(server.data_directory / "wal") if batch.kind == PAGES][-1]


def list_compressed_records(batch):
    return [record for record in batch.records if record.size_bytes < PAGE_SIZE_BYTES]


def make_last_batch_unconfirmed(server, batch):
    erase_log_blocks(server.data_directory / "wal", batch.next_lsn)
    remove_acknowledgement_records(server)


def test_damaged_record_fails_only_its_page(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    batch = log_two_batches(server)
    record = list_compressed_records(batch)[3]
    flip_bit(server.data_directory / "wal", get_log_offset(batch.lsn) + record.offset_bytes)
    write_ids = read_write_ids(server.start().connect(), range(PAGE_COUNT))
    error = write_ids.pop(record.page_number)
    assert isinstance(error, redis.ResponseError)
    assert str(error).startswith("CORRUPT")
    assert write_ids == [2] * (PAGE_COUNT - 1)


def test_parity_restores_a_sector_that_two_records_share(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    batch = log_two_batches(server)
    make_last_batch_unconfirmed(server, batch)
    record = next(
        record for record in list_compressed_records(batch) if 64 < record.offset_bytes % 512 < 448
    )
    with (server.data_directory / "wal").open("r+b") as file:
        file.seek(get_log_offset(batch.lsn) + record.offset_bytes // 512 * 512)
        file.write(bytes(512))
    assert read_write_ids(server.start().connect(), range(PAGE_COUNT)) == [2] * PAGE_COUNT
    assert "repaired the torn or damaged image" in server.read_log()


def test_torn_batch_is_discarded_as_a_whole(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    batch = log_two_batches(server)
    make_last_batch_unconfirmed(server, batch)
    erase_log_blocks(server.data_directory / "wal", batch.lsn + batch.size_bytes // 4096 - 2)
    assert read_write_ids(server.start().connect(), range(PAGE_COUNT)) == [1] * PAGE_COUNT


def test_blocks_behind_the_records_have_no_meaning(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    batch = log_two_batches(server)
    make_last_batch_unconfirmed(server, batch)
    with (server.data_directory / "wal").open("r+b") as file:
        offset_bytes = file.seek(get_log_offset(batch.lsn) + batch.size_bytes)
        unused_size_bytes = get_log_offset(batch.next_lsn) - offset_bytes
        assert file.read(unused_size_bytes) == bytes(unused_size_bytes) != b""
        file.seek(offset_bytes)
        file.write(os.urandom(unused_size_bytes))
    assert read_write_ids(server.start().connect(), range(PAGE_COUNT)) == [2] * PAGE_COUNT


def test_adjacent_records_share_a_read(file_system, create_fuse_server):
    server = create_fuse_server(**SMALL_LOG_OPTIONS).start()
    client = server.connect()
    pages = [bytes([number]) * PAGE_SIZE_BYTES for number in range(128)]
    keys = list(map(make_key, range(128)))
    client.mset(dict(zip(keys, pages, strict=True)))
    server.kill_and_discard_pool()
    (server.data_directory / "hot_pages").unlink(missing_ok=True)
    client = server.start().connect()
    rule = file_system.add_rule("read", "*/wal", "delay", 0, count=None)
    assert client.mget(keys) == pages
    assert rule.get_fire_count() == 128 // 16


def test_write_survives_the_kill_of_its_worker(start_server):
    server = start_server(failpoints=True, pool_size="128MiB", workers=2)
    # The first claims are for the plain pages of the write, and the others for their records.
    for write_id, (name, skip_count) in enumerate(
        [("pool.after_claim", 70), ("write.before_submit", 0), ("write.after_submit", 0)], 1
    ):
        rule = server.failpoints.arm(name, Action.KILL, skip_count=skip_count, role="worker")
        write_pages(server.connect(), range(64), write_id)
        wait_for_exit(rule.wait_until_fired())
        assert read_write_ids(server.connect(), range(64)) == [write_id] * 64


def test_version_without_a_record_is_not_evicted(start_server):
    server = start_server(failpoints=True, pool_size="64MiB", workers=1, stall_timeout="60s")
    other_pages = range(2, 12_000)  # They exceed the pool.
    write_pages(server.connect(), other_pages)
    (pid,) = server.get_pids("wal_writer")
    os.kill(pid, signal.SIGSTOP)  # So the three writes share a batch.
    client = server.connect()
    for page_number, write_id in [(0, 1), (1, 1), (0, 2)]:
        client.connection.send_command(
            "SET", make_key(page_number), make_page(page_number, write_id)
        )
    server.execute_command("PING")
    rule = server.failpoints.arm("wal_writer.during_publish", Action.STOP, skip_count=1)
    os.kill(pid, signal.SIGCONT)
    rule.wait_until_fired()
    read_write_ids(server.connect(), other_pages)
    assert read_write_ids(server.connect(), [0]) == [1]
    os.kill(pid, signal.SIGCONT)
    assert [client.connection.read_response() for _ in range(3)] == [b"OK"] * 3
    assert read_write_ids(server.connect(), [0, 1]) == [2, 1]


def test_power_losses_under_load(file_system, create_server, sampled_modes, fault_seed):
    data_directory = file_system.mount_directory / "data"
    server = create_server(**SMALL_LOG_OPTIONS | sampled_modes, data_dir=data_directory).start()
    with VerifiedLoad(server, page_count=1024) as load:
        for index in range(3):
            load.wait_for_progress()
            cut_power_and_restart(load, file_system, fault_seed + index)
