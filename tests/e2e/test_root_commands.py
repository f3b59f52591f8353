"""Root runs commands on the data directory of a user who has placed links in it."""

import os
import shutil
import subprocess

import pytest

from e2e.test_directory_copies import (  # noqa: F401
    PAGE_NUMBERS,
    SERVICE_USER_ID,
    check_pages,
    create_instance,
    directory,
    start_and_write,
)
from harness.binaries import run_cli
from harness.pages import write_pages
from harness.server import ServerExitedError
from harness.server_log import wait_for_log

# ruff: noqa: F811


def give_to_service_user(*paths):
    subprocess.run(["chown", "--recursive", str(SERVICE_USER_ID), *paths], check=True)


def describe_tree(root):
    return {
        path: (path.stat().st_uid, path.stat().st_mode, path.is_file() and path.read_bytes())
        for path in [root, *root.rglob("*")]
    }


@pytest.fixture
def server(create_instance):
    server = start_and_write(create_instance("data"))
    server.stop()
    give_to_service_user(server.data_directory)
    return server


@pytest.fixture
def private_directory(directory):
    (directory / "private").mkdir(mode=0o700)
    (directory / "private/file").write_text("only for root")
    return directory / "private"


@pytest.mark.parametrize("name", ["lock", "segment"])
@pytest.mark.parametrize(
    ("create_link", "target_name"), [(os.symlink, "file"), (os.symlink, "new"), (os.link, "file")]
)
def test_link_gives_no_access_to_a_file_of_root(
    server, private_directory, name, create_link, target_name
):
    (server.data_directory / name).unlink()
    create_link(private_directory / target_name, server.data_directory / name)
    expected_tree = describe_tree(private_directory)
    if name == "lock":
        result = run_cli("verify", "--data-dir", server.data_directory, expected_exit_code=None)
        assert describe_tree(private_directory) == expected_tree
        assert f"does not belong to uid {SERVICE_USER_ID}" in result.stderr
    else:
        check_pages(server.start())
        assert describe_tree(private_directory) == expected_tree


def test_file_of_root_that_was_moved_into_the_directory_keeps_its_owner(server, private_directory):
    path = (private_directory / "file").rename(server.data_directory / "lock")
    run_cli("verify", "--data-dir", server.data_directory)
    assert path.stat().st_uid == 0


def test_server_of_root_restores_a_removed_log(server):
    write_pages(server.start().connect(), PAGE_NUMBERS, 2)
    (server.data_directory / "wal").unlink()
    wait_for_log(server, "restored '.*/wal'")
    server.restart()
    check_pages(server, 2)


def test_salvage_keeps_a_file_of_root_at_the_recorded_path(create_instance, private_directory):
    server = start_and_write(create_instance("data", wal_dir=private_directory))
    server.stop()
    give_to_service_user(server.data_directory)
    (private_directory / "wal").write_text("only for root")
    expected_tree = describe_tree(private_directory)
    result = run_cli("salvage", "--data-dir", server.data_directory, expected_exit_code=None)
    assert describe_tree(private_directory) == expected_tree
    assert "--wal-dir" in result.stderr


def test_linked_volume_directory_must_belong_to_the_owner(server, private_directory):
    target = (server.data_directory / "volumes").rename(private_directory / "volumes")
    (server.data_directory / "volumes").symlink_to(target)
    os.chown(target, 0, 0)
    target.chmod(0o755)
    expected_tree = describe_tree(private_directory)
    with pytest.raises(ServerExitedError, match="does not belong to uid"):
        server.start()
    assert describe_tree(private_directory) == expected_tree
    give_to_service_user(target)
    check_pages(server.start())


def test_salvage_creates_a_log_among_the_files_of_root_only_on_request(
    create_instance, private_directory
):
    log_directory = private_directory / "log"
    server = start_and_write(create_instance("data", wal_dir=log_directory))
    server.execute_command("POOL.CHECKPOINT")
    server.stop()
    give_to_service_user(server.data_directory)
    shutil.rmtree(log_directory)
    command = "salvage", "--data-dir", server.data_directory
    result = run_cli(*command, expected_exit_code=None)
    assert not log_directory.exists()
    assert "--wal-dir" in result.stderr
    run_cli(*command, "--wal-dir", log_directory)
    check_pages(server.start())
