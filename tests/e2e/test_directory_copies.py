"""A data directory is moved, copied, or used by root, and the original stays intact."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
import redis

from harness.binaries import run_cli
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import PAGE_SIZE_BYTES, read_write_ids, write_pages
from harness.server import ServerExitedError

PAGE_NUMBERS = range(20)
# Without root, the service user is the current one.
SERVICE_USER_ID = os.geteuid() or 65534
SMALL_INSTANCE = {"volume": "main=1MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}


@pytest.fixture
def directory():
    """Unlike tmp_path, other users can reach it."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        yield Path(name)


@pytest.fixture
def create_instance(directory, create_server):
    def create(name, **options):
        return create_server(data_dir=directory / name, **SMALL_INSTANCE | options)

    return create


def copy_tree(source, target, *options):
    subprocess.run(["cp", "--archive", *options, source, target], check=True)


def start_and_write(server, write_id=1):
    write_pages(server.start().connect(), PAGE_NUMBERS, write_id)
    return server


def check_pages(server, expected_write_id=1):
    assert set(read_write_ids(server.connect(), PAGE_NUMBERS)) == {expected_write_id}


@pytest.mark.parametrize("log_name", [None, "log", "empty"])
@pytest.mark.parametrize("original_state", ["stopped", "running", "renamed"])
def test_copy_is_refused_the_log_of_its_original(
    directory, create_instance, original_state, log_name
):
    original = start_and_write(create_instance("original", wal_dir=directory / "log"))
    original.stop()
    copy_tree(directory / "original", directory / "copy")
    if original_state == "running":
        original.start()
    if original_state == "renamed":
        original.options["data_dir"] = original.data_directory.rename(directory / "renamed")
    with pytest.raises(ServerExitedError, match="log/wal' does not belong to"):
        create_instance("copy", wal_dir=log_name and directory / log_name).start()
    original.restart() if original.is_running() else original.start()
    check_pages(original)


def test_copy_is_refused_the_log_of_a_running_original_that_it_cannot_find(
    directory, create_instance
):
    start_and_write(create_instance("visible/original", wal_dir=directory / "log"))
    copy_tree(directory / "visible/original", directory / "copy")
    (directory / "visible").rename(directory / "hidden")
    with pytest.raises(ServerExitedError, match="is using it"):
        create_instance("copy").start()


def test_copy_keeps_the_log_of_a_stopped_original_that_it_cannot_find(directory, create_instance):
    start_and_write(create_instance("visible/original", wal_dir=directory / "log")).stop()
    copy_tree(directory / "visible/original", directory / "copy")
    (directory / "visible").rename(directory / "hidden")
    check_pages(create_instance("copy", wal_dir=directory / "copy_log").start())
    check_pages(create_instance("hidden/original").start())


@pytest.mark.parametrize("log_name", [None, "log"])
def test_copy_is_refused_the_log_of_a_stopped_original_that_it_cannot_find(
    directory, create_instance, log_name
):
    start_and_write(create_instance("visible/original", wal_dir=directory / "log")).stop()
    copy_tree(directory / "visible/original", directory / "copy")
    (directory / "visible").rename(directory / "hidden")
    with pytest.raises(ServerExitedError, match="but to its original"):
        create_instance("copy", wal_dir=log_name and directory / log_name).start()
    check_pages(create_instance("hidden/original").start())


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="it looks like a replaced disk")
def test_copy_at_the_path_of_its_moved_original_leaves_it_the_log(directory, create_instance):
    start_and_write(create_instance("visible/original", wal_dir=directory / "log")).stop()
    (directory / "visible").rename(directory / "hidden")
    copy_tree(directory / "hidden", directory / "visible")
    with contextlib.suppress(ServerExitedError):
        create_instance("visible/original").start().stop()
    with mark_bug_assertion(ServerExitedError):
        check_pages(create_instance("hidden/original").start())


