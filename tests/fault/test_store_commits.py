"""The log-structured store keeps every page, whatever interrupts a commit or the cleaner."""

import errno
import os
import random
import signal

import pytest
import redis

from fault.commit_cycles import STUCK_DURATION_MS
from fault.disk_faults import flip_bit, restart_with_empty_pool
from fault.process_faults import wait_for_exit
from harness.failpoints import Action, discover_failpoint_names
from harness.pages import MIB, PAGE_SIZE_BYTES, make_key, make_page, read_write_ids, write_pages
from harness.store import (
    SEGMENT_SIZE_BYTES,
    STORE_ENVIRONMENT,
    STORE_OPTIONS,
    STORE_PAGE_COUNT,
    StoreWriter,
    discard_cached_pages,
)
from harness.wait import wait_until

SIZER_NAMES = ["store.after_allocation", "store.before_punch"]
REPLACEMENT_NAMES = [
    "store.during_slot_replacement",
    "store.after_slot_copy",
    "store.after_slot_replacement",
]
COMMIT_NAMES = [
    name
    for name in discover_failpoint_names()
    if name.startswith(("store.", "write_back.")) and name not in SIZER_NAMES + REPLACEMENT_NAMES
]


@pytest.fixture(autouse=True)
def store_environment(monkeypatch):
    for name, value in STORE_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)


@pytest.fixture(params=["kept_slots", "copied_slots"])
def log_options(request, tmp_path_factory):
    """With a log directory of its own, every write to the store is the checkpointer's."""
    return {"wal_dir": tmp_path_factory.mktemp("log")} if request.param == "copied_slots" else {}


@pytest.fixture
def fuse_writer(file_system, start_server, log_options):
    data_directory = file_system.mount_directory / "data"
    writer = StoreWriter(start_server(**STORE_OPTIONS, **log_options, data_dir=data_directory))
    writer.write_until_cleaned(1)
    return writer


def get_store_path(server):
    return server.data_directory / "volumes" / "store.0"


def count_allocated_bytes(server):
    return get_store_path(server).stat().st_blocks * 512


@pytest.mark.parametrize("name", COMMIT_NAMES)
def test_death_at_each_step_of_a_commit(start_server, tmp_path_factory, name):
    options = {"wal_dir": tmp_path_factory.mktemp("log")} if COMMIT_NAMES.index(name) % 2 else {}
    server = start_server(**STORE_OPTIONS, **options, failpoints=True)
    writer = StoreWriter(server)
    writer.write_until_cleaned(1)
    # The odd pages are then misses, which use the locations that a successor has applied.
    writer.restart_with_empty_pool()
    for skip_count in range(3):
        rule = server.failpoints.arm(name, Action.KILL, skip_count=skip_count)
        writer.write_until(lambda rule=rule: rule.fire_count)
    writer.write_until_cleaned()
    assert writer.list_wrong_pages() == []

    for skip_count in range(2):
        rule = server.failpoints.arm(name, Action.KILL_INSTANCE, skip_count=skip_count)
        writer.write_until_error()
        assert rule.fire_count == 1
        assert server.process.wait(30) == -signal.SIGKILL
        discard_cached_pages(server)
        server.start()
        writer.reconnect()
    writer.write_until_cleaned()
    writer.check_pages_across_restart()


@pytest.mark.parametrize("name", SIZER_NAMES)
def test_death_while_the_store_changes_its_size(start_server, name):
    server = start_server(**STORE_OPTIONS, failpoints=True)
    writer = StoreWriter(server)
    initial_bytes = count_allocated_bytes(server)
    rule = server.failpoints.arm(name, Action.KILL)
    client = server.connect()
    client.execute_command("VOLUME.CREATE", "other", "64MiB")
    assert count_allocated_bytes(server) >= initial_bytes + 64 * MIB
    write_pages(client, range(4096), volume="other")
    client.execute_command("VOLUME.DELETE", "other")
    wait_for_exit(rule.wait_until_fired())
    wait_until(lambda: count_allocated_bytes(server) < initial_bytes + 8 * MIB, "the holes")
    writer.check_pages_across_restart()


@pytest.mark.parametrize("name", REPLACEMENT_NAMES)
@pytest.mark.parametrize("log_name", ["store.0", "wal"])
def test_death_while_a_slot_is_replaced(file_system, start_server, name, log_name):
    option = "wal_dir" if log_name == "wal" else "data_dir"
    options = {option: file_system.mount_directory / "files"}
    server = start_server(**STORE_OPTIONS, **options, failpoints=True)
    writer = StoreWriter(server)
    server.execute_command("POOL.CHECKPOINT")
    writer.write_pages([1, 3, 5])  # The replacement copies this batch.
    kill_rule = server.failpoints.arm(name, Action.KILL)
    rule = file_system.add_rule("write", f"*/{log_name}", "fail", errno.EIO, count=None)
    writer.write_until_error()
    rule.remove()
    kill_rule.wait_until_fired()
    wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume")
    writer.reconnect()
    writer.write_pages([7])
    writer.restart_with_empty_pool()
    writer.write_until_cleaned(1)
    writer.check_pages_across_restart()


