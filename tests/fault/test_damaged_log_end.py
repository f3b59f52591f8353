"""Damage that makes the log look shorter is repaired or refused."""

import contextlib

import pytest

from fault.disk_faults import flip_bit
from harness.binaries import run_cli
from harness.log_file import (
    SMALL_LOG_OPTIONS,
    erase_log_blocks,
    get_log_offset,
    log_page,
    read_progress_lsn,
)
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import MIB, make_key, make_page, read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.wait import wait_until


def log_last_batch_and_crash(server, page_count):
    """Emulates a power loss before the next empty batch. Returns the last image's LSN."""
    log_page(server, page_count - 1, 1)
    server.connect().mset({make_key(page): make_page(page, 2) for page in range(page_count)})
    _, lsn = server.execute_command("PAGE.GET", make_key(page_count - 1))
    server.kill_and_discard_pool()
    erase_log_blocks(server.data_directory / "wal", lsn + 2)
    return lsn


def check_page_is_not_stale(server):
    with contextlib.suppress(ServerExitedError):
        write_ids = read_write_ids(server.start().connect(), [0])
        with mark_bug_assertion():
            assert write_ids != [1]


@pytest.mark.parametrize("page_count", [1, 100, 128, 1024])
def test_flipped_bit_in_the_last_batch_is_repaired(start_server, page_count):
    server = start_server(**SMALL_LOG_OPTIONS)
    lsn = log_last_batch_and_crash(server, page_count)
    flip_bit(server.data_directory / "wal", get_log_offset(lsn) + 5000)
    assert read_write_ids(server.start().connect(), range(page_count)) == page_count * [2]


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="it stores the parity's repair")
def test_dry_run_of_salvage_leaves_a_repairable_log_unchanged(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    log_path = server.data_directory / "wal"
    flip_bit(log_path, get_log_offset(log_last_batch_and_crash(server, 1)) + 5000)
    damaged_bytes = log_path.read_bytes()
    run_cli("salvage", "--dry-run", "--data-dir", server.data_directory, expected_exit_code=None)
    is_unchanged = log_path.read_bytes() == damaged_bytes
    with mark_bug_assertion():
        assert is_unchanged


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="it looks like a torn write")
def test_lost_block_of_the_last_batch_gives_no_stale_page(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    erase_log_blocks(server.data_directory / "wal", log_last_batch_and_crash(server, 1))
    check_page_is_not_stale(server)


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="only a witness file shows it")
@pytest.mark.parametrize("pattern", ["wal", "**/*"], ids=["log", "directory"])
def test_rollback_after_a_crash_gives_no_stale_page(start_server, pattern):
    server = start_server(**SMALL_LOG_OPTIONS)
    log_page(server, 0, 1)
    contents = {
        path: path.read_bytes()
        for path in server.data_directory.glob(pattern)
        if path.is_file() and path.stem != "hot_pages"
    }
    log_page(server, 0, 2)
    server.kill_and_discard_pool()
    for path, data in contents.items():
        path.write_bytes(data)
    check_page_is_not_stale(server)


def test_damage_that_is_longer_than_the_lookahead_is_refused(start_server):
    server = start_server(
        **SMALL_LOG_OPTIONS | {"wal_size": "128MiB"},
        checkpoint_start_percent=80,
    )
    for write_id in range(1, 7):
        write_pages(server.connect(), range(1024), write_id)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: read_progress_lsn(server.data_directory), "the progress record", 8)
    server.kill_and_discard_pool()
    (server.data_directory / "wal_summary").unlink(missing_ok=True)
    erase_log_blocks(server.data_directory / "wal", 0, 42 * MIB // 4096)
    try:
        server.start()
    except ServerExitedError as error:
        assert "it was durable up to" in str(error)
    else:  # On a slow host, checkpoints have passed the damage.
        assert set(read_write_ids(server.connect(), range(1024))) == {6}
