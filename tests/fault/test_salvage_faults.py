"""salvage and restore keep all that the log still has, and report what it may lack."""

import errno
import os
import shutil
import struct
import subprocess

import pytest
import redis

from harness.binaries import FAILPOINT_BUILD_DIRECTORY, run_cli
from harness.failpoints import Action
from harness.group import Group
from harness.log_file import (
    LOG_BLOCK_COUNT,
    SMALL_LOG_OPTIONS,
    erase_log_blocks,
    get_log_offset,
    log_page,
    remove_acknowledgement_records,
)
from harness.page_records import store_page_record
from harness.pages import read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.spills import SPILLING_OPTIONS, wait_for_runs
from harness.wait import wait_until


@pytest.fixture
def server(start_server):
    """The pages 0 to 9 have write_id 1 in the pages file."""
    server = start_server(**SMALL_LOG_OPTIONS, failpoints=True)
    write_pages(server.connect(), range(10))
    server.execute_command("POOL.CHECKPOINT")
    return server


def run_salvage(server, *arguments, **options):
    return run_cli("salvage", "--data-dir", server.data_directory, *arguments, **options)


def interrupt_salvage(server, failpoint_name, *arguments):
    rule = server.failpoints.arm(failpoint_name, Action.KILL)
    command = [FAILPOINT_BUILD_DIRECTORY / "pagepool", "salvage", *arguments]
    environment = os.environ | server.failpoints.environment
    subprocess.run([*command, "--data-dir", server.data_directory], env=environment, check=False)
    assert rule.fire_count == 1


def test_repeated_salvage_applies_the_intact_log(server):
    server.execute_command("VOLUME.CREATE", "second", "1MiB")
    server.execute_command("POOL.CHECKPOINT")
    write_pages(server.connect(), range(10), 2, "second")
    server.stop()
    main_path, second_path = sorted(server.data_directory.glob("volumes/*.checksums"))
    main_path.unlink()
    # The state after a kill between the two volumes.
    unchanged_paths = (
        second_path,
        second_path.with_suffix(".pages"),
        server.data_directory / "manifest",
    )
    contents = {path: path.read_bytes() for path in unchanged_paths}
    interrupt_salvage(server, "salvage.after_volumes", "--keep-unverified-pages")
    for path, data in contents.items():
        path.write_bytes(data)

    assert "lost:" not in run_salvage(server, "--keep-unverified-pages").stdout
    assert read_write_ids(server.start().connect(), range(10)) == 10 * [1]
    assert read_write_ids(server.connect(), range(10), "second") == 10 * [2]


def test_interrupted_salvage_does_not_make_older_volume_files_current(server):
    contents = {path: path.read_bytes() for path in server.data_directory.glob("volumes/*")}
    write_pages(server.connect(), range(10), 2)
    server.execute_command("POOL.CHECKPOINT")
    server.failpoints.arm("volume.before_catalog_update", Action.SLEEP, sleep_duration_ms=60_000)
    server.execute_command("VOLUME.RESIZE", "main", "9MiB")
    server.kill_and_discard_pool()
    for path, data in contents.items():
        path.write_bytes(data)
    interrupt_salvage(server, "volume_store.before_replayed_entries", "--allow-damaged-pages")
    run_salvage(server, "--allow-damaged-pages", expected_exit_code=None)
    with pytest.raises(redis.ResponseError, match="CORRUPT"):
        server.start().execute_command("GET", "main:0")


def test_repeated_salvage_keeps_the_proof_of_a_lost_write(server):
    first_lsn = log_page(server, 1, 2)
    log_page(server, 0, 2)
    lsn = log_page(server, 0, 3)
    server.kill_and_discard_pool()
    for erased_lsn in first_lsn - 1, lsn, lsn + 2:  # The last one is the idle log's empty batch.
        erase_log_blocks(server.data_directory / "wal", erased_lsn)
    remove_acknowledgement_records(server)
    (path,) = server.data_directory.glob("volumes/*.checksums")
    store_page_record(path, 0, lsn, 0)  # As when a checkpoint writes that block for another page.
    interrupt_salvage(server, "salvage.after_volumes", "--allow-damaged-pages")
    run_salvage(server, "--allow-damaged-pages", expected_exit_code=None)
    assert "CORRUPT" in str(read_write_ids(server.start().connect(), [0])[0])


def test_salvage_is_repeated_on_a_file_system_without_hard_links(file_system, start_server):
    server = start_server(
        **SMALL_LOG_OPTIONS, data_dir=file_system.mount_directory / "data", failpoints=True
    )
    lsn, _ = (log_page(server, page_number, 1) for page_number in range(2))
    server.stop()
    erase_log_blocks(server.data_directory / "wal", lsn - 1)
    log_bytes = (server.data_directory / "wal").read_bytes()
    interrupt_salvage(server, "salvage.after_volumes")
    run_salvage(server)
    is_retained = (server.data_directory / "wal.epoch-1").read_bytes() == log_bytes
    assert is_retained
    assert read_write_ids(server.start().connect(), [1]) == [1]