def test_replacement_takes_no_segment_that_a_pending_commit_assigns(file_system, start_server):
    mount_directory = file_system.mount_directory
    options = {"data_dir": mount_directory / "data", "wal_dir": mount_directory / "log"}
    server = start_server(**STORE_OPTIONS, **options)
    client = server.connect()
    checkpointer_pids = server.get_pids("checkpointer")
    root_rule = file_system.add_rule("write", "*/manifest", "delay", STUCK_DURATION_MS, count=None)
    write_pages(client, range(256))  # The second batch begins the last slot that has a segment.
    root_rule.wait_until_fired()
    offset_bytes = SEGMENT_SIZE_BYTES + 268 * 4096  # In the next batch. The slot's copy succeeds.
    log_rule = file_system.add_rule("write", "*/wal", "fail_at", offset_bytes, count=None)
    with pytest.raises(redis.ResponseError):
        write_pages(client, range(256, 264))
    log_path = file_system.backing_directory / "log" / "wal"
    wait_until(lambda: b"PPL4" in log_path.read_bytes()[2 * SEGMENT_SIZE_BYTES :], "the copy")
    log_rule.remove()
    root_rule.remove()
    wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume")
    write_pages(client, range(256, 1024))
    assert server.get_pids("checkpointer") == checkpointer_pids  # No commit has failed its check.
    restart_with_empty_pool(server)
    assert read_write_ids(server.connect(), range(1024)) == 1024 * [1]


def test_creation_on_a_full_disk_has_no_effect(file_system, start_server):
    server = start_server(**STORE_OPTIONS, data_dir=file_system.mount_directory / "data")
    client = server.connect()
    initial_bytes = wait_until(lambda: server.get_status().get("store_bytes"), "the store's size")
    rule = file_system.add_rule("allocate", "*/store.0", "fail", errno.ENOSPC, count=None)
    with pytest.raises(redis.ResponseError, match="No space left"):
        client.execute_command("VOLUME.CREATE", "other", "64MiB")
    write_pages(client, range(STORE_PAGE_COUNT))
    assert server.get_status()["store_bytes"] == initial_bytes
    rule.remove()
    client.execute_command("VOLUME.CREATE", "other", "64MiB")
    wait_until(lambda: server.get_status()["store_bytes"] > initial_bytes + 64 * MIB, "segments")


def test_dropped_writes_are_repeated(file_system, fuse_writer):
    for skip_count in range(12):
        for pattern in "*/store.0", "*/manifest":
            rule = file_system.add_rule("write", pattern, "tear", 0, skip_count=skip_count)
            fuse_writer.write_until(rule.get_fire_count)
    fuse_writer.write_until_cleaned()
    fuse_writer.check_pages_across_restart()


def test_no_commit_ends_while_both_copies_of_its_root_are_dropped(file_system, start_server):
    server = start_server(**STORE_OPTIONS, data_dir=file_system.mount_directory / "data")
    write_pages(server.connect(), range(16))
    file_system.add_rule("write", "*/manifest", "tear", 0, count=None)
    with pytest.raises(redis.ResponseError, match="checkpoint failed"):
        server.execute_command("POOL.CHECKPOINT")
    assert server.get_status()["checkpoint_lsn"] == 16


def test_failed_flush_of_another_file_discards_nothing(file_system, fuse_writer):
    file_system.share_flushes()
    file_system.add_rule("sync", "/other", "fail", errno.EIO, count=None)
    with (file_system.mount_directory / "other").open("wb") as other_file:
        for _ in range(300):
            fuse_writer.write_batch()
            with pytest.raises(OSError):
                os.fdatasync(other_file.fileno())
    fuse_writer.write_until_cleaned()
    fuse_writer.check_pages_across_restart()


