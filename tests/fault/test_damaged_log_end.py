"""Damage that makes the log look shorter is repaired or refused."""

import contextlib
import errno
import shutil

import pytest
import redis

from fault.disk_faults import flip_bit
from harness.binaries import run_cli
from harness.log_file import (
    SMALL_LOG_OPTIONS,
    erase_log_blocks,
    get_log_offset,
    log_page,
    read_progress_lsn,
    remove_acknowledgement_records,
)
from harness.pages import MIB, make_key, make_page, read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.wait import wait_until

pytestmark = pytest.mark.both_commit_cycles


def log_last_batch_and_crash(server, page_count):
    """Emulates a crash before the next empty batch. Returns the last image's LSN."""
    log_page(server, page_count - 1, 1)
    server.connect().mset({make_key(page): make_page(page, 2) for page in range(page_count)})
    _, lsn = server.execute_command("PAGE.GET", make_key(page_count - 1))
    server.kill_and_discard_pool()
    erase_log_blocks(server.data_directory / "wal", lsn + 2)
    return lsn


@pytest.mark.parametrize("page_count", [1, 100, 128, 1024])
def test_flipped_bit_in_the_last_batch_is_repaired(start_server, page_count):
    server = start_server(**SMALL_LOG_OPTIONS)
    lsn = log_last_batch_and_crash(server, page_count)
    flip_bit(server.data_directory / "wal", get_log_offset(lsn) + 5000)
    assert read_write_ids(server.start().connect(), range(page_count)) == page_count * [2]


@pytest.mark.parametrize("has_host_witness", [False, True])
def test_dry_run_of_salvage_leaves_a_repairable_log_unchanged(start_server, has_host_witness):
    server = start_server(**SMALL_LOG_OPTIONS)
    log_path = server.data_directory / "wal"
    flip_bit(log_path, get_log_offset(log_last_batch_and_crash(server, 1)) + 5000)
    damaged_bytes = log_path.read_bytes()
    (server.data_directory / "wal.new").touch()
    if not has_host_witness:
        remove_acknowledgement_records(server)
    arguments = "salvage", "--data-dir", server.data_directory
    assert "needs no salvage" in run_cli(*arguments, "--dry-run", expected_exit_code=None).stderr
    next(server.data_directory.glob("volumes/*.checksums")).unlink()
    report = run_cli(*arguments, "--dry-run", expected_exit_code=None).stdout
    is_unchanged = log_path.read_bytes() == damaged_bytes
    assert is_unchanged
    assert (server.data_directory / "wal.new").exists()
    assert "unverified pages main:1 to main:1023" in report
    run_cli(*arguments, "--keep-unverified-pages")
    assert read_write_ids(server.start().connect(), [0]) == [2]


def test_lost_image_block_of_the_last_batch_is_corrupt_after_a_crash(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    erase_log_blocks(server.data_directory / "wal", log_last_batch_and_crash(server, 2))
    intact, damaged = read_write_ids(server.start().connect(), [0, 1])
    assert intact == 2
    assert "CORRUPT" in str(damaged)


def test_damaged_batch_before_a_last_volume_operation_does_not_fail_the_start(
    start_server, file_system
):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory)
    log_path = file_system.backing_directory / "wal"
    rule = file_system.add_rule("write", "/wal", "delay_reply", 60_000, count=None)
    writer, renamer = server.connect(), server.connect()
    writer.connection.send_command("PAGE.SET", make_key(0), make_page(0))
    rule.wait_until_fired()
    renamer.connection.send_command("VOLUME.RENAME", "main", "renamed")
    wait_until(lambda: b"renamed" in log_path.read_bytes(), "both batches in flight")
    rule.remove()
    lsn = writer.connection.read_response()
    renamer.connection.read_response()
    server.kill_and_discard_pool()
    for erased_lsn in lsn, lsn + 3:  # The image, and the idle log's empty batch.
        erase_log_blocks(file_system.mount_directory / "wal", erased_lsn)
    assert "CORRUPT" in str(read_write_ids(server.start().connect(), [0], "renamed")[0])


