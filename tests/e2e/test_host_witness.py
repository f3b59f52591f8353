"""Without any option, the host refuses files that lack a write which it has acknowledged."""

import os
import re
import shutil
import signal
import struct

import pytest
import redis

from harness.binaries import run_cli
from harness.log_file import SMALL_LOG_OPTIONS, log_page
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import read_write_ids, write_pages
from harness.processes import find_file_monitor_pid
from harness.server import ServerExitedError
from harness.wait import wait_until

REFUSAL = "this host has served"


@pytest.fixture
def server(start_server, tmp_path):
    server = start_server(**SMALL_LOG_OPTIONS)
    log_page(server, 0, 1)
    yield server
    shutil.rmtree(tmp_path)


def copy_files(source, target, names=None):
    """Copies the files with `names`, or all."""
    target.mkdir(exist_ok=True)
    if names is None:
        ignored = shutil.ignore_patterns("*.sock", "hot_pages*", "segment")
        shutil.copytree(source, target, ignore=ignored, dirs_exist_ok=True)
    for name in names or []:
        shutil.copyfile(source / name, target / name)


def write_crash_and_roll_back(server, snapshot_directory, names=None):
    copy_files(server.data_directory, snapshot_directory, names)
    write_pages(server.connect(), [0], 2)
    server.kill_and_discard_pool()
    run_cli("verify", "--data-dir", server.data_directory)  # Waits for the killed processes.
    copy_files(snapshot_directory, server.data_directory, names)


@pytest.mark.parametrize("names", [["wal"], None], ids=["log", "directory"])
def test_rollback_after_a_crash_is_refused_until_it_is_accepted(server, tmp_path, names):
    write_crash_and_roll_back(server, tmp_path / "snapshot", names)
    with pytest.raises(ServerExitedError, match=REFUSAL):
        server.start()
    for command in ["verify"], ["backup", tmp_path / "backup"]:
        message = run_cli(
            *command, "--data-dir", server.data_directory, expected_exit_code=1
        ).stderr
        assert re.search(f"{REFUSAL}|was durable up to", message)
    report = run_cli("salvage", "--dry-run", "--data-dir", server.data_directory).stdout
    assert "lost: the acknowledged writes" in report
    for path in re.search("pages, remove '(.*)'", server.read_log())[1].split("' and '"):
        os.unlink(path)
    assert read_write_ids(server.start().connect(), [0]) == [1]


@pytest.mark.parametrize("is_killed", [False, True])
def test_rollback_is_refused_after_a_reboot(server, tmp_path, is_killed):
    copy_files(server.data_directory, tmp_path / "snapshot")
    write_pages(server.connect(), [0], 2)
    mapped_path, copy_path = server.list_host_witness_files()
    if is_killed:
        wait_until(lambda: copy_path.read_bytes() == mapped_path.read_bytes(), "a current copy")
        server.kill()
        run_cli("verify", "--data-dir", server.data_directory)
        mapped_path.unlink()
    else:
        server.stop()
    assert server.list_host_witness_files() == [copy_path]
    copy_files(tmp_path / "snapshot", server.data_directory)
    with pytest.raises(ServerExitedError, match=REFUSAL):
        server.start()


def test_earlier_start_is_refused_only_at_the_path_of_its_original(server, tmp_path):
    copy_files(server.data_directory, tmp_path / "copy")
    server.options["witness_file"] = tmp_path / "witness"
    server.restart()
    server.stop()
    (tmp_path / "witness").unlink()
    copy_files(tmp_path / "copy", server.data_directory)
    with pytest.raises(ServerExitedError, match="it is an older copy with epoch=1"):
        server.start()
    run_cli("verify", "--data-dir", tmp_path / "copy")


def test_replaced_log_takes_no_write_before_the_monitor_notices(server):
    log_path = server.data_directory / "wal"
    copy_path = shutil.copy(log_path, log_path.with_name("copy"))
    os.kill(wait_until(lambda: find_file_monitor_pid(server), "a file_monitor"), signal.SIGSTOP)
    os.rename(copy_path, log_path)
    with pytest.raises(redis.RedisError):
        write_pages(server.connect(socket_timeout=0.5), [0], 2)
    server.kill_and_discard_pool()
    assert read_write_ids(server.start().connect(), [0]) == [1]


def test_restore_reports_the_writes_that_an_older_log_lacks(start_server, tmp_path):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=tmp_path / "log")
    server.run_cli("backup", tmp_path / "backup")
    log_page(server, 0, 1)
    old_log = (tmp_path / "log/wal").read_bytes()
    write_pages(server.connect(), [0], 2)
    server.stop()
    shutil.rmtree(server.data_directory)
    (tmp_path / "log/wal").write_bytes(old_log)
    paths = tmp_path / "backup", "--data-dir", server.data_directory, "--wal-dir", tmp_path / "log"
    assert "both lack the writes" in run_cli("restore", *paths, expected_exit_code=1).stderr
    run_cli("restore", *paths, "--allow-stale-pages")
    assert read_write_ids(server.start().connect(), [0]) == [1]
    shutil.rmtree(tmp_path)


def test_restart_ignores_a_record_that_another_server_has_stored(server):
    for path in server.list_host_witness_files():
        path.unlink()
        path.write_bytes(struct.pack("<QQ", 1000, 1000))
    server.run_cli("restart")
    assert read_write_ids(server.connect(), [0]) == [1]


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
def test_file_of_another_user_is_ignored(server):
    server.stop()
    (path,) = server.list_host_witness_files()
    path.write_bytes(struct.pack("<QQ", 1000, 1000))
    with pytest.raises(ServerExitedError, match=REFUSAL):
        server.start()
    os.chown(path, 65534, 65534)
    assert read_write_ids(server.start().connect(), [0]) == [1]


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="no state has survived")
def test_rollback_of_the_host_too_gives_no_stale_page(server, tmp_path):
    write_crash_and_roll_back(server, tmp_path / "snapshot")
    server.remove_host_witness()
    write_ids = read_write_ids(server.start().connect(), [0])
    with mark_bug_assertion():
        assert write_ids != [1]


def test_link_that_is_changed_to_an_older_copy_is_refused(start_server, tmp_path):
    link_path = tmp_path / "link"
    (tmp_path / "current").mkdir()
    link_path.symlink_to("current")
    server = start_server(**SMALL_LOG_OPTIONS, data_dir=link_path)
    server.stop()
    copy_files(tmp_path / "current", tmp_path / "snapshot")
    write_pages(server.start().connect(), [0], 2)
    server.stop()
    link_path.unlink()
    link_path.symlink_to("snapshot")
    with pytest.raises(ServerExitedError, match=REFUSAL):
        server.start()
    result = run_cli("backup", tmp_path / "backup", "--data-dir", link_path, expected_exit_code=1)
    assert REFUSAL in result.stderr
    link_path.unlink()
    link_path.symlink_to("current")
    assert read_write_ids(server.start().connect(), [0]) == [2]
