"""Damaged, unreadable and older parts of the store give errors, and never wrong pages."""

import contextlib
import errno
import functools
import shutil
import signal

import pytest
import redis

from fault.disk_faults import flip_bit
from harness.failpoints import Action
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_key, make_page
from harness.server import ServerExitedError
from harness.store import (
    SEGMENT_SIZE_BYTES,
    STORE_ENVIRONMENT,
    STORE_OPTIONS,
    STORE_PAGE_COUNT,
    StoreWriter,
    discard_cached_pages,
)
from harness.wait import wait_until

BLOCK_SIZE_BYTES = 4096
STORE_PATH = "volumes/store.0"


@pytest.fixture(autouse=True)
def store_environment(monkeypatch):
    for name, value in STORE_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)


def flip_bit_of_each_leaf(server):
    path = server.data_directory / STORE_PATH
    store_bytes = path.read_bytes()
    for offset_bytes in range(0, len(store_bytes), BLOCK_SIZE_BYTES):
        if store_bytes.startswith(b"PPML", offset_bytes):
            flip_bit(path, offset_bytes + 100)


def create_stopped_store(server):
    """Returns the writer of a stopped `server` whose journal lacks most of the odd pages."""
    rule = server.failpoints.arm("write_back.after_tables", Action.SLEEP, count=3)
    writer = StoreWriter(server.start())
    writer.write_until(lambda: rule.fire_count == 3, max_batch_count=20_000)
    server.execute_command("POOL.CHECKPOINT")  # It follows that commit, so no write-back is due.
    server.stop()
    discard_cached_pages(server)
    return writer


def start_again(writer):
    discard_cached_pages(writer.server)
    writer.server.start()
    writer.reconnect()


def list_failed_pages(writer):
    """Asserts that every other page has its newest contents."""
    replies = enumerate(writer.server.execute_command("PAGE.SCAN", "main", 0, STORE_PAGE_COUNT))
    failed_pages = [page for page, reply in replies if isinstance(reply, redis.ResponseError)]
    assert writer.list_wrong_pages() == failed_pages
    return failed_pages


def test_damaged_leaves_fail_their_pages_until_those_are_written(create_server):
    server = create_server(**STORE_OPTIONS, failpoints=True)
    writer = create_stopped_store(server)
    flip_bit_of_each_leaf(server)
    start_again(writer)
    failed_pages = list_failed_pages(writer)
    with pytest.raises(redis.ResponseError, match="CONFLICT"):
        key = make_key(failed_pages[0])
        server.execute_command("PAGE.SET", key, make_page(0), "IFVERSION", 0)
    writer.write_until_cleaned(6)
    writer.restart_with_empty_pool()
    assert set(list_failed_pages(writer)) <= set(failed_pages)
    for page_number in range(0, STORE_PAGE_COUNT, 64):
        writer.write_pages(range(page_number, page_number + 64))
    writer.write_until_cleaned(6)
    writer.check_pages_across_restart()


def test_leaves_that_were_damaged_only_during_a_start_lose_no_page(create_server):
    server = create_server(**STORE_OPTIONS, failpoints=True)
    writer = create_stopped_store(server)
    flip_bit_of_each_leaf(server)
    start_again(writer)
    assert list_failed_pages(writer)
    flip_bit_of_each_leaf(server)
    for _ in range(200):
        writer.write_batch()
    writer.restart_with_empty_pool()
    assert writer.list_wrong_pages() == []


@pytest.mark.parametrize("copy_index", [0, 1])
def test_either_copy_of_the_journal_tables_and_root_suffices(create_server, copy_index):
    server = create_server(**STORE_OPTIONS, failpoints=True)
    writer = create_stopped_store(server)
    path = server.data_directory / STORE_PATH
    store_bytes, half_bytes = path.read_bytes(), SEGMENT_SIZE_BYTES // 2
    damaged_count = 0
    for offset in range(0, len(store_bytes), BLOCK_SIZE_BYTES):
        block = store_bytes[offset : offset + BLOCK_SIZE_BYTES]
        is_first_copy = offset % SEGMENT_SIZE_BYTES < half_bytes and any(block)
        if is_first_copy and store_bytes.startswith(block, offset + half_bytes):
            flip_bit(path, offset + copy_index * half_bytes + 9)
            damaged_count += 1
    assert damaged_count > 4
    for block_index in range(406 + copy_index, 414, 2):
        flip_bit(server.data_directory / "manifest", block_index * BLOCK_SIZE_BYTES + 50)
    start_again(writer)
    assert writer.list_wrong_pages() == []
    writer.write_until_cleaned()
    writer.check_pages_across_restart()