def test_lost_header_of_the_last_batch_is_refused_after_a_crash(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    erase_log_blocks(server.data_directory / "wal", log_last_batch_and_crash(server, 1) - 1)
    with pytest.raises(ServerExitedError, match="this host has served"):
        server.start()


@pytest.mark.parametrize("damaged_part", ["header", "image"])
def test_lost_block_of_the_last_batch_gives_no_stale_page_after_a_power_loss(
    file_system, start_server, tmp_path, damaged_part
):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory / "log")
    log_page(server, 0, 1)
    lsn = server.execute_command("PAGE.SET", make_key(0), make_page(0, 2))
    file_system.cut_power(0)
    server.kill_and_discard_pool()
    file_system.restore_power()
    server.remove_host_witness()
    for erased_lsn in lsn - 1 if damaged_part == "header" else lsn, lsn + 2:
        erase_log_blocks(server.options["wal_dir"] / "wal", erased_lsn)
    run_cli(
        "backup", tmp_path / "backup", "--data-dir", server.data_directory, expected_exit_code=1
    )
    if damaged_part == "header":
        with pytest.raises(ServerExitedError, match="wal_commit"):
            server.start()
    else:
        assert "CORRUPT" in str(read_write_ids(server.start().connect(), [0])[0])


def test_write_awaits_its_commit_record_and_repeats_a_stuck_one(file_system, start_server, request):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory)
    rule = file_system.add_rule("write", "/wal_commit", "delay", 120_000, count=2)
    request.addfinalizer(rule.remove)
    write_pages(server.connect(socket_timeout=30), [0])
    assert rule.get_fire_count() == 2


def test_write_whose_commit_record_fails_is_erased_from_both_files(file_system, start_server):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory)
    lsn = log_page(server, 0, 1)
    stuck_rule = file_system.add_rule("write", "/wal_commit", "delay_reply", 120_000)
    failure_rule = file_system.add_rule("write", "/wal_commit", "fail", errno.EIO, count=None)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        write_pages(server.connect(), [0], 2)
    file_system.add_rule("write", "/wal", "fail", errno.EIO, count=None, skip_count=1)
    stuck_rule.remove()
    failure_rule.remove()
    log_path = file_system.backing_directory / "wal"
    wait_until(lambda: make_page(0, 2) not in log_path.read_bytes(), "the erasure")
    server.kill_and_discard_pool()
    assert f"lsn={lsn + 3}" in run_cli("verify", "--data-dir", server.data_directory).stdout


def test_unwritable_unused_commit_slot_does_not_prevent_a_resumption(file_system, start_server):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory)
    log_page(server, 0, 1)
    file_system.add_rule("write", "/wal_commit", "fail_at", 20 * 4096, count=None)
    rule = file_system.add_rule("write", "/wal", "fail", errno.EIO, count=None)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        write_pages(server.connect(), [0], 2)
    rule.remove()
    wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume")
    write_pages(server.connect(), [0], 3)


@pytest.mark.parametrize("is_linked", [False, True], ids=["moved", "linked"])
def test_commit_file_counts_for_a_log_in_another_directory(start_server, tmp_path, is_linked):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=tmp_path / "log")
    server.run_cli("backup", tmp_path / "backup")
    lsn = log_page(server, 0, 1)
    server.kill_and_discard_pool()
    server.remove_host_witness()
    erase_log_blocks(tmp_path / "log/wal", lsn - 1, 4)
    target_path = (tmp_path / "log/wal").rename(tmp_path / "wal")
    if is_linked:
        (tmp_path / "log/wal").symlink_to(target_path)
        paths = "--data-dir", server.data_directory, "--wal-dir", tmp_path / "log"
        shutil.rmtree(server.data_directory)
        result = run_cli("restore", tmp_path / "backup", *paths, expected_exit_code=1)
        assert "both lack the writes" in result.stderr
    else:
        server.options["wal_dir"] = tmp_path
        with pytest.raises(ServerExitedError, match="log/wal_commit"):
            server.start()


def test_log_without_verification_needs_no_read_and_no_second_write(file_system, start_server):
    server = start_server(
        **SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory, wal_verification="off"
    )
    rule = file_system.add_rule("read", "/wal", "delay", 0, count=None)
    log_page(server, 0, 1)
    assert rule.get_fire_count() == 0
    assert not (file_system.backing_directory / "wal_commit").exists()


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
