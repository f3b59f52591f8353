"""salvage after the loss of the log, and restore from a log that outlasts the data directory."""

import contextlib
import os
import re
import shutil
import signal
import sqlite3
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness.binaries import run_cli
from harness.failpoints import Action
from harness.log_file import remove_acknowledgement_records
from harness.pages import MIB, PAGE_SIZE_BYTES, make_page, read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.wait import wait_until
from library.sqlite_client import (
    create_rows,
    get_revisions,
    get_volume_sizes,
    kill_child,
    open_database,
    run_script_and_pause,
    start_child,
)

LOG_BLOCK_COUNT = 33 * MIB // 4096
OPTIONS = {"volume": "main=8MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}


@pytest.fixture
def log_path(tmp_path):
    yield tmp_path / "log/wal"
    shutil.rmtree(tmp_path)


@pytest.fixture
def server(start_server, log_path):
    return start_server(**OPTIONS, wal_dir=log_path.parent)


def set_page(server, page_number, write_id):
    """Returns the version. The header of its batch is in the preceding log block."""
    page = make_page(page_number, write_id)
    return server.execute_command("PAGE.SET", f"main:{page_number}", page)


def overwrite_bytes(path, offset_bytes, data):
    with path.open("r+b") as file:
        file.seek(offset_bytes)
        file.write(data)


def erase_log_block(log_path, lsn):
    overwrite_bytes(log_path, lsn % LOG_BLOCK_COUNT * 4096, bytes(4096))


def read_tail_lsn(server):
    return struct.unpack_from("<Q", (server.data_directory / "manifest").read_bytes(), 8224)[0]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def run_salvage(server, *arguments, **options):
    return run_cli("salvage", "--data-dir", server.data_directory, *arguments, **options)


def lose_data_directory(server):
    server.kill()
    shutil.rmtree(server.data_directory)


@pytest.fixture
def run_restore(server, log_path, tmp_path):
    """Backs up the pages 0 to 9 with write_id 1, and returns a function that restores them."""
    write_pages(server.connect(), range(10))
    server.run_cli("backup", tmp_path / "backup")

    def restore(*arguments, data_directory=server.data_directory, **options):
        paths = ("--data-dir", data_directory, "--wal-dir", log_path.parent)
        return run_cli("restore", tmp_path / "backup", *paths, *arguments, **options)

    return restore


def test_restore_rolls_forward_across_checkpoints_restarts_and_the_end_of_the_ring(
    server, run_restore, log_path, tmp_path
):
    for _ in range(3):
        write_pages(server.connect(), range(1000))
    shutil.rmtree(tmp_path / "backup")
    server.run_cli("backup", tmp_path / "backup")
    for write_id, is_killed in [(2, False), (3, True)]:
        write_pages(server.connect(), range(write_id, 1000), write_id)
        if not is_killed:
            server.run_cli("checkpoint")
        server.restart(kill=is_killed)
    version = set_page(server, 4, 4)
    assert version > LOG_BLOCK_COUNT
    torn_version = set_page(server, 5, 5)
    lose_data_directory(server)
    for lsn in (torn_version + 1, torn_version + 2):  # An empty batch may confirm that write.
        erase_log_block(log_path, lsn)
    remove_acknowledgement_records(server)  # A torn write is never acknowledged.
    old_log = log_path.read_bytes()

    assert "missing" not in run_restore().stdout
    assert [path.read_bytes() == old_log for path in log_path.parent.glob("wal.*")] == [True]
    assert read_write_ids(server.start().connect(), range(1001)) == [1, 1, 2, 3, 4] + [3] * 995 + [
        0
    ]
    command = ("PAGE.SET", "main:4", make_page(4), "IFVERSION", version)
    assert server.execute_command(*command) > torn_version


def test_restore_has_every_acknowledged_write_after_kills_under_load(server, run_restore):
    acknowledged_ids = [1] * 8

    def write_until_killed(index):
        client = server.connect()
        with contextlib.suppress(redis.ConnectionError):
            for write_id in range(2, 180):  # All of these fit in the log.
                write_pages(client, [index, 100 + index], write_id)
                acknowledged_ids[index] = write_id

    with ThreadPoolExecutor(len(acknowledged_ids)) as executor:
        writers = executor.map(write_until_killed, range(len(acknowledged_ids)))
        wait_until(lambda: min(acknowledged_ids) > 10)
        os.kill(*server.get_pids("wal_writer"), signal.SIGKILL)
        wait_until(lambda: min(acknowledged_ids) > 50)
        lose_data_directory(server)
        list(writers)
    run_restore()
    client = server.start().connect()
    for index, write_id in enumerate(acknowledged_ids):
        assert read_write_ids(client, [index, 100 + index]) in ([write_id] * 2, [write_id + 1] * 2)


def test_restore_reports_the_writes_that_the_log_has_overwritten(
    server, run_restore, log_path, tmp_path
):
    first_lsn = int(run_cli("verify", "--data-dir", tmp_path / "backup").stdout.split("=")[-1])
    set_page(server, 0, 2)
    for write_id in range(2, 8):
        write_pages(server.connect(), range(2, 1000), write_id)
    end_lsn = server.get_status()["durable_lsn"]
    lose_data_directory(server)
    old_files = read_files(log_path.parent)
    error = run_restore(expected_exit_code=1).stderr
    missing_range = re.search(rf"from lsn={first_lsn} to lsn=(\d+)", error)
    assert 0 <= int(missing_range[1]) - (end_lsn - LOG_BLOCK_COUNT) < 260
    assert read_files(log_path.parent) == old_files

    assert missing_range[0] in run_restore("--allow-stale-pages").stdout
    assert read_write_ids(server.start().connect(), range(1000)) == [1, 1] + [7] * 998


def test_restore_reports_a_lost_batch_and_a_damaged_image(server, run_restore, log_path):
    versions = [set_page(server, page_number, 2) for page_number in range(4)]
    lose_data_directory(server)
    erase_log_block(log_path, versions[1] - 1)
    erase_log_block(log_path, versions[2])
    missing_range = f"from lsn={versions[1] - 1} to lsn={versions[1] + 2} "
    assert missing_range in run_restore(expected_exit_code=1).stderr
    assert "main:2 is damaged" in run_restore("--allow-stale-pages", expected_exit_code=1).stderr
    run_restore("--allow-stale-pages", "--allow-damaged-pages")
    assert read_write_ids(server.start().connect(), [0, 1, 3]) == [2, 1, 2]
    with pytest.raises(redis.ResponseError):
        server.execute_command("GET", "main:2")


def test_restore_does_not_take_a_replaced_log_for_an_unused_one(server, run_restore):
    set_page(server, 0, 2)
    server.options["wal_size"] = "34MiB"
    server.restart()
    lose_data_directory(server)
    assert "if there were any" in run_restore(expected_exit_code=1).stderr


def test_restore_applies_the_volume_operations_after_the_backup(server, run_restore, tmp_path):
    client = server.connect()
    for name in ("deleted", "sqlite.shop", "sqlite.shop-journal"):
        client.execute_command("VOLUME.CREATE", name, "64KiB")
    shutil.rmtree(tmp_path / "backup")
    server.run_cli("backup", tmp_path / "backup")
    write_pages(client, [1], 2, "deleted")
    client.execute_command("VOLUME.DELETE", "deleted")
    client.execute_command("VOLUME.CREATE", "added", "64KiB")
    write_pages(client, [20], 2)
    client.execute_command("VOLUME.RESIZE", "main", 8 * PAGE_SIZE_BYTES)
    client.execute_command("VOLUME.RESIZE", "main", "32MiB")
    for volume, page_number in [("added", 3), ("main", 3000), ("sqlite.shop", 1)]:
        write_pages(client, [page_number], 2, volume)
    client.execute_command("VOLUME.DELETE", "sqlite.shop-journal")
    client.execute_command("VOLUME.RENAME", "added", "renamed")
    volumes = server.execute_json_command("VOLUME.LIST")
    lose_data_directory(server)

    assert "volume '" not in run_restore().stdout
    client = server.start().connect()
    assert server.execute_json_command("VOLUME.LIST") == volumes
    assert read_write_ids(client, range(4), "renamed") == [0, 0, 0, 2]
    assert read_write_ids(client, [7, 8, 9, 20, 2999, 3000]) == [1, 0, 0, 0, 0, 2]


def test_restore_leaves_the_log_of_an_existing_instance_alone(server, run_restore, tmp_path):
    set_page(server, 0, 2)
    options = {"data_directory": tmp_path / "copy", "expected_exit_code": 1}
    assert "cannot roll forward" in run_restore(**options).stderr
    server.kill()
    assert "cannot roll forward" in run_restore(**options).stderr
    assert read_write_ids(server.start().connect(), [0]) == [2]


@pytest.mark.parametrize("loss", ["removed", "truncated", "other_directory"])
def test_salvage_opens_the_volumes_and_repeats_no_version(server, log_path, tmp_path, loss):
    server.options["witness_file"] = tmp_path / "witness"
    server.restart()
    write_pages(server.connect(), range(10))
    server.run_cli("checkpoint")
    assert "is locked" in run_salvage(server, expected_exit_code=3).stderr
    lost_version = set_page(server, 3, 2)
    server.kill()
    assert "needs no salvage" in run_salvage(server, expected_exit_code=1).stderr
    if loss == "truncated":
        os.truncate(log_path, 4096)
    else:
        shutil.rmtree(log_path.parent)
    with pytest.raises(ServerExitedError, match="pagepool salvage"):
        server.start()

    tail_lsn = read_tail_lsn(server)
    assert tail_lsn < lost_version
    arguments = ["--witness-file", tmp_path / "witness"]
    if loss == "other_directory":
        server.options["wal_dir"] = tmp_path / "new_log"
        arguments += ["--wal-dir", tmp_path / "new_log"]
    old_files = read_files(server.data_directory)
    assert f"from lsn={tail_lsn} " in run_salvage(server, *arguments, "--dry-run").stdout
    assert read_files(server.data_directory) == old_files
    assert f"from lsn={tail_lsn} " in run_salvage(server, *arguments).stdout
    assert read_write_ids(server.start().connect(), range(11)) == [1] * 10 + [0]
    assert set_page(server, 3, 3) > lost_version
    server.restart(kill=True)
    assert read_write_ids(server.connect(), [2, 3]) == [1, 3]


@pytest.mark.parametrize("flag", ["--allow-damaged-pages", "--keep-unverified-pages"])
def test_salvage_names_the_pages_of_an_interrupted_checkpoint(server, log_path, flag):
    write_pages(server.connect(), range(4))
    server.run_cli("checkpoint")
    manifest_path = server.data_directory / "manifest"
    old_manifest = manifest_path.read_bytes()
    lost_versions = [set_page(server, page_number, 2) for page_number in (0, 1)]
    server.run_cli("checkpoint")
    server.kill()
    # The checkpoint stored the image and the record of page 0, the record of 1 and the image of 2.
    manifest_path.write_bytes(old_manifest)
    [pages_path] = server.data_directory.glob("volumes/*.pages")
    overwrite_bytes(pages_path, PAGE_SIZE_BYTES, make_page(1, 1) + make_page(2, 2))
    log_path.unlink()

    old_files = read_files(server.data_directory)
    lines = run_salvage(server, expected_exit_code=1).stdout.splitlines()
    assert lines[:2] == ["outdated page main:1", "unverified page main:2"]
    assert f"from lsn={read_tail_lsn(server)} to lsn={lost_versions[1] + 2} " in lines[2]
    assert read_files(server.data_directory) == old_files
    run_salvage(server, flag)
    write_ids = read_write_ids(server.start().connect(), range(4))
    assert write_ids[::3] == [2, 1]
    if flag == "--allow-damaged-pages":
        assert [type(reply) for reply in write_ids[1:3]] == [redis.ResponseError] * 2
    else:
        assert write_ids[1:3] == [1, 2]
        with pytest.raises(redis.ResponseError, match="CONFLICT"):
            server.execute_command(
                "PAGE.SET", "main:1", make_page(1), "IFVERSION", lost_versions[1]
            )


@pytest.mark.parametrize(
    "failpoint",
    ["salvage.after_volumes", "log_replacement.before_commit", "log_replacement.after_commit"],
)
def test_killed_salvage_keeps_the_batches_around_a_lost_header(start_server, log_path, failpoint):
    server = start_server(**OPTIONS, wal_dir=log_path.parent, failpoints=True)
    versions = [set_page(server, page_number, 1) for page_number in range(3)]
    server.kill()
    erase_log_block(log_path, versions[1] - 1)
    with pytest.raises(ServerExitedError, match="pagepool salvage"):
        server.start()
    missing_range = f"from lsn={versions[1] - 1} to lsn={versions[1] + 2} "
    server.failpoints.arm(failpoint, Action.KILL)
    command = [server.binary, "salvage", "--data-dir", server.data_directory]
    environment = os.environ | server.failpoints.environment
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == -signal.SIGKILL
    assert missing_range in result.stdout
    result = run_salvage(server, expected_exit_code=None)
    assert result.returncode == 0 or "needs no salvage" in result.stderr
    assert read_write_ids(server.start().connect(), range(3)) == [1, 0, 1]
    assert set_page(server, 1, 2) > versions[2]


def test_connections_from_before_a_salvage_do_not_continue(server, log_path):
    script = "PRAGMA journal_mode = wal; CREATE TABLE items (value)"
    lock_holder = start_child(run_script_and_pause, server, script)
    wait_until(lambda: "test-wal" in get_volume_sizes(server))
    with open_database(server, "idle") as connection:
        create_rows(connection, 3)
        server.run_cli("checkpoint")
        connection.execute("UPDATE items SET revision = 1")
        server.kill()
        log_path.unlink()
        assert "'sqlite.test' is locked" in run_salvage(server, expected_exit_code=3).stderr
        kill_child(lock_holder)
        run_salvage(server)
        server.start()
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            get_revisions(connection)
    with open_database(server, "idle") as connection:
        assert get_revisions(connection) == {0: 3}