@pytest.mark.parametrize("has_log_directory", [False, True])
@pytest.mark.parametrize("batch_count", [1, 60])
def test_older_copy_of_any_files_serves_no_older_page(
    start_server, tmp_path, has_log_directory, batch_count
):
    server = start_server(**STORE_OPTIONS, wal_dir=tmp_path / "log" if has_log_directory else None)
    log_directory = server.options["wal_dir"] or server.data_directory
    paths = [server.data_directory / "manifest", server.data_directory / STORE_PATH]
    paths += [log_directory / "wal", log_directory / "wal_commit"]
    writer = StoreWriter(server)
    contents = []
    for count in 40, batch_count:
        for _ in range(count):
            writer.write_batch()
        server.stop()
        contents.append([path.read_bytes() for path in paths])
        if len(contents) == 1:
            start_again(writer)
    for older_mask in reversed(range(15)):
        if older_mask & (4 if has_log_directory else 2) and older_mask & 8:
            continue  # Only a witness shows that the log has gone back with its commit record.
        for index, path in enumerate(paths):
            with path.open("r+b") as file:
                file.write(contents[0 if older_mask >> index & 1 else 1][index])
        server.remove_host_witness()
        with contextlib.suppress(ServerExitedError):
            start_again(writer)
            list_failed_pages(writer)
            server.kill()
        assert server.process.wait() in (1, -signal.SIGKILL), older_mask
    start_again(writer)
    assert writer.list_wrong_pages() == []


@pytest.mark.parametrize("change", ["removal", "replacement", "truncation", "older copy"])
def test_changed_store_file_loses_no_acknowledged_write(start_server, tmp_path, change):
    server = start_server(**STORE_OPTIONS)
    writer = StoreWriter(server)
    path = server.data_directory / STORE_PATH
    shutil.copy(path, tmp_path / "copy")
    writer.write_batch()
    if change in ("removal", "replacement"):
        path.unlink()
    if change == "truncation":
        path.write_bytes(b"")
    if change in ("replacement", "older copy"):
        shutil.copy(tmp_path / "copy", path)
    wait_until(lambda: server.get_status()["write_error"], "the refusal of writes")
    with pytest.raises(redis.ResponseError):
        server.execute_command("SET", make_key(0), make_page(0))
    server.kill()
    with contextlib.suppress(ServerExitedError):
        start_again(writer)
        list_failed_pages(writer)


def try_call(function):
    with contextlib.suppress(redis.ResponseError):
        function()
        return True
    return False


@pytest.mark.parametrize("segment", [1, 5])
def test_unwritable_sector_does_not_stop_the_writes(file_system, start_server, segment):
    server = start_server(**STORE_OPTIONS, data_dir=file_system.mount_directory / "data")
    writer = StoreWriter(server)
    offset_bytes = segment * SEGMENT_SIZE_BYTES + 3 * BLOCK_SIZE_BYTES
    file_system.add_rule("write", "*/store.0", "fail_at", offset_bytes, count=None)
    for _ in range(400):
        wait_until(functools.partial(try_call, writer.write_batch), "a successful write")
    writer.check_pages_across_restart()


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="the slot cannot be copied")
def test_writes_resume_beside_an_unreadable_record_of_the_failed_slot(file_system, start_server):
    server = start_server(**STORE_OPTIONS, data_dir=file_system.mount_directory / "data")
    server.execute_command("SET", make_key(0), make_page(0))
    offset_bytes = (server.data_directory / STORE_PATH).read_bytes().index(make_page(0))
    file_system.add_rule("read", "*/store.0", "fail_at", offset_bytes, count=None)
    write_page = functools.partial(server.execute_command, "SET", make_key(1), make_page(1))
    rule = file_system.add_rule("write", "*/store.0", "fail", errno.EIO, count=None)
    assert not try_call(write_page)
    rule.remove()
    with mark_bug_assertion(TimeoutError):
        wait_until(functools.partial(try_call, write_page), "a successful write", 3)
