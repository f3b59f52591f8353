"""restore --wal-dir can be repeated after any failure, and reports what the log lacks."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.binaries import run_cli
from harness.failpoints import Action
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_page, read_write_ids, write_pages
from harness.wait import wait_until

OPTIONS = {"volume": "main=8MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}


@pytest.fixture(autouse=True)
def remove_logs(tmp_path):
    yield
    shutil.rmtree(tmp_path)


def lose_data_directory(server):
    """Returns the options that restore into it."""
    server.stop()
    shutil.rmtree(server.data_directory)
    return "--data-dir", server.data_directory, "--wal-dir", server.options["wal_dir"]


@pytest.mark.parametrize("failure", ["witness", "kill"])
def test_restore_is_repeated_after_its_commit(start_server, tmp_path, failure):
    server = start_server(failpoints=failure == "kill", wal_dir=tmp_path / "log", **OPTIONS)
    for page_number, name in enumerate(["older", "backup"]):
        server.run_cli("backup", tmp_path / name)
        write_pages(server.connect(), [page_number])
    witness_path = tmp_path / "state/witness"
    options = (*lose_data_directory(server), "--witness-file", witness_path)
    arguments = ("restore", tmp_path / "backup", *options)
    if failure == "kill":
        server.failpoints.arm("creation.after_commit", Action.KILL)
        environment = os.environ | server.failpoints.environment
        killed = subprocess.run([server.binary, *arguments], env=environment)
        assert killed.returncode == -signal.SIGKILL
    else:
        assert "witness file" in run_cli(*arguments, expected_exit_code=1).stderr
    witness_path.parent.mkdir()
    result = run_cli("restore", tmp_path / "older", *options, expected_exit_code=1)
    assert "contains an instance" in result.stderr
    run_cli(*arguments)
    assert witness_path.exists()
    assert "contains an instance" in run_cli(*arguments, expected_exit_code=1).stderr
    server.options["witness_file"] = witness_path
    assert read_write_ids(server.start().connect(), [0, 1]) == [1, 1]


def test_pages_adopted_after_the_backup_are_damaged(start_server, tmp_path):
    server = start_server(wal_dir=tmp_path / "log", **OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    server.stop()
    (tmp_path / "input").write_bytes(b"".join(map(make_page, range(3))))
    run_cli("volume", "adopt", "heap", tmp_path / "input", "--data-dir", server.data_directory)
    write_pages(server.start().connect(), [1], 2, "heap")
    server.execute_command("VOLUME.RESIZE", "heap", "32KiB")
    server.execute_command("VOLUME.CREATE", "created", "8KiB")
    arguments = ("restore", tmp_path / "backup", *lose_data_directory(server))
    assert "volume adopt" in run_cli(*arguments, expected_exit_code=1).stderr
    assert "damaged_page_count=2" in run_cli(*arguments, "--allow-damaged-pages").stdout
    client = server.start().connect()
    replies = read_write_ids(client, range(4), "heap") + read_write_ids(client, [0], "created")
    assert [str(reply)[:7] for reply in replies] == ["CORRUPT", "2", "CORRUPT", "0", "0"]


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="an adoption logs no volume id")
def test_initial_volume_is_not_damaged_along_with_an_adopted_one(start_server, tmp_path):
    server = start_server(wal_dir=tmp_path / "log", **OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    server.stop()
    (tmp_path / "input").write_bytes(make_page(0))
    run_cli("volume", "adopt", "heap", tmp_path / "input", "--data-dir", server.data_directory)
    server.options["volume"] = "added=16KiB"
    write_pages(server.start().connect(), [1], 2, "added")
    server.execute_command("VOLUME.RESIZE", "added", "24KiB")
    run_cli("restore", tmp_path / "backup", *lose_data_directory(server), "--allow-damaged-pages")
    write_ids = read_write_ids(server.start().connect(), [0, 1], "added")
    with mark_bug_assertion():
        assert write_ids == [0, 2]


def test_refused_adoption_leaves_the_log_complete(start_server, tmp_path):
    server = start_server(wal_dir=tmp_path / "log", **OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    server.stop()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_file_system:
        path = Path(other_file_system, "input")
        path.write_bytes(make_page(0))
        arguments = ("heap", path, "--data-dir", server.data_directory)
        run_cli("volume", "adopt", *arguments, expected_exit_code=1)
    write_pages(server.start().connect(), [0])
    run_cli("restore", tmp_path / "backup", *lose_data_directory(server))
    assert read_write_ids(server.start().connect(), [0]) == [1]


def test_witness_file_of_an_existing_original_is_refused(start_server, tmp_path):
    server = start_server(witness_file=tmp_path / "witness", **OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    options = ("--data-dir", tmp_path / "trial", "--witness-file", tmp_path / "witness")
    result = run_cli("restore", tmp_path / "backup", *options, expected_exit_code=1)
    assert "pass another --witness-file" in result.stderr
    server.restart()


@pytest.mark.parametrize("is_checkpointed", [False, True])
def test_log_of_another_history_is_refused(
    start_server, tmp_path, tmp_path_factory, is_checkpointed
):
    directory = tmp_path_factory.mktemp("instance")
    paths = {"data_dir": directory / "data", "wal_dir": directory / "log"}
    server = start_server(**paths, **OPTIONS)
    server.stop()
    shutil.copytree(directory, tmp_path / "copy")

    def write_page(write_id):
        version = server.start().execute_command("PAGE.SET", "main:0", make_page(0, write_id))
        wait_until(lambda: server.get_status()["durable_lsn"] > version + 2, "the idle marker")

    write_page(1)
    if is_checkpointed:
        server.execute_command("POOL.CHECKPOINT")
    server.run_cli("backup", tmp_path / "backup")
    server.stop()
    shutil.rmtree(directory)
    (tmp_path / "copy").rename(directory)
    server.remove_host_witness()
    write_page(2)
    options = lose_data_directory(server)
    result = run_cli("restore", tmp_path / "backup", *options, expected_exit_code=1)
    assert "differ from those of the backup" in result.stderr
    shutil.rmtree(directory)


@pytest.mark.parametrize("is_moved_after_backup", [False, True])
@pytest.mark.parametrize("has_mount_point", [False, True])
def test_restore_refuses_an_unmounted_log_disk(
    start_server, tmp_path, is_moved_after_backup, has_mount_point
):
    server = start_server(wal_dir=None if is_moved_after_backup else tmp_path / "log", **OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    if is_moved_after_backup:
        server.options["wal_dir"] = tmp_path / "log"
        server.restart()
    write_pages(server.connect(), [0])
    arguments = ("restore", tmp_path / "backup", *lose_data_directory(server))
    (tmp_path / "log").rename(tmp_path / "unmounted")
    if has_mount_point:
        (tmp_path / "log").mkdir()
    assert "mount the log's disk" in run_cli(*arguments, expected_exit_code=1).stderr
    assert not (server.data_directory / "manifest").exists()

    (tmp_path / "unmounted").rename(tmp_path / "log")  # It fails if that directory has a file.
    run_cli(*arguments)
    assert read_write_ids(server.start().connect(), [0]) == [1]


@pytest.mark.parametrize("has_witness", [False, True])
@pytest.mark.parametrize("is_moved_after_backup", [False, True])
def test_only_a_witness_shows_that_the_log_was_lost_with_the_data_directory(
    start_server, tmp_path, is_moved_after_backup, has_witness
):
    server = start_server(**OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    server.options["wal_dir"] = tmp_path / "log"
    if is_moved_after_backup:
        server.restart()
        write_pages(server.connect(), [0])
    lose_data_directory(server)
    shutil.rmtree(tmp_path / "log", ignore_errors=True)
    # The host witness belongs to the path of the data directory.
    data_directory = server.data_directory if has_witness else tmp_path / "other"
    paths = "--data-dir", data_directory, "--wal-dir", tmp_path / "log"
    exit_code = 0 if has_witness and not is_moved_after_backup else 1
    run_cli("restore", tmp_path / "backup", *paths, expected_exit_code=exit_code)


def test_restore_reports_that_its_log_directory_has_no_log(start_server, tmp_path):
    server = start_server(wal_dir=tmp_path / "log", **OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    write_pages(server.connect(), [0])
    arguments = (
        "restore",
        tmp_path / "backup",
        *lose_data_directory(server),
        "--allow-stale-pages",
    )
    (tmp_path / "log").rename(tmp_path / "unmounted")
    (tmp_path / "log").mkdir()
    assert "not restored: any write from lsn=" in run_cli(*arguments).stdout
    assert read_write_ids(server.start().connect(), [0]) == [0]

    lose_data_directory(server)
    shutil.rmtree(tmp_path / "log")
    (tmp_path / "unmounted").rename(tmp_path / "log")
    assert "not restored" not in run_cli(*arguments).stdout
    assert read_write_ids(server.start().connect(), [0]) == [1]


@pytest.mark.parametrize("has_separate_log", [False, True])
def test_restore_creates_a_log_directory_if_the_original_log_is_elsewhere(
    start_server, create_server, tmp_path, has_separate_log
):
    server = start_server(wal_dir=tmp_path / "log" if has_separate_log else None, **OPTIONS)
    write_pages(server.connect(), [0])
    server.run_cli("backup", tmp_path / "backup")
    restored = create_server(**OPTIONS)
    paths = "--data-dir", restored.data_directory, "--wal-dir", tmp_path / "new_log"
    run_cli("restore", tmp_path / "backup", *paths)
    assert read_write_ids(restored.start().connect(), [0]) == [1]
    assert (tmp_path / "new_log/wal").exists()
