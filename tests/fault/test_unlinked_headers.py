"""Discarded batches and page images that encode headers do not affect any reader of the log."""

import shutil

import pytest
import redis

from harness.binaries import run_cli
from harness.log_file import (
    LOG_BLOCK_COUNT,
    SMALL_LOG_OPTIONS,
    encode_empty_batch,
    erase_log_blocks,
    log_page,
    remove_acknowledgement_records,
    set_header_durable_lsn,
)
from harness.pages import make_key, make_page, read_write_ids

SEGMENT_LSN = 2048  # The scan of a segment starts here.


def write_batch(server, page_numbers, write_id):
    server.connect().mset({make_key(page): make_page(page, write_id) for page in page_numbers})


def write_crafted_pages(server, make_lsns):
    """Writes 100 pages. Their block at `lsn` is a header with the two LSNs of make_lsns(lsn)."""
    log_page(server, 0, 1)
    status = server.get_status()
    blocks = [
        encode_empty_batch(status["instance_id"], status["start_epoch"], *make_lsns(lsn))
        for lsn in range(status["durable_lsn"] + 1, status["durable_lsn"] + 201)
    ]
    server.connect().mset(
        {make_key(900 + index): blocks[2 * index] + blocks[2 * index + 1] for index in range(100)}
    )
    assert server.execute_command("PAGE.GET", make_key(900))[1] == status["durable_lsn"] + 1


def start_again(server, tmp_path):
    server.start()


def restore_and_start(server, tmp_path):
    shutil.rmtree(server.data_directory)
    paths = "--data-dir", server.data_directory, "--wal-dir", tmp_path / "log"
    run_cli("restore", tmp_path / "backup", *paths)
    server.start()


def salvage_and_start(server, tmp_path):
    (path,) = server.data_directory.glob("volumes/*.checksums")
    path.unlink()
    result = run_cli("salvage", "--data-dir", server.data_directory, "--keep-unverified-pages")
    assert "lost:" not in result.stdout
    server.start()


@pytest.fixture
def server(start_server, tmp_path):
    yield start_server(**SMALL_LOG_OPTIONS, wal_dir=tmp_path / "log")
    shutil.rmtree(tmp_path)


def test_discarded_batch_hides_no_later_write(server, tmp_path):
    write_batch(server, range(940), 1)
    lost_lsn = log_page(server, 0, 1) + 3
    write_batch(server, range(100), 2)
    write_batch(server, range(160), 3)
    discarded_lsn = server.execute_command("PAGE.GET", make_key(0))[1] - 1
    assert lost_lsn < SEGMENT_LSN < discarded_lsn
    # The state after a power loss with both batches in flight, of which only the second persists.
    server.kill_and_discard_pool()
    erase_log_blocks(tmp_path / "log/wal", lost_lsn, discarded_lsn - lost_lsn)
    set_header_durable_lsn(tmp_path / "log/wal", discarded_lsn, lost_lsn)
    erase_log_blocks(tmp_path / "log/wal", discarded_lsn + 321)
    remove_acknowledgement_records(server)

    with pytest.raises(redis.ResponseError, match="CONFLICT"):  # It logs only a skip of versions.
        server.start().execute_command("PAGE.SET", make_key(0), make_page(0), "IFVERSION", 0)
    server.restart()
    write_batch(server, range(50), 4)
    server.restart(kill=True)
    assert read_write_ids(server.connect(), range(100)) == 50 * [4] + 50 * [1]


@pytest.mark.parametrize("recover", [start_again, restore_and_start, salvage_and_start])
@pytest.mark.parametrize("lap_count", [0, 1])
def test_image_in_the_log_is_no_header(server, tmp_path, recover, lap_count):
    server.run_cli("backup", tmp_path / "backup")
    write_batch(server, range(980), 1)
    distance = lap_count * LOG_BLOCK_COUNT
    write_crafted_pages(server, lambda lsn: (distance + lsn, distance + 2 * SEGMENT_LSN))
    write_batch(server, range(50), 2)
    server.kill_and_discard_pool()
    recover(server, tmp_path)
    assert read_write_ids(server.connect(), range(100)) == 50 * [2] + 50 * [1]


@pytest.mark.parametrize("recover", [start_again, restore_and_start, salvage_and_start])
def test_image_of_the_previous_lap_is_no_header(server, tmp_path, recover):
    write_batch(server, range(500), 1)
    write_crafted_pages(server, lambda lsn: (LOG_BLOCK_COUNT + lsn, LOG_BLOCK_COUNT + lsn + 1))
    # The next lap overwrites the header of those pages, and ends among their images.
    end_lsn = server.execute_command("PAGE.GET", make_key(900))[1] + LOG_BLOCK_COUNT
    while server.get_status()["durable_lsn"] < end_lsn:
        write_batch(server, range(40), 2)
    server.run_cli("backup", tmp_path / "backup")
    log_page(server, 0, 3)
    server.kill_and_discard_pool()
    recover(server, tmp_path)
    assert read_write_ids(server.connect(), range(100)) == [3] + 39 * [2] + 60 * [1]
