"""Restarts and offline commands while the newest versions of pages are only in sorted runs."""

import fcntl
import os
import struct
import subprocess

import pytest
import redis

from harness.binaries import run_cli
from harness.checksum import compute_crc32c
from harness.failpoints import Action
from harness.pages import (
    MIB,
    PAGE_SIZE_BYTES,
    make_page,
    read_write_ids,
    split_batches,
    write_pages,
)
from harness.processes import pause_processes
from harness.server import ServerExitedError
from harness.spills import SPILLING_OPTIONS, wait_for_empty_log, wait_for_runs
from harness.wait import wait_until

OPTIONS = SPILLING_OPTIONS | {"wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}
PAGE_COUNT = 384
# write_id 1 is in the volume file, 2 and 4 are in runs, 3 went in place over a part of the first
# run, and 5 is in the log.
WRITES = {1: range(320), 2: range(0, 384, 3), 3: range(128, 256), 4: range(0, 384, 5), 5: [6, 10]}


def list_expected_ids(lost_ids=()):
    kept_writes = {key: pages for key, pages in WRITES.items() if key not in lost_ids}
    return [
        max((key for key, pages in kept_writes.items() if page_number in pages), default=0)
        for page_number in range(PAGE_COUNT)
    ]


def read_all_ids(server):
    """A page that cannot be read has the id None."""
    replies = read_write_ids(server.connect(), range(PAGE_COUNT))
    return [None if isinstance(reply, redis.ResponseError) else reply for reply in replies]


def create_runs(server):
    for write_id, page_numbers in WRITES.items():
        if write_id == 5:
            server.options["checkpoint_start_percent"] = 90
            server.restart()
        write_pages(server.connect(), page_numbers, write_id)
        if write_id < 5:
            wait_for_empty_log(server)
    wait_until(lambda: server.get_status()["spare_used_bytes"] == 2 * MIB, "two segments in use")
    server.kill()
    return server


@pytest.fixture
def server(start_server):
    """It was killed after WRITES."""
    return create_runs(start_server(**OPTIONS, volume="main=3MiB"))


def run_offline(server, *arguments, **options):
    return run_cli(*arguments, "--data-dir", server.data_directory, **options)


@pytest.mark.parametrize(
    "options",
    [
        {"checkpoint_mode": "in-place"},
        {"checkpoint_mode": "auto"},
        {"spare_size": 0},
        {"spare_size": "4MiB"},
        {"spare_size": None},
        {"wal_size": "34MiB"},
    ],
    ids=str,
)
def test_restart_with_other_options_keeps_the_runs(server, options):
    server.options |= options | {"checkpoint_start_percent": 0}
    expected_ids = list_expected_ids()
    assert read_all_ids(server.start()) == expected_ids
    for write_id in range(6, 18):
        write_pages(server.connect(), [write_id], write_id)
        expected_ids[write_id] = write_id
        wait_for_empty_log(server)
    server.restart(kill=True)
    assert read_all_ids(server) == expected_ids
    server.execute_command("POOL.CHECKPOINT")
    [path] = server.data_directory.glob("volumes/*.pages")
    assert path.read_bytes() == b"".join(map(make_page, range(PAGE_COUNT), expected_ids))


def test_status_counts_the_runs_before_the_checkpointer_has_their_file(server):
    with (server.data_directory / "spare").open("r+b") as spare_file:
        fcntl.lockf(spare_file, fcntl.LOCK_EX)  # As a write of the previous checkpointer does.
        assert server.start().get_status()["spare_used_bytes"] == 2 * MIB


def test_verify_and_export_read_the_runs(server, tmp_path):
    run_offline(server, "verify")
    run_offline(server, "volume", "export", "main", tmp_path / "output")
    expected_bytes = b"".join(map(make_page, range(PAGE_COUNT), list_expected_ids()))
    assert (tmp_path / "output").read_bytes() == expected_bytes
    path = server.data_directory / "spare"
    path.write_bytes(path.read_bytes().replace(make_page(3, 2), make_page(3, 1)))
    assert "main:3\n" in run_offline(server, "verify", expected_exit_code=1).stdout


def test_adopted_volume_does_not_inherit_the_runs_of_a_deleted_one(server, tmp_path):
    server.options["volume"] = None
    [old_volume] = server.start().execute_json_command("VOLUME.LIST")
    server.execute_command("VOLUME.DELETE", "main")
    wait_until(lambda: server.get_status()["spare_used_bytes"], "runs")
    server.stop()
    assert make_page(3, 2) in (server.data_directory / "spare").read_bytes()
    (tmp_path / "input").write_bytes(b"".join(make_page(page, 9) for page in range(PAGE_COUNT)))
    run_offline(server, "volume", "adopt", "main", tmp_path / "input")
    [volume] = server.start().execute_json_command("VOLUME.LIST")
    assert volume["id"] % 2**17 == old_volume["id"] % 2**17
    assert read_all_ids(server) == [9] * PAGE_COUNT
    server.execute_command("POOL.CHECKPOINT")
    server.restart(kill=True)
    assert read_all_ids(server) == [9] * PAGE_COUNT


@pytest.mark.parametrize("is_running", [False, True])
def test_backup_includes_the_runs(server, create_server, tmp_path, is_running):
    if is_running:
        server.start()
    run_offline(server, "backup", tmp_path / "backup")
    restored = create_server(**OPTIONS)
    run_offline(restored, "restore", tmp_path / "backup")
    assert read_all_ids(restored.start()) == list_expected_ids()


def make_self_checking_page(page_number, write_id):
    """All pages that include their own CRC32C in this way have the same CRC32C."""
    header = struct.pack("<QQ", page_number, write_id)
    return (header + struct.pack("<I", compute_crc32c(header))).ljust(PAGE_SIZE_BYTES, b"\0")


def test_backup_takes_no_image_from_a_reused_segment(start_server, tmp_path):
    server = start_server(**OPTIONS, volume="main=24MiB")
    expected_pages = {}

    def write_and_checkpoint(page_numbers, write_id):
        for batch in split_batches(page_numbers):
            pages = {f"main:{page}": make_self_checking_page(page, write_id) for page in batch}
            server.connect().mset(pages)
            expected_pages.update(pages)
        return wait_for_empty_log(server)

    write_and_checkpoint(range(3072), 1)
    assert write_and_checkpoint(range(2048, 2304, 2), 2)["spare_used_bytes"] == MIB
    arguments = "backup", tmp_path / "backup", "--server", server.address, "--max-rate", "12MiB"
    with subprocess.Popen([server.binary, *arguments]) as backup:
        wait_until(lambda: list(tmp_path.glob("backup/volumes/*.pages")), "the first chunk")
        with pause_processes([backup.pid]):
            server.execute_command("POOL.CHECKPOINT")
            assert write_and_checkpoint(range(0, 256, 2), 3)["spare_used_bytes"] == MIB
    assert backup.returncode == 0
    run_cli("volume", "export", "main", tmp_path / "output", "--data-dir", tmp_path / "backup")
    contents = (tmp_path / "output").read_bytes()
    assert [
        page_number
        for page_number, page in enumerate(expected_pages.values())
        if not contents.startswith(page, page_number * PAGE_SIZE_BYTES)
    ] == []


def check_start_is_refused(server, name):
    with pytest.raises(ServerExitedError, match=f"/{name}' lacks the checkpoint.*salvage"):
        server.start()


@pytest.mark.parametrize("name", ["spare", "spare_index"])
def test_start_is_refused_until_a_missing_file_is_back(server, tmp_path, name):
    (server.data_directory / name).rename(tmp_path / name)
    check_start_is_refused(server, name)
    for command in (["verify"], ["backup", tmp_path / "backup"]):
        assert "lacks the checkpoint" in run_offline(server, *command, expected_exit_code=1).stderr
    (tmp_path / name).rename(server.data_directory / name)
    assert read_all_ids(server.start()) == list_expected_ids()


@pytest.mark.parametrize("flag", ["--allow-damaged-pages", "--keep-unverified-pages"])
@pytest.mark.parametrize(("loss", "lost_ids"), [("removed", [2, 4]), ("truncated", [4])])
def test_salvage_names_the_pages_of_lost_images(server, loss, lost_ids, flag):
    path = server.data_directory / "spare"
    path.unlink() if loss == "removed" else os.truncate(path, MIB)
    check_start_is_refused(server, "spare")
    expected_ids = list_expected_ids()
    lost_pages = [page for page, write_id in enumerate(expected_ids) if write_id in lost_ids]
    lines = run_offline(server, "salvage", expected_exit_code=1).stdout.splitlines()
    assert [line for line in lines if " page main:" in line] == [
        f"unverified page main:{page_number}" for page_number in lost_pages
    ]
    run_offline(server, "salvage", flag)
    stored_ids = list_expected_ids(lost_ids=[2, 4])
    for page in lost_pages:
        expected_ids[page] = None if flag == "--allow-damaged-pages" else stored_ids[page]
    assert read_all_ids(server.start()) == expected_ids


@pytest.mark.parametrize(("loss", "lost_ids"), [("removed", [2, 4]), ("oldest_index", [2])])
def test_killed_salvage_keeps_the_runs_after_a_lost_index(start_server, loss, lost_ids):
    server = create_runs(start_server(**OPTIONS, volume="main=3MiB", failpoints=True))
    path = server.data_directory / "spare_index"
    path.unlink() if loss == "removed" else path.write_bytes(bytes(8192) + path.read_bytes()[8192:])
    check_start_is_refused(server, "spare_index")
    arguments = "salvage", "--keep-unverified-pages", "--data-dir", server.data_directory
    rule = server.failpoints.arm("salvage.after_volumes", Action.KILL)
    subprocess.run([server.binary, *arguments], env=os.environ | server.failpoints.environment)
    assert rule.fire_count == 1
    assert "lost: the acknowledged writes below lsn=" in run_cli(*arguments).stdout
    assert read_all_ids(server.start()) == list_expected_ids(lost_ids)


@pytest.mark.parametrize("name", ["spare", "spare_index"])
@pytest.mark.parametrize("change", ["halved", "overwritten"])
def test_truncation_of_a_file_that_grew_stops_writes(start_server, name, change):
    # After --stall-timeout, the supervisor would replace the stopped file_monitor.
    server = start_server(**OPTIONS, volume="main=3MiB", stall_timeout="60s")
    path = server.data_directory / name
    if change == "halved":
        write_pages(server.connect(), [0])
        wait_for_runs(server)
        # The second report comes from a check that began after the growth.
        server.socket_path.chmod(0)
        wait_until(lambda: server.get_status()["file_error"], "a check")
        server.socket_path.chmod(0o700)
        wait_until(lambda: not server.get_status()["file_error"], "another check")
        os.truncate(path, path.stat().st_size // 2)
    else:
        with pause_processes(server.get_pids("file_monitor")):
            write_pages(server.connect(), [0])
            wait_for_runs(server)
            path.write_bytes(path.read_bytes())
    message = wait_until(lambda: server.get_status()["file_error"], "file_error", timeout_s=2)
    assert f"/{name}' was truncated" in message
    with pytest.raises(redis.ResponseError, match="IOERR"):
        write_pages(server.connect(), [0])
