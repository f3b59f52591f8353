"""A new --wal-dir or --wal-size keeps a member's terms, and leaves no gap for a restore."""

import shutil

import pytest

from harness.binaries import run_cli
from harness.failpoints import Action
from harness.pages import read_write_ids, write_pages
from harness.server import ServerExitedError

OPTIONS = {"volume": "main=8MiB", "wal_size": "40MiB", "pool_size": "64MiB", "workers": 1}


@pytest.fixture(autouse=True)
def remove_logs(tmp_path):
    yield
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("failpoint", [None, "before_commit", "after_commit"])
def test_members_keep_their_terms_with_a_new_log_directory(start_group, tmp_path, failpoint):
    group = start_group(copies=2, failpoints=failpoint is not None, **OPTIONS)
    write_pages(group.wait_for_primary().connect(), range(10), 2)
    for member in group.members:
        member.stop()
    for index, member in enumerate(group.members):
        member.options["wal_dir"] = tmp_path / f"log{index}"
        if failpoint:
            member.failpoints.arm(f"log_replacement.{failpoint}", Action.KILL)
            with pytest.raises(ServerExitedError):
                member.start()
            if index == 0:  # After a crash, either directory starts.
                member.options["wal_dir"] = member.data_directory
        member.start()
        assert "changed outside its group" not in member.read_log()
    client = group.wait_until_in_sync()[0].connect()
    write_pages(client, [10], 3)
    assert read_write_ids(client, range(11)) == [2] * 10 + [3]


def test_member_behind_a_replaced_log_catches_up(start_group, tmp_path):
    group = start_group(copies=2, min_copies=1, **OPTIONS)
    primary, standby = group.wait_until_in_sync()
    standby.stop()
    write_pages(primary.connect(), range(10), 2)
    primary.options["wal_dir"] = tmp_path / "log"
    primary.restart()
    assert "changed outside its group" not in primary.read_log()
    standby.start()
    assert group.wait_until_in_sync()[0] is primary
    standby.run_cli("promote")
    assert read_write_ids(standby.connect(), range(10)) == [2] * 10


def test_smaller_log_continues_a_backup(start_server, tmp_path):
    server = start_server(wal_dir=tmp_path / "log", **OPTIONS)
    directory = ("--data-dir", server.data_directory)
    server.run_cli("backup", tmp_path / "outdated")
    write_pages(server.connect(), [0], 1)
    server.stop()
    run_cli("backup", tmp_path / "backup", *directory)
    server.options["wal_size"] = "33MiB"
    write_pages(server.start().connect(), [1], 2)
    server.stop()
    shutil.rmtree(server.data_directory)
    arguments = (*directory, "--wal-dir", tmp_path / "log")
    result = run_cli("restore", tmp_path / "outdated", *arguments, expected_exit_code=1)
    assert "both lack the writes" in result.stderr
    run_cli("restore", tmp_path / "backup", *arguments)
    assert read_write_ids(server.start().connect(), [0, 1]) == [1, 2]


def test_wrong_read_during_a_log_replacement_damages_no_page(start_server, file_system):
    volumes = {"volume": ["first=1MiB", "main=1MiB"]}
    server = start_server(data_dir=file_system.mount_directory / "data", **OPTIONS | volumes)
    for volume in "first", "main":
        write_pages(server.connect(), range(4), 1, volume)
    server.kill_and_discard_pool()
    delay = file_system.add_rule("sync", "*.pages", "delay", 60_000)
    server.options["wal_size"] = "41MiB"
    server.launch()
    delay.wait_until_fired()  # The next read of the log is for an image of `main`.
    wrong_read = file_system.add_rule("read", "*/wal", "misplace", 8192)
    delay.remove()
    server.wait_until_ready()
    assert wrong_read.get_fire_count() == 1
    assert read_write_ids(server.connect(), range(4)) == [1] * 4