def test_salvage_that_cannot_read_a_checksum_block_loses_nothing(file_system, start_server):
    server = start_server(**SMALL_LOG_OPTIONS, data_dir=file_system.mount_directory / "data")
    write_pages(server.connect(), [0, 600])
    server.execute_command("POOL.CHECKPOINT")
    write_pages(server.connect(), [1, 601], 2)
    server.stop()
    rule = file_system.add_rule("read", "*.checksums", "fail_at", 16 * 600, count=None)
    result = run_salvage(server, "--keep-unverified-pages", expected_exit_code=1)
    assert "Input/output error" in result.stderr
    rule.remove()  # As after a move to another disk.
    run_salvage(server, "--keep-unverified-pages")
    assert read_write_ids(server.start().connect(), [0, 600, 1, 601]) == [1, 1, 2, 2]


def test_damaged_image_is_reported_before_any_change(server):
    lsns = [log_page(server, page_number, 2) for page_number in range(3)]
    server.stop()
    erase_log_blocks(server.data_directory / "wal", lsns[0] - 1)
    erase_log_blocks(server.data_directory / "wal", lsns[1])
    report = run_salvage(server, "--dry-run", expected_exit_code=None).stdout
    assert "outdated page main:1\n" in report
    assert "damaged_page_count=1" in report
    assert "nothing was changed" in run_salvage(server, expected_exit_code=1).stderr
    run_salvage(server, "--keep-unverified-pages")
    assert read_write_ids(server.start().connect(), range(3)) == [1, 1, 2]


def test_salvage_refuses_a_member_which_then_copies_from_the_primary(start_group):
    group = start_group(**SMALL_LOG_OPTIONS)
    primary, member, _ = group.wait_until_in_sync()
    member.stop()
    (member.data_directory / "wal").unlink()
    assert "member of a group; empty it" in run_salvage(member, expected_exit_code=None).stderr
    assert not (member.data_directory / "wal").exists()
    shutil.rmtree(member.data_directory)
    member.options["init"] = False
    member.start()
    write_pages(primary.connect(), range(10))
    group.wait_until_in_sync()


@pytest.fixture
def fuse_log_server(file_system, start_server):
    return start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory / "log")


@pytest.mark.parametrize("block_index", [0, 1], ids=["header", "image"])
@pytest.mark.parametrize("has_host_witness", [False, True])
def test_restore_reports_an_unreadable_end_of_the_log(
    file_system, fuse_log_server, tmp_path, block_index, has_host_witness
):
    server = fuse_log_server
    log_page(server, 0, 1)
    server.run_cli("backup", tmp_path / "backup")
    lsn = log_page(server, 0, 2) - 1
    server.stop()
    shutil.rmtree(server.data_directory)
    erase_log_blocks(server.options["wal_dir"] / "wal", lsn + 3)  # The idle log's empty batch.
    if not has_host_witness:
        remove_acknowledgement_records(server)
    paths = "--data-dir", server.data_directory, "--wal-dir", server.options["wal_dir"]
    rule = file_system.add_rule(
        "read", "*/wal", "fail_at", get_log_offset(lsn + block_index), count=None
    )
    result = run_cli("restore", tmp_path / "backup", *paths, expected_exit_code=1)
    expected = f"from lsn={lsn} on, if there were any, because of read errors"
    if has_host_witness:  # It proves that the batch was acknowledged.
        expected = [f"from lsn={lsn} to lsn={lsn + 3}", "page main:0 is damaged"][block_index]
    assert expected in result.stderr
    rule.remove()
    run_cli("restore", tmp_path / "backup", *paths)
    assert read_write_ids(server.start().connect(), [0]) == [2]


def test_copy_of_the_log_is_refused_while_the_original_is_unreadable(
    file_system, fuse_log_server, tmp_path
):
    server = fuse_log_server
    log_page(server, 0, 1)
    shutil.copytree(server.options["wal_dir"], tmp_path / "copy")
    log_page(server, 0, 2)
    server.kill_and_discard_pool()
    server.options["wal_dir"] = tmp_path / "copy"
    rule = file_system.add_rule("read", "*/wal", "fail", errno.EIO, count=None)
    with pytest.raises(ServerExitedError, match="cannot tell whether"):
        server.start()
    rule.remove()
    result = run_salvage(server, "--wal-dir", tmp_path / "copy", expected_exit_code=1)
    assert "outdated copy" in result.stderr


def test_salvaged_pages_of_two_volumes_have_different_versions(server):
    server.execute_command("VOLUME.CREATE", "second", "1MiB")
    server.execute_command("POOL.CHECKPOINT")
    server.stop()
    for path in server.data_directory.glob("volumes/*.checksums"):
        path.unlink()
    run_salvage(server, "--keep-unverified-pages")
    _, version = server.start().execute_command("PAGE.GET", "main:0")
    assert server.execute_command("PAGE.GET", "second:0")[1] != version