@pytest.mark.parametrize("log_name", [None, "original/nested", "log"])
def test_complete_copy_starts_beside_its_original(directory, create_instance, log_name):
    original = start_and_write(
        create_instance("original", wal_dir=log_name and directory / log_name)
    )
    copy = create_instance("copy")
    copy_tree(directory / "original", directory / "copy")
    if log_name == "log":
        copy.options["wal_dir"] = directory / "copy_log"
        copy_tree(directory / "log", directory / "copy_log")
    write_pages(original.connect(), PAGE_NUMBERS, 2)
    check_pages(copy.start())
    write_pages(copy.connect(), PAGE_NUMBERS, 3)
    for server, write_id in ((original, 2), (copy, 3)):
        server.restart()
        check_pages(server, write_id)


@pytest.mark.parametrize("name", ["wal", "volumes", "spare", "spare_index"])
def test_copy_is_refused_what_it_shares_through_a_symbolic_link(directory, create_instance, name):
    original = start_and_write(create_instance("original"))
    original.stop()
    path = original.data_directory / name
    path.symlink_to(path.rename(directory / name))
    copy_tree(directory / "original", directory / "copy")
    with pytest.raises(ServerExitedError, match="the data directory '.*/original'"):
        create_instance("copy").start()
    check_pages(original.start())


def test_started_copy_cannot_move_its_log_onto_that_of_its_original(directory, create_instance):
    original = start_and_write(create_instance("original"))
    original.stop()
    copy_tree(directory / "original", directory / "copy")
    create_instance("copy").start().stop()
    with pytest.raises(ServerExitedError, match="does not belong to"):
        create_instance("copy", wal_dir=directory / "original").start()
    check_pages(original.start())


def test_started_copy_is_refused_the_log_of_an_original_that_it_cannot_find(
    directory, create_instance
):
    original = start_and_write(create_instance("visible/original", wal_dir=directory / "log"))
    original.stop()
    copy_tree(directory / "visible/original", directory / "copy")
    copy_tree(directory / "log", directory / "copy_log")
    create_instance("copy", wal_dir=directory / "copy_log").start().stop()
    start_and_write(original, 2).stop()
    (directory / "visible").rename(directory / "hidden")
    with pytest.raises(ServerExitedError, match="whose own log is"):
        create_instance("copy", wal_dir=directory / "log").start()
    check_pages(create_instance("hidden/original").start(), 2)


def test_copy_is_refused_the_witness_file_of_its_original(directory, create_instance):
    original = start_and_write(create_instance("original", witness_file=directory / "witness"))
    original.stop()
    copy_tree(directory / "original", directory / "copy")
    with pytest.raises(ServerExitedError, match="pass another --witness-file"):
        create_instance("copy", witness_file=directory / "witness").start()
    check_pages(original.start())
    check_pages(create_instance("copy", witness_file=directory / "copy_witness").start())


def test_salvage_of_a_copy_is_refused_the_witness_file_of_its_original(directory, create_instance):
    original = start_and_write(create_instance("original", witness_file=directory / "witness"))
    original.stop()
    copy_tree(directory / "original", directory / "copy")
    (directory / "copy/wal").unlink()
    paths = "--data-dir", directory / "copy", "--witness-file", directory / "witness"
    assert "pass another --witness-file" in run_cli("salvage", *paths, expected_exit_code=1).stderr
    check_pages(original.start())


@pytest.mark.parametrize("keeps_inode", [True, False])
@pytest.mark.parametrize("log_name", ["original/nested", "log"])
def test_moved_directory_keeps_its_log_and_witness_file(
    directory, create_instance, log_name, keeps_inode
):
    witness_path = directory / "witness"
    start_and_write(
        create_instance("original", wal_dir=directory / log_name, witness_file=witness_path)
    ).stop()
    if keeps_inode:
        (directory / "original").rename(directory / "moved")
    else:
        copy_tree(directory / "original", directory / "moved")
        shutil.rmtree(directory / "original")
    moved = create_instance("moved", witness_file=witness_path)
    if log_name == "log" and not keeps_inode:  # Its original could still exist elsewhere.
        with pytest.raises(
            ServerExitedError, match="move it there if the original no longer exists"
        ):
            moved.start()
        moved.options["wal_dir"] = (directory / "log").rename(directory / "moved_log")
    check_pages(moved.start())


