"""No start or offline command accepts an older copy of a file, or ignores a saved one."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
import redis

from harness.binaries import run_cli
from harness.log_file import SMALL_LOG_OPTIONS, log_page, read_progress_lsn
from harness.pages import read_write_ids
from harness.server import ServerExitedError
from harness.server_log import wait_for_log
from harness.wait import wait_until


@pytest.fixture
def server(start_server):
    server = start_server(**SMALL_LOG_OPTIONS)
    log_page(server, 0, 1)
    return server


def copy_file(server, pattern):
    """Returns the path of the instance's file and that of its copy."""
    (path,) = server.data_directory.glob(pattern)
    return path, shutil.copy2(path, server.data_directory.parent / path.name)


def check_start_is_refused(server, pattern):
    with pytest.raises(ServerExitedError, match=pattern):
        server.start()


@pytest.mark.parametrize(
    "pattern", ["wal", "manifest", "catalog.1", "spare", "spare_index", "volumes/*.checksums"]
)
def test_saved_file_stops_every_command_until_it_is_renamed(server, pattern):
    path, copy_path = copy_file(server, pattern)
    log_page(server, 0, 2)
    copy_path.rename(path)
    wait_for_log(server, "saved the replaced")
    server.kill_and_discard_pool()
    check_start_is_refused(server, "while the server ran")
    for command in ("verify", "salvage"):
        result = run_cli(command, "--data-dir", server.data_directory, expected_exit_code=1)
        assert f"rename '{path}.saved'" in result.stderr
    path.with_name(f"{path.name}.saved").rename(path)
    assert read_write_ids(server.start().connect(), [0]) == [2]


def test_log_that_replaced_a_renamed_one_is_refused_after_a_kill(server):
    path, copy_path = copy_file(server, "wal")
    lsn = log_page(server, 0, 2)
    current_path = path.with_name("current")
    current_path.hardlink_to(path)  # The server saves no file that still has a name.
    copy_path.rename(path)
    wait_until(lambda: read_progress_lsn(server.data_directory) > lsn, "the progress record")
    server.kill_and_discard_pool()
    check_start_is_refused(server, "put the current log back")
    current_path.rename(path)
    assert read_write_ids(server.start().connect(), [0]) == [2]


def test_older_catalog_is_refused_after_a_kill(server):
    copies = [copy_file(server, f"catalog.{index}") for index in (0, 1)]
    server.execute_command("VOLUME.CREATE", "second", "1MiB")
    server.execute_command("POOL.CHECKPOINT")
    server.kill_and_discard_pool()
    for path, copy_path in copies:
        copy_path.rename(path)
    check_start_is_refused(server, "or an older copy")
    run_cli("salvage", "--data-dir", server.data_directory, expected_exit_code=1)
    assert len(list(server.data_directory.glob("volumes/*.pages"))) == 2


def test_updates_do_not_make_an_overwritten_catalog_current(server):
    copies = [copy_file(server, f"catalog.{index}") for index in (0, 1)]
    server.execute_command("VOLUME.CREATE", "second", "1MiB")
    server.execute_command("POOL.CHECKPOINT")
    server.restart()
    for path, copy_path in copies:
        with path.open("r+b") as file:  # The file_monitor would notice a truncation.
            file.write(copy_path.read_bytes())
    with contextlib.suppress(redis.ResponseError):
        server.execute_command("VOLUME.RENAME", "main", "renamed")
        server.execute_command("POOL.CHECKPOINT")
    server.kill_and_discard_pool()
    check_start_is_refused(server, "or an older copy")
    assert len(list(server.data_directory.glob("volumes/*.pages"))) == 2


def test_older_log_is_refused_after_a_clean_stop(server):
    path, copy_path = copy_file(server, "wal")
    lsn = log_page(server, 0, 2)
    server.stop()
    copy_path.rename(path)
    check_start_is_refused(server, "put the current log back")
    report = run_cli("salvage", "--data-dir", server.data_directory).stdout
    assert f"lost: the acknowledged writes from lsn={lsn - 1} " in report


def test_log_is_saved_although_a_volume_file_is_replaced_too(server):
    copies = [copy_file(server, pattern) for pattern in ("volumes/*.checksums", "wal")]
    log_page(server, 0, 2)
    for path, copy_path in copies:
        copy_path.rename(path)
    for path, _ in copies:
        wait_for_log(server, f"saved the replaced '{path}'")
    server.stop()
    for path, _ in copies:
        path.with_name(f"{path.name}.saved").rename(path)
    assert read_write_ids(server.start().connect(), [0]) == [2]


@pytest.mark.parametrize(
    "patterns",
    [["wal"], ["catalog.0", "catalog.1"], ["volumes/131072.checksums", "volumes/131072.pages"]],
    ids=["log", "catalog", "volume"],
)
def test_saved_manifest_refuses_the_files_that_were_copied_with_the_older_one(server, patterns):
    copies = [copy_file(server, pattern) for pattern in [*patterns, "manifest"]]
    server.execute_command("VOLUME.CREATE", "second", "1MiB")
    log_page(server, 0, 2)
    if patterns != ["wal"]:
        server.execute_command("POOL.CHECKPOINT")
    for path, copy_path in copies:
        shutil.copyfile(copy_path, path)
    wait_for_log(server, "saved the overwritten '.*/manifest'")
    server.stop()
    (server.data_directory / "manifest.saved").rename(server.data_directory / "manifest")
    (server.data_directory / "volumes/131072.checksums.saved").unlink(missing_ok=True)
    result = run_cli("verify", "--data-dir", server.data_directory, expected_exit_code=1)
    assert "an older copy" in result.stderr


def test_saved_file_of_a_deleted_volume_refuses_nothing(server):
    path, copy_path = copy_file(server, "volumes/*.checksums")
    copy_path.rename(path)
    wait_for_log(server, "saved the replaced")
    server.execute_command("VOLUME.DELETE", "main")
    wait_until(lambda: not path.with_suffix(".pages").exists(), "the removal of the pages file")
    server.options["volume"] = None
    server.restart(kill=True)
    assert server.execute_json_command("VOLUME.LIST") == []


def test_copy_of_another_user_needs_no_access_to_the_original_log(create_server, request):
    directory = Path(tempfile.mkdtemp())
    request.addfinalizer(lambda: shutil.rmtree(directory))
    directory.chmod(0o755)
    original, copy = (
        create_server(
            **SMALL_LOG_OPTIONS,
            data_dir=directory / name / "data",
            wal_dir=directory / name / "log",
        )
        for name in ("original", "copy")
    )
    log_page(original.start(), 0, 1)
    original.stop()
    shutil.copytree(directory / "original", directory / "copy")
    copy.binary = shutil.copy(copy.binary, directory)
    user_id = os.geteuid() or 65534
    subprocess.run(["chown", "--recursive", str(user_id), directory / "copy"], check=True)
    assert read_write_ids(copy.start(user=user_id).connect(), [0]) == [1]
    copy.stop()