@pytest.mark.parametrize("pattern", ["*/store.0", "*/manifest"])
def test_late_writes_replace_nothing(file_system, fuse_writer, request, pattern):
    server = fuse_writer.server
    rules = []
    for skip_count, kills_writer in (0, False), (3, True):
        rule = file_system.add_rule("write", pattern, "delay", STUCK_DURATION_MS, 1, skip_count)
        request.addfinalizer(rule.remove)
        rules.append(rule)
        fuse_writer.write_until(rule.get_fire_count)
        if kills_writer:
            os.kill(server.get_pids("checkpointer")[0], signal.SIGKILL)
    # Every other free segment is reused meanwhile.
    for _ in range(server.get_status()["store_bytes"] // SEGMENT_SIZE_BYTES * 4):
        fuse_writer.write_batch()
    for rule in rules:
        rule.remove()
    fuse_writer.check_pages_across_restart()


@pytest.mark.parametrize(("operation", "pattern"), [("write", "*/store.0"), ("sync", "*/manifest")])
def test_power_losses_while_cleaning(file_system, fuse_writer, fault_seed, operation, pattern):
    server = fuse_writer.server
    for index in range(4):
        seed = 100 * fault_seed + index
        rule = file_system.add_rule(operation, pattern, "cut_power", seed, skip_count=5 + 7 * index)
        fuse_writer.write_until_error()
        assert rule.get_fire_count() == 1
        server.kill()
        file_system.restore_power()
        discard_cached_pages(server)
        server.start()
        fuse_writer.reconnect()
        assert fuse_writer.list_wrong_pages() == []


def test_cleaner_keeps_a_segment_with_a_damaged_record(start_server):
    server = start_server(**STORE_OPTIONS)
    writer = StoreWriter(server)
    server.execute_command("POOL.CHECKPOINT")
    store_bytes = get_store_path(server).read_bytes()
    offsets = {page: store_bytes.find(writer.get_expected_page(page)) for page in range(1, 20, 2)}
    page_number, offset_bytes = max(offsets.items(), key=lambda item: item[1])
    flip_bit(get_store_path(server), offset_bytes + 100)
    for page in range(1, STORE_PAGE_COUNT, 2):  # Its segment becomes the best victim.
        if page != page_number:
            writer.write_pages([page])
    writer.write_until(lambda: f"page_number={page_number} out of" in server.read_log())
    writer.write_until_cleaned(8)
    writer.restart_with_empty_pool()
    assert writer.list_wrong_pages() == [page_number]

    flip_bit(get_store_path(server), offset_bytes + 100)
    assert server.connect().get(make_key(page_number)) == writer.get_expected_page(page_number)


def test_cleaner_finds_the_records_of_a_segment_without_a_summary(start_server):
    server = start_server(**STORE_OPTIONS)
    writer = StoreWriter(server)
    server.execute_command("POOL.CHECKPOINT")
    store_bytes = get_store_path(server).read_bytes()
    for end_bytes in range(SEGMENT_SIZE_BYTES, len(store_bytes) + 1, SEGMENT_SIZE_BYTES):
        if store_bytes[end_bytes - 64 : end_bytes - 60] == b"PPSS":
            flip_bit(get_store_path(server), end_bytes - 70)
    writer.write_until_cleaned(8)
    assert "searching the map for the records" in server.read_log()
    writer.check_pages_across_restart()


@pytest.mark.parametrize("is_cached", [True, False])
def test_sealing_by_copy_passes_a_damaged_record(start_server, tmp_path_factory, is_cached):
    log_directory = tmp_path_factory.mktemp("log")
    server = start_server(**STORE_OPTIONS, wal_dir=log_directory)
    contents = [random.Random(size).randbytes(size) for size in (PAGE_SIZE_BYTES, 1000)]
    pages = {make_key(index): data.ljust(PAGE_SIZE_BYTES) for index, data in enumerate(contents)}
    server.connect().mset(pages)
    if not is_cached:
        restart_with_empty_pool(server)
    log_bytes = (log_directory / "wal").read_bytes()
    for data in contents:  # LZ4 keeps the random bytes of the second record.
        flip_bit(log_directory / "wal", log_bytes.index(data[:100]))
    server.execute_command("POOL.CHECKPOINT")
    assert server.read_log().count("is damaged") == (0 if is_cached else 2)
    restart_with_empty_pool(server)
    replies = server.connect().mget(pages)
    if is_cached:
        assert replies == list(pages.values())
    else:
        assert [str(reply).split()[0] for reply in replies] == 2 * ["CORRUPT"]


def test_replacement_ignores_an_unreadable_block_between_batches(file_system, start_server):
    log_directory = file_system.mount_directory / "log"
    server = start_server(**STORE_OPTIONS, wal_dir=log_directory)
    client = server.connect()
    page = b"compressible".ljust(PAGE_SIZE_BYTES)
    client.mset({make_key(page_number): page for page_number in range(8)})
    offset_bytes = (log_directory / "wal").read_bytes().index(b"compressible") + 4 * 4096
    file_system.add_rule("read", "*/wal", "fail_at", offset_bytes, count=None)
    rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
    with pytest.raises(redis.ResponseError):
        client.set(make_key(0), make_page(0))
    with pytest.raises(redis.ResponseError, match="checkpoint failed"):
        client.execute_command("POOL.CHECKPOINT")
    rule.remove()
    wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume")
    server.kill()
    discard_cached_pages(server)
    assert server.start().connect().mget(map(make_key, range(8))) == 8 * [page]


def test_checkpoint_seals_the_log(start_server, log_options):
    server = start_server(**STORE_OPTIONS, **log_options)
    client = server.connect()
    write_pages(client, range(1000))
    write_pages(client, range(500), write_id=2)
    written_lsn = server.get_status()["durable_lsn"]
    client.execute_command("POOL.CHECKPOINT")
    assert server.get_status()["checkpoint_lsn"] >= written_lsn
    # Each record has an entry of 28 bytes.
    wait_until(lambda: server.get_status()["store_live_bytes"] == 1000 * 8220, "the live bytes")
    status = server.get_status()
    assert status["dirty_bytes"] == 0
    wait_until(lambda: server.get_status()["disk_available_bytes"], "the disk's free space")
    assert status["store_bytes"] == pytest.approx(count_allocated_bytes(server), rel=0.01)
    assert 1500 * 8192 < status["disk_written_bytes"] < 4 * 1500 * 8192
