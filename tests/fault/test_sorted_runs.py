"""Faults of the disk while pages go through the spare file and the sweep."""

import errno
import signal
import time

import pytest
import redis

from fault.disk_faults import (
    cut_power_and_restart,
    flip_bit,
    restart_after_power_loss,
    restart_with_empty_pool,
)
from fault.process_faults import crash_and_restart, signal_role
from fault.target_volume import TargetVolume
from harness.binaries import run_cli
from harness.load import VerifiedLoad
from harness.pages import MIB, PAGE_SIZE_BYTES, make_page
from harness.server import ServerExitedError
from harness.spills import SPILLING_OPTIONS, ScatteredWriter, wait_for_empty_log, wait_for_runs
from harness.wait import wait_until

PAGE_COUNT = 512
# One MSET, which fills the first segment of the spare file and spans two extents.
RUN_PAGES = range(0, 256, 2)
LOAD_OPTIONS = {"page_count": 4096, "client_count": 4}
LATE_WRITE_DELAY_S = 3


@pytest.fixture
def server(create_fuse_server):
    return create_fuse_server(**SPILLING_OPTIONS, volume="main=32MiB", workers=2).start()


@pytest.fixture
def volume(server):
    """All of its pages are in the volume file, with write_id 1."""
    volume = TargetVolume(server, PAGE_COUNT)
    volume.write_pages(1)
    server.execute_command("POOL.CHECKPOINT")
    return volume


def write_run(server, volume, write_id=2):
    volume.write_pages(write_id, RUN_PAGES)
    wait_for_runs(server)


def merge_runs(server):
    server.execute_command("POOL.CHECKPOINT")
    assert server.get_status()["spare_used_bytes"] == 0


def find_damaged_pages_on_disk(server, volume):
    restart_with_empty_pool(server)
    return volume.find_damaged_pages()


@pytest.mark.parametrize(
    ("operation", "pattern"),
    [
        (operation, pattern)
        for operation in ("write", "sync")
        for pattern in ("*/spare", "*/spare_index", "*.pages")
    ]
    + [("write", "*/manifest")],
)
def test_failure_or_power_loss_while_the_spare_file_is_reused(
    file_system, server, operation, pattern
):
    with VerifiedLoad(server, **LOAD_OPTIONS) as load, ScatteredWriter(load) as writer:
        writer.wait_for_spare_reuse()
        # A failed sync discards its data.
        rule = file_system.add_rule(operation, pattern, "fail", errno.EIO, count=None)
        wait_until(lambda: server.get_status()["failed_checkpoint_count"], "a failed checkpoint")
        rule.remove()
        wait_for_empty_log(server)
        for seed in range(3):
            with load.expect_outage(allows_io_errors=True):
                rule = file_system.add_rule(operation, pattern, "cut_power", seed, skip_count=seed)
                rule.wait_until_fired()
                restart_after_power_loss(server, file_system)
            load.read_all_pages()
        writer.wait_for_spare_reuse(1)


@pytest.mark.parametrize("victim", ["checkpointer", "instance"])
@pytest.mark.parametrize("pattern", ["*/spare", "*/spare_index", "*.pages"])
def test_late_write_cannot_overwrite_newer_data(file_system, server, volume, pattern, victim):
    rule = file_system.add_rule("write", pattern, "delay", LATE_WRITE_DELAY_S * 1000)
    volume.write_pages(2, RUN_PAGES)
    if pattern == "*.pages":
        wait_for_runs(server)
        checkpoint_client = server.connect()
        checkpoint_client.connection.send_command("POOL.CHECKPOINT")
    rule.wait_until_fired()
    completion_time = time.monotonic() + LATE_WRITE_DELAY_S
    # The successor's first run has other contents, but the same segment and index offset.
    volume.write_pages(3, RUN_PAGES[1:])
    if victim == "instance":
        server.restart(kill=True)
    else:
        signal_role(server, "checkpointer", signal.SIGKILL)
    if pattern == "*.pages":
        volume.write_pages(4)  # Includes the clean pages of the late extent.
        merge_runs(server)
    else:
        wait_for_runs(server)
    time.sleep(max(0, completion_time + 0.2 - time.monotonic()))
    assert find_damaged_pages_on_disk(server, volume) == []