def test_running_server_leaves_a_directory_restored_to_its_path_alone(directory, create_instance):
    old = start_and_write(create_instance("data"))
    old.run_cli("backup", directory / "backup")
    write_pages(old.connect(), PAGE_NUMBERS, 2)
    old.options["data_dir"] = old.data_directory.rename(directory / "data.old")
    run_cli("restore", directory / "backup", "--data-dir", directory / "data")
    restored = create_instance("data").start()
    with contextlib.suppress(redis.ResponseError):  # It may have noticed the rename.
        old.execute_command("POOL.CHECKPOINT")
    old.restart()
    assert restored.socket_path.is_socket()
    check_pages(old, 2)
    restored.restart()
    check_pages(restored, 1)


def test_emptied_directory_of_a_running_server_stays_locked(directory, create_instance):
    server = start_and_write(create_instance("data"))
    server.run_cli("backup", directory / "backup")
    for path in list(server.data_directory.iterdir()):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    result = run_cli(
        "restore", directory / "backup", "--data-dir", directory / "data", expected_exit_code=3
    )
    assert "is locked" in result.stderr


def test_commands_run_by_root_leave_files_to_the_owner_of_the_directory(directory, create_instance):
    service_directory = directory / "service"
    service_directory.mkdir()
    os.chown(service_directory, SERVICE_USER_ID, -1)
    start_and_write(create_instance("source")).run_cli("backup", directory / "backup")
    server = create_instance("service/data", witness_file=service_directory / "witness")
    server.binary = shutil.copy(server.binary, directory)
    data_option = ("--data-dir", server.data_directory)
    restore_options = (
        "--wal-dir",
        directory / "log",
        "--witness-file",
        service_directory / "witness",
    )
    run_cli("restore", directory / "backup", *data_option, *restore_options)
    (server.data_directory / "lock").unlink()
    run_cli("verify", *data_option)
    (directory / "input").write_bytes(b"x" * PAGE_SIZE_BYTES)
    run_cli("volume", "adopt", "adopted", directory / "input", *data_option)
    server.start().execute_command("VOLUME.CREATE", "created", "1MiB")
    server.stop()

    paths = [*service_directory.rglob("*"), directory / "log", directory / "log/wal"]
    assert [path for path in paths if path.stat().st_uid != SERVICE_USER_ID] == []
    check_pages(server.start(user=SERVICE_USER_ID))
    assert server.execute_command("GET", "adopted:0") == b"x" * PAGE_SIZE_BYTES


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="that start does not know the link"
)
def test_start_by_the_real_path_advances_the_witness_of_a_link(start_server, tmp_path):
    link_path, real_path, copy_path = (tmp_path / name for name in ("link", "real", "copy"))
    real_path.mkdir()
    link_path.symlink_to(real_path)
    server = start_server(**SMALL_INSTANCE, data_dir=link_path)
    server.stop()
    subprocess.run(["cp", "-a", real_path, copy_path], check=True)
    writer = start_server(**SMALL_INSTANCE, data_dir=real_path)
    write_pages(writer.connect(), [0], 2)
    writer.stop()
    link_path.unlink()
    link_path.symlink_to(copy_path)
    with (
        mark_bug_assertion(pytest.fail.Exception),
        pytest.raises(ServerExitedError, match="older copy"),
    ):
        server.start()
    link_path.unlink()
    link_path.symlink_to(real_path)
    assert read_write_ids(server.start().connect(), [0]) == [2]


def test_start_of_a_former_target_does_not_outdate_the_link(start_server, tmp_path):
    link_path = tmp_path / "current"
    (tmp_path / "old").mkdir()
    link_path.symlink_to("old")
    server = start_server(**SMALL_INSTANCE, data_dir=link_path)
    write_pages(server.connect(), [0], 2)
    server.stop()
    copy_tree(tmp_path / "old", tmp_path / "new")
    link_path.unlink()
    link_path.symlink_to("new")
    start_server(**SMALL_INSTANCE, data_dir=tmp_path / "old").stop()
    assert read_write_ids(server.start().connect(), [0]) == [2]
