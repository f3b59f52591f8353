"""volume adopt removes a file only if the instance keeps its contents; export replaces none."""

import contextlib
import fcntl
import os
import signal
import sqlite3
import subprocess

import pytest

from harness.binaries import run_cli
from harness.failpoints import Action
from harness.pages import PAGE_SIZE_BYTES, make_page, write_pages
from harness.wait import wait_until
from library.sqlite_client import open_database

OPTIONS = {"volume": "main=1MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}


@pytest.fixture
def input_path(tmp_path):
    path = tmp_path / "input"
    path.write_bytes(make_page(0))
    return path


def run_adopt(server, name, path, *arguments, **options):
    directory = ("--data-dir", server.data_directory)
    return run_cli("volume", "adopt", name, path, *directory, *arguments, **options)


@pytest.mark.parametrize("change", ["logged pages", "wal volume"])
def test_database_is_kept_if_its_volume_has_changed(start_server, tmp_path, change):
    server = start_server(**OPTIONS)
    server.stop()
    path = tmp_path / "database"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("CREATE TABLE orders(id); INSERT INTO orders VALUES (1)")
    contents = path.read_bytes()
    run_adopt(server, "sqlite.test", path)
    server.start()
    if change == "logged pages":
        with open_database(server) as database:
            database.executescript("DELETE FROM orders")
    else:
        server.execute_command("VOLUME.CREATE", "sqlite.test-wal", "1MiB")
    server.stop()
    path.write_bytes(contents)
    assert "already exists" in run_adopt(server, "sqlite.test", path, expected_exit_code=1).stderr
    assert path.read_bytes() == contents


def test_member_of_a_group_adopts_nothing(start_group, input_path):
    group = start_group(copies=2, **OPTIONS)
    for member in group.members:
        member.stop()
    result = run_adopt(group.members[0], "heap", input_path, expected_exit_code=1)
    assert "belongs to a group" in result.stderr
    assert input_path.read_bytes() == make_page(0)
    for member in group.members:
        member.start()
    group.wait_until_in_sync()
    assert "changed outside its group" not in group.members[0].read_log()


def kill_adoption(start_server, input_path, failpoint="catalog.after_copy_write"):
    """Returns the stopped server. By default only catalog.0 has the volume `heap`."""
    server = start_server(failpoints=True, **OPTIONS)
    server.stop()
    server.failpoints.arm(failpoint, Action.KILL)
    command = [server.binary, "volume", "adopt", "heap", input_path]
    environment = os.environ | server.failpoints.environment
    killed = subprocess.run([*command, "--data-dir", server.data_directory], env=environment)
    assert killed.returncode == -signal.SIGKILL
    return server


def test_repeated_adoption_completes_the_catalog(start_server, input_path):
    server = kill_adoption(start_server, input_path)
    run_adopt(server, "heap", input_path)
    with (server.data_directory / "catalog.0").open("r+b") as file:
        file.write(bytes(4096))
    assert server.start().execute_command("GET", "heap:0") == make_page(0)


@pytest.mark.parametrize("mode", ["r+b", "ab"], ids=["overwritten", "appended"])
def test_repeated_adoption_keeps_a_changed_file(start_server, input_path, mode):
    server = kill_adoption(start_server, input_path)
    with input_path.open(mode) as file:
        assert "locks it" in run_adopt(server, "heap", input_path, expected_exit_code=1).stderr
        file.write(make_page(1))
    contents = input_path.read_bytes()
    assert "has changed" in run_adopt(server, "heap", input_path, expected_exit_code=1).stderr
    server.start().execute_command("VOLUME.DELETE", "heap")
    server.execute_command("POOL.CHECKPOINT")
    server.stop()
    run_adopt(server, "heap", input_path)
    page_count = len(contents) // PAGE_SIZE_BYTES
    assert b"".join(server.start().execute_command("PAGE.SCAN", "heap", 0, page_count)) == contents


def test_deletion_of_a_partly_adopted_volume_keeps_the_file(start_server, input_path):
    server = kill_adoption(start_server, input_path).start()
    with input_path.open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        server.execute_command("VOLUME.DELETE", "heap")
        server.execute_command("POOL.CHECKPOINT")
        wait_until(lambda: input_path.stat().st_nlink == 1, "the removal of the volume's file")
    assert input_path.read_bytes() == make_page(0)


def test_replay_does_not_shorten_the_file_of_a_partly_adopted_volume(start_server, input_path):
    server = kill_adoption(start_server, input_path)
    with input_path.open("ab") as file:
        file.write(make_page(1))
    server.start().execute_command("VOLUME.RENAME", "heap", "partial")
    server.restart(kill=True)
    assert input_path.read_bytes() == make_page(0) + make_page(1)
    server.execute_command("VOLUME.RESIZE", "partial", 2 * PAGE_SIZE_BYTES)
    assert server.execute_command("GET", "partial:1") == bytes(PAGE_SIZE_BYTES)


def test_truncation_shortens_a_volume_file_with_another_link(start_server, tmp_path):
    server = start_server(**OPTIONS)
    server.stop()
    link_path = tmp_path / "link"
    link_path.hardlink_to(*server.data_directory.glob("volumes/*.pages"))
    server.start().execute_command("VOLUME.RESIZE", "main", PAGE_SIZE_BYTES)
    wait_until(lambda: link_path.stat().st_size == PAGE_SIZE_BYTES, "the truncation", timeout_s=10)


def test_killed_adoption_is_repeated_without_a_start(start_server, input_path):
    server = kill_adoption(start_server, input_path, "volume_store.after_file_creation")
    other_path = input_path.with_name("other")
    other_path.hardlink_to(input_path)
    assert "hard links" in run_adopt(server, "heap", input_path, expected_exit_code=1).stderr
    other_path.unlink()
    run_adopt(server, "heap", input_path)
    assert server.start().execute_command("GET", "heap:0") == make_page(0)


def test_relative_log_directory_is_not_stored(start_server, input_path, tmp_path):
    server = start_server(wal_dir=tmp_path / "log", **OPTIONS)
    server.stop()
    run_adopt(server, "heap", input_path, "--wal-dir", "log", cwd=tmp_path)
    run_cli("verify", "--data-dir", server.data_directory, cwd="/")


@pytest.mark.parametrize("mode", [fcntl.LOCK_SH, fcntl.LOCK_EX], ids=["shared", "exclusive"])
def test_file_with_an_flock_is_refused(start_server, input_path, mode):
    server = start_server(**OPTIONS)
    server.stop()
    with input_path.open("rb") as file:
        fcntl.flock(file, mode)
        assert "locks it" in run_adopt(server, "heap", input_path, expected_exit_code=1).stderr
    run_adopt(server, "heap", input_path)


@pytest.mark.parametrize("event", ["file creation", "signal", "kill"])
def test_failed_export_leaves_only_the_files_of_others(start_server, file_system, tmp_path, event):
    server = start_server(data_dir=file_system.mount_directory / "data", **OPTIONS)
    write_pages(server.connect(), range(8))
    server.execute_command("POOL.CHECKPOINT")
    server.stop()
    path = tmp_path / "output"
    rule = file_system.add_rule("read", "*.pages", "delay", 60_000)
    command = [server.binary, "volume", "export", "main", path, "--data-dir", server.data_directory]
    with subprocess.Popen(command) as export:
        rule.wait_until_fired()
        if event == "signal":
            export.terminate()
        elif event == "kill":
            export.kill()
        else:
            path.write_bytes(b"other")
        rule.remove()
    assert export.returncode == (-9 if event == "kill" else 1)
    expected = [] if event in ("signal", "kill") else [b"other"]
    assert [entry.read_bytes() for entry in tmp_path.iterdir()] == expected


def test_killed_export_of_a_database_leaves_no_wal(start_server, tmp_path):
    server = start_server(failpoints=True, **OPTIONS)
    with open_database(server) as database:
        database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE orders(id)")
        server.run_cli("backup", tmp_path / "backup")
    server.failpoints.arm("export.before_file_write", Action.KILL, skip_count=1)
    command = [server.binary, "volume", "export", "sqlite.test", tmp_path / "output"]
    environment = os.environ | server.failpoints.environment
    killed = subprocess.run([*command, "--data-dir", tmp_path / "backup"], env=environment)
    assert killed.returncode == -signal.SIGKILL
    assert list(tmp_path.glob("output*")) == []