@pytest.mark.parametrize("option", ["wal_size", "wal_dir"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_change_of_a_linked_log_leaves_no_outdated_target(
    start_server, tmp_path, option, is_restarted
):
    server = start_server(**OPTIONS)
    write_pages(server.connect(), [0], 1)
    server.stop()
    link_path = server.data_directory / "wal"
    link_path.symlink_to(link_path.rename(tmp_path / "wal"))
    if is_restarted:
        server.options["wal_dir"] = server.data_directory
    server.options[option] = "33MiB" if option == "wal_size" else tmp_path / "log"
    write_pages(server.start().connect(), [1], 2)
    if is_restarted:
        server.run_cli("restart")
    server.restart(kill=True)
    assert read_write_ids(server.connect(), [0, 1]) == [1, 2]
    if option == "wal_size":
        assert link_path.samefile(tmp_path / "wal")
    else:
        assert not (tmp_path / "wal").exists()


@pytest.mark.parametrize("failpoint", [None, "before_commit", "after_commit"])
def test_link_to_a_file_with_another_name_outlasts_a_new_log_size(
    start_server, tmp_path, failpoint
):
    server = start_server(failpoints=failpoint is not None, **OPTIONS)
    write_pages(server.connect(), [0], 1)
    server.stop()
    (tmp_path / "disk").mkdir()
    link_path, target_path = server.data_directory / "wal", tmp_path / "disk/first.log"
    link_path.symlink_to(link_path.rename(target_path))
    server.options["wal_size"] = "33MiB"
    if failpoint:
        server.failpoints.arm(f"log_replacement.{failpoint}", Action.KILL)
        with pytest.raises(ServerExitedError):
            server.start()
    write_pages(server.start().connect(), [1], 2)
    server.restart(kill=True)
    assert read_write_ids(server.connect(), [0, 1]) == [1, 2]
    assert link_path.samefile(target_path)
    assert target_path.stat().st_size >> 20 == 33
    assert list(target_path.parent.iterdir()) == [target_path]
    assert not (server.data_directory / "wal.new").is_symlink()


@pytest.mark.parametrize("target_name", ["wal", "first.log"])
def test_restore_replaces_the_target_of_a_linked_log(start_server, tmp_path, target_name):
    server = start_server(wal_dir=tmp_path / "log", **OPTIONS)
    server.run_cli("backup", tmp_path / "backup")
    write_pages(server.connect(), [0], 1)
    server.stop()
    link_path = tmp_path / "log/wal"
    link_path.symlink_to(link_path.rename(tmp_path / target_name))
    shutil.rmtree(server.data_directory)
    paths = "--data-dir", server.data_directory, "--wal-dir", tmp_path / "log"
    run_cli("restore", tmp_path / "backup", *paths)
    assert read_write_ids(server.start().connect(), [0]) == [1]
    assert link_path.samefile(tmp_path / target_name)
    assert not link_path.samefile(tmp_path / f"{target_name}.epoch-1")


def test_restore_refuses_a_linked_log_whose_target_is_missing(start_server, tmp_path):
    server = start_server(wal_dir=tmp_path / "log", volume="main=1MiB", wal_size="33MiB")
    server.run_cli("backup", tmp_path / "backup")
    write_pages(server.connect(), [0], 2)
    server.stop()
    shutil.rmtree(server.data_directory)
    link_path, disk_path = tmp_path / "log/wal", tmp_path / "disk"
    (tmp_path / "unmounted").mkdir()
    link_path.rename(tmp_path / "unmounted/wal")
    link_path.symlink_to(disk_path / "wal")
    options = "--data-dir", server.data_directory, "--wal-dir", tmp_path / "log"
    result = run_cli("restore", tmp_path / "backup", *options, expected_exit_code=1)
    assert "symbolic link" in result.stderr
    (tmp_path / "unmounted").rename(disk_path)
    run_cli("restore", tmp_path / "backup", *options)
    assert read_write_ids(server.start().connect(), [0]) == [2]