@pytest.mark.parametrize("is_copied", [False, True], ids=["moved", "copied"])
def test_salvage_uses_the_log_below_its_own_directory(create_server, is_copied):
    original, other = create_server(**SMALL_LOG_OPTIONS), create_server(**SMALL_LOG_OPTIONS)
    original.options["wal_dir"] = original.data_directory / "log"
    log_page(original.start(), 0, 1)
    original.stop()
    os.truncate(original.data_directory / "log/wal", 32 << 20)  # Only the log identity is lost.
    (shutil.copytree if is_copied else os.rename)(original.data_directory, other.data_directory)
    for server in [other, original] if is_copied else [other]:
        run_salvage(server)
        assert read_write_ids(server.start().connect(), [0]) == [1]


@pytest.mark.parametrize("is_replayed", [False, True])
def test_salvage_keeps_a_truncation_of_pages_in_a_sorted_run(start_server, is_replayed):
    server = start_server(**SMALL_LOG_OPTIONS, **SPILLING_OPTIONS)
    write_pages(server.connect(), range(0, 1000, 10))
    wait_for_runs(server)
    server.options["checkpoint_start_percent"] = 30
    server.restart()
    for size in ("4MiB", "9MiB"):
        server.execute_command("VOLUME.RESIZE", "main", size)
    if is_replayed:
        server.restart(kill=True)
    catalog_path = server.data_directory / "catalog.0"
    wait_until(
        lambda: struct.unpack_from("<I", catalog_path.read_bytes(), 24) == (1152,), "the catalog"
    )
    assert server.get_status()["spare_used_bytes"] > 0
    server.stop()
    (server.data_directory / "wal").unlink()
    run_salvage(server)
    assert read_write_ids(server.start().connect(), [510, 520]) == [1, 0]


@pytest.mark.parametrize(("is_member", "truncation_count"), [(True, 1), (False, 7)])
def test_salvage_serves_no_run_image_that_a_lost_truncation_discarded(
    start_server, start_group, is_member, truncation_count
):
    options = SMALL_LOG_OPTIONS | SPILLING_OPTIONS
    server = (
        start_group(copies=1, min_copies=1, **options).members[0]
        if is_member
        else start_server(**options)
    )
    write_pages(server.connect(), range(0, 1000, 10))
    wait_for_runs(server)
    server.options["checkpoint_start_percent"] = 30
    server.restart()
    if is_member:
        Group([server]).wait_for_primary()
    for index in range(truncation_count):
        for page_count in 512 + 20 * index, 1100 + index:
            server.execute_command("VOLUME.RESIZE", "main", page_count * 8192)
    catalog_path = server.data_directory / "catalog.0"
    wait_until(
        lambda: struct.unpack_from("<I", catalog_path.read_bytes(), 24) == (page_count,),
        "the catalog",
    )
    server.stop()
    for name in "wal", "group", "terms":
        (server.data_directory / name).unlink(missing_ok=True)
    run_salvage(server, "--keep-unverified-pages")
    salvaged = start_server(**SMALL_LOG_OPTIONS, data_dir=server.data_directory)
    assert read_write_ids(salvaged.connect(), [510, 520]) == [1, 0]


def test_restore_applies_the_log_although_the_witness_is_of_an_earlier_restore(
    start_server, tmp_path
):
    server = start_server(
        **SMALL_LOG_OPTIONS, wal_dir=tmp_path / "log", witness_file=tmp_path / "witness"
    )
    server.run_cli("backup", tmp_path / "backup")
    log_page(server, 0, 1)
    server.stop()
    command = (
        "restore",
        tmp_path / "backup",
        "--data-dir",
        server.data_directory,
        "--witness-file",
        tmp_path / "witness",
    )
    shutil.rmtree(server.data_directory)
    run_cli(*command)
    shutil.rmtree(server.data_directory)
    # The instance of the first restore may have had later writes.
    error = run_cli(*command, "--wal-dir", tmp_path / "log", expected_exit_code=1).stderr
    assert "TiB" not in error
    run_cli(*command, "--wal-dir", tmp_path / "log", "--allow-stale-pages")
    assert read_write_ids(server.start().connect(), [0]) == [1]


@pytest.mark.parametrize("skips_lsns", [False, True])
def test_restore_applies_the_writes_around_a_forced_promotion(
    create_member, create_server, tmp_path, skips_lsns
):
    primary = create_member(**SMALL_LOG_OPTIONS, init=True, wal_dir=tmp_path / "log").start()
    standby = create_member(**SMALL_LOG_OPTIONS).start()
    assert Group([primary, standby]).wait_until_in_sync()[0] is primary
    primary.run_cli("backup", tmp_path / "backup")
    first_lsn = log_page(primary, 0, 1)
    standby.kill()
    if skips_lsns:
        primary.restart(kill=True)  # It no longer knows that it has every write.
    wait_until(lambda: primary.get_status()["replication"]["waiting_for"], "the end of the lease")
    primary.run_cli("promote", "--force")
    assert (log_page(primary, 1, 2) > first_lsn + LOG_BLOCK_COUNT) == skips_lsns
    primary.stop()
    shutil.rmtree(primary.data_directory)
    restored = create_server(**SMALL_LOG_OPTIONS)
    paths = "--data-dir", restored.data_directory, "--wal-dir", tmp_path / "log"
    run_cli("restore", tmp_path / "backup", *paths)
    assert read_write_ids(restored.start().connect(), [0, 1]) == [1, 2]