@pytest.mark.parametrize("stored_bytes", [0, MIB // 2 + 512])
@pytest.mark.parametrize("is_cached", [False, True])
def test_torn_segment_never_exposes_older_images(
    file_system, server, volume, stored_bytes, is_cached
):
    write_run(server, volume)  # Leaves an older image of each page at the same offset.
    merge_runs(server)
    rule = file_system.add_rule("write", "*/spare", "tear", stored_bytes)
    write_run(server, volume, 3)
    assert rule.get_fire_count() == 1
    expected_pages = [] if is_cached else list(RUN_PAGES[stored_bytes // PAGE_SIZE_BYTES :])
    if not is_cached:
        assert find_damaged_pages_on_disk(server, volume) == expected_pages
    merge_runs(server)
    assert find_damaged_pages_on_disk(server, volume) == expected_pages


@pytest.mark.parametrize("stored_bytes", [0, MIB // 2 + 512])
def test_torn_extent_damages_none_of_its_clean_pages(file_system, server, volume, stored_bytes):
    volume.write_pages(2, RUN_PAGES[:64])
    wait_for_runs(server)
    file_system.add_rule("write", "*.pages", "tear", stored_bytes)
    merge_runs(server)
    expected_pages = list(range(stored_bytes // PAGE_SIZE_BYTES, 128, 2))
    assert find_damaged_pages_on_disk(server, volume) == expected_pages


@pytest.mark.parametrize("pattern", ["*.pages", "*/spare"])
@pytest.mark.parametrize(
    ("action", "argument"), [("misplace", PAGE_SIZE_BYTES), ("fail", errno.EIO)]
)
def test_bad_read_of_the_sweep_is_not_written_back(file_system, server, pattern, action, argument):
    volume = TargetVolume(server, PAGE_COUNT)
    volume.write_pages(1, range(2, 256, 4))
    merge_runs(server)
    volume.write_pages(2, range(0, 256, 4))  # The odd pages stay unwritten.
    wait_for_runs(server)
    restart_with_empty_pool(server)
    rule = file_system.add_rule("read", pattern, action, argument)
    merge_runs(server)
    assert rule.get_fire_count() == 1
    contents = (server.data_directory / volume.get_file_name("pages")).read_bytes()
    assert [
        page_number
        for page_number, write_id in enumerate([2, 0, 1, 0] * 64)
        if not contents.startswith(make_page(page_number, write_id), page_number * PAGE_SIZE_BYTES)
    ] == []
    assert find_damaged_pages_on_disk(server, volume) == []


@pytest.mark.parametrize("operation", ["allocate", "write"])
@pytest.mark.parametrize("has_runs", [False, True])
def test_instance_runs_without_spare_space(file_system, server, operation, has_runs):
    with VerifiedLoad(server, **LOAD_OPTIONS) as load, ScatteredWriter(load) as writer:
        writer.wait_for_spare_reuse(1)
        # The index file keeps the space that it has.
        pattern = "*/spare*" if operation == "allocate" else "*/spare"
        rule = file_system.add_rule(operation, pattern, "fail", errno.ENOSPC, count=None)
        if not has_runs:
            server.options["checkpoint_mode"] = "in-place"
            crash_and_restart(load)
            merge_runs(server)
            server.options["checkpoint_mode"] = "sequential"
        if operation == "allocate":  # Runs that use every cell need no allocation at the old size.
            server.options["spare_size"] += MIB
        crash_and_restart(load)
        server.options["spare_size"] = SPILLING_OPTIONS["spare_size"]
        rule.wait_until_fired()
        writer.wait_for_steps(16)
        wait_for_empty_log(server)
        rule.remove()
        cut_power_and_restart(load, file_system, seed=0)
        writer.wait_for_spare_reuse(1)


def test_flipped_bit_in_an_image_damages_only_its_page(server, volume):
    write_run(server, volume)
    path = server.data_directory / "spare"
    flip_bit(path, path.read_bytes().index(make_page(100, 2)) + 1000)
    assert find_damaged_pages_on_disk(server, volume) == [100]
    merge_runs(server)
    assert find_damaged_pages_on_disk(server, volume) == [100]
    write_run(server, volume, 3)
    assert find_damaged_pages_on_disk(server, volume) == []


def fail_reads_of_image(file_system, file_name, page):
    offset_bytes = (file_system.backing_directory / "data" / file_name).read_bytes().index(page)
    return file_system.add_rule("read", "*/" + file_name, "fail_at", offset_bytes, count=None)


def test_unreadable_image_is_kept_until_it_is_readable(file_system, server, volume):
    write_run(server, volume)
    rule = fail_reads_of_image(file_system, "spare", make_page(100, 2))
    assert find_damaged_pages_on_disk(server, volume) == [100]
    with pytest.raises(redis.ResponseError, match="IOERR"):
        server.execute_command("POOL.CHECKPOINT")
    rule.remove()
    wait_until(lambda: server.get_status()["spare_used_bytes"] == 0, "the sweep")
    assert find_damaged_pages_on_disk(server, volume) == []


def fill_log(volume):
    """With more than two thirds of the log in use, an unreadable image can be given up."""
    for write_id in range(4, 27):
        volume.write_pages(write_id, range(256, 512))


def test_unreadable_images_in_a_run_and_in_the_log_do_not_block_checkpoints(
    file_system, server, volume
):
    for page_numbers in (RUN_PAGES, [1], [3], [5]):
        volume.write_pages(2, page_numbers)
        wait_for_runs(server)
    server.options["checkpoint_start_percent"] = 90
    server.restart()
    volume.write_pages(3, range(7, 256, 2))
    lsn = server.get_status()["durable_lsn"]
    fill_log(volume)
    fail_reads_of_image(file_system, "spare", make_page(100, 2))
    fail_reads_of_image(file_system, "wal", make_page(101, 3))
    # The spare file is full at this size, so a round and the sweep start at the same time.
    server.options |= {"checkpoint_start_percent": 0, "spare_size": "4MiB"}
    restart_with_empty_pool(server)
    wait_until(lambda: server.get_status()["checkpoint_lsn"] >= lsn, "a round", timeout_s=15)
    assert volume.find_damaged_pages() == [100, 101]


@pytest.mark.parametrize("is_disk_readable", [False, True])
def test_image_is_given_up_only_if_its_disk_is_readable(
    file_system, server, volume, is_disk_readable
):
    write_run(server, volume)
    rules = [fail_reads_of_image(file_system, "spare", make_page(100, 2))]
    server.options |= {"checkpoint_mode": "in-place", "checkpoint_start_percent": 90}
    restart_with_empty_pool(server)
    if not is_disk_readable:  # A file system reads the unwritten part of "spare" without its disk.
        rules.append(file_system.add_rule("read", "*/spare_index", "fail", errno.EIO, count=None))
    fill_log(volume)
    end_count = server.get_status()["failed_checkpoint_count"] + 3

    def is_spare_empty():
        return server.get_status()["spare_used_bytes"] == 0

    wait_until(
        lambda: is_spare_empty() or server.get_status()["failed_checkpoint_count"] > end_count
    )
    for rule in rules:
        rule.remove()
    wait_until(is_spare_empty, "the sweep")
    assert find_damaged_pages_on_disk(server, volume) == ([100] if is_disk_readable else [])


@pytest.mark.parametrize("fault", ["flipped_bit", "unreadable_sector", "dropped_write"])
@pytest.mark.parametrize("copy_index", [0, 1])
def test_one_copy_of_an_index_suffices(file_system, server, volume, fault, copy_index):
    if fault == "dropped_write":
        file_system.add_rule("write", "*/spare_index", "tear", 0, skip_count=copy_index)
    write_run(server, volume)
    path = server.data_directory / "spare_index"
    assert path.read_bytes()[:8192].count(b"PPRI") == (1 if fault == "dropped_write" else 2)
    offset_bytes = copy_index * 4096 + 100
    if fault == "flipped_bit":
        flip_bit(path, offset_bytes)
    if fault == "unreadable_sector":
        file_system.add_rule("read", "*/spare_index", "fail_at", offset_bytes, count=None)
    assert find_damaged_pages_on_disk(server, volume) == []


def test_start_is_refused_without_both_copies_of_an_index(server, volume):
    write_run(server, volume)
    server.stop()
    for offset_bytes in (100, 4196):
        flip_bit(server.data_directory / "spare_index", offset_bytes)
    with pytest.raises(ServerExitedError, match="spare_index' lacks the checkpoint"):
        server.start()


def test_salvage_repeats_the_read_of_an_index(file_system, server, volume):
    write_run(server, volume)
    server.stop()
    (server.data_directory / "wal").unlink()
    rule = file_system.add_rule("read", "*/spare_index", "fail", errno.EIO, count=None)
    result = run_cli("salvage", "--data-dir", server.data_directory, expected_exit_code=1)
    assert "runs that cannot be read" in result.stderr
    rule.remove()
    file_system.add_rule("read", "*/spare_index", "fail", errno.EIO, count=6)
    run_cli("salvage", "--data-dir", server.data_directory)
    server.start()
    assert volume.find_damaged_pages() == []


def test_failed_sweep_is_repeated_although_it_is_no_longer_due(file_system, server, volume):
    write_run(server, volume)
    # The failed round makes the sweep due, but only until its repetition succeeds.
    file_system.add_rule("sync", "*.pages", "fail_slowly", 700)
    file_system.add_rule("sync", "*/spare", "fail", errno.EIO)
    volume.write_pages(3, RUN_PAGES)
    wait_until(lambda: server.get_status()["failed_checkpoint_count"] >= 2, "both failures")
    wait_for_empty_log(server)
    wait_until(lambda: not server.get_status()["checkpoint_error"], "the end of the error", 15)
    assert find_damaged_pages_on_disk(server, volume) == []
