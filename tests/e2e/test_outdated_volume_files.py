"""An older copy of both files of a volume matches its checksums, and must never be served."""

import os
import shutil
import signal
import time

import pytest
import redis

from harness.binaries import REPOSITORY_DIRECTORY, run_cli
from harness.failpoints import Action
from harness.pages import MIB, PAGE_SIZE_BYTES, make_page, read_write_ids, write_pages
from harness.processes import pause_supervisor
from harness.server import ServerExitedError
from harness.server_log import wait_for_log
from harness.wait import wait_until

CHANGED_PAGE_NUMBER = 700  # Outside the first checksum block.
PAGE_NUMBERS = [0, CHANGED_PAGE_NUMBER]
COMMIT_FILE_NAMES = ["manifest", "catalog.0", "catalog.1"]


@pytest.fixture
def server(start_server):
    server = start_server(volume="main=8MiB", wal_size="33MiB", pool_size="64MiB", workers=1)
    write_pages(server.connect(), PAGE_NUMBERS)
    server.execute_command("POOL.CHECKPOINT")
    return server


def read_volume_files(server):
    return {path: path.read_bytes() for path in server.data_directory.glob("volumes/*")}


def write_files(contents_by_path, mode="wb"):
    for path, contents in contents_by_path.items():
        with path.open(mode) as file:
            file.write(contents)
            file.flush()
            os.fsync(file.fileno())


def run_offline(server, *arguments, **options):
    return run_cli(*arguments, "--data-dir", server.data_directory, **options)


def check_start_is_refused(server):
    with pytest.raises(ServerExitedError, match="older copy, so any page of volume 'main'"):
        server.start()


def update_in_place(server):
    write_pages(server.connect(), [CHANGED_PAGE_NUMBER], write_id=2)
    server.execute_command("POOL.CHECKPOINT")
    return 2


def update_by_sweep(server):
    server.options |= {"checkpoint_mode": "sequential", "spare_size": "64MiB"}
    server.restart()
    return update_in_place(server)


def update_by_log_replacement(server):
    write_pages(server.connect(), [CHANGED_PAGE_NUMBER], write_id=2)
    server.options["wal_size"] = "34MiB"
    server.restart(kill=True)
    return 2


def truncate_and_extend(server):
    for size_bytes in (4 * MIB, 8 * MIB):
        server.execute_command("VOLUME.RESIZE", "main", size_bytes)


def update_by_extension(server):
    catalog_path = server.data_directory / "catalog.1"
    old_catalog = catalog_path.read_bytes()
    truncate_and_extend(server)
    wait_until(lambda: catalog_path.read_bytes() != old_catalog)
    return 0


def update_by_replayed_extension(server):
    truncate_and_extend(server)
    server.restart(kill=True)
    return 0


@pytest.mark.parametrize(
    "update_files",
    [
        update_in_place,
        update_by_sweep,
        update_by_log_replacement,
        update_by_extension,
        update_by_replayed_extension,
    ],
)
def test_start_is_refused_until_the_current_files_are_back(server, update_files):
    old_files = read_volume_files(server)
    write_id = update_files(server)
    server.kill()
    run_offline(server, "verify")
    current_files = read_volume_files(server)
    write_files(old_files)
    check_start_is_refused(server)
    write_files(current_files)
    assert read_write_ids(server.start().connect(), PAGE_NUMBERS) == [1, write_id]


@pytest.mark.parametrize("option", ["--allow-damaged-pages", "--keep-unverified-pages"])
def test_only_salvage_accepts_outdated_files(server, tmp_path, option):
    old_files = read_volume_files(server)
    update_in_place(server)
    write_pages(server.connect(), [5], write_id=3)
    server.kill()
    write_files(old_files)
    for arguments in [
        ["verify"],
        ["backup", tmp_path / "backup"],
        ["volume", "export", "main", tmp_path / "export"],
    ]:
        assert "is an older copy" in run_offline(server, *arguments, expected_exit_code=1).stderr
    assert "nothing was changed" in run_offline(server, "salvage", expected_exit_code=1).stderr
    run_offline(server, "salvage", option)
    logged_id, changed_id = read_write_ids(server.start().connect(), [5, CHANGED_PAGE_NUMBER])
    assert logged_id == 3
    assert changed_id == 1 if "keep" in option else str(changed_id).startswith("CORRUPT")


@pytest.mark.parametrize("mode", ["wb", "r+b"], ids=["cp", "without_truncation"])
def test_running_server_reports_outdated_files_and_no_checkpoint_hides_them(server, mode):
    old_files = read_volume_files(server)
    update_in_place(server)
    client = server.connect()
    client.ping()
    with pause_supervisor(server):  # It would replace the stopped file_monitor.
        write_files(old_files, mode)
        write_pages(client, [0], write_id=3)
        with pytest.raises(redis.ResponseError, match="the checkpoint failed"):
            client.execute_command("POOL.CHECKPOINT")
    wait_until(lambda: server.get_status()["file_error"], "file_error", 1.0)
    with pytest.raises(redis.ResponseError, match="checksums' was truncated or overwritten"):
        write_pages(server.connect(), [0], write_id=4)
    wait_for_log(server, "saved the overwritten")
    server.stop()
    [saved_path] = server.data_directory.glob("volumes/*.saved")
    saved_path = saved_path.rename(saved_path.with_suffix(".moved"))  # It refuses a start too.
    check_start_is_refused(server)
    saved_path.rename(saved_path.with_suffix(""))
    server.start()
    logged_id, error = read_write_ids(server.connect(), PAGE_NUMBERS)
    assert logged_id == 3 and str(error).startswith("CORRUPT")


@pytest.mark.parametrize("mode", ["wb", "r+b"], ids=["cp", "without_truncation"])
def test_overwrite_between_the_read_and_write_of_the_first_block_is_detected(start_server, mode):
    server = start_server(volume="main=8MiB", failpoints=True, workers=1)
    client = server.connect()
    write_pages(client, PAGE_NUMBERS)
    server.execute_command("POOL.CHECKPOINT")
    old_files = read_volume_files(server)
    update_in_place(server)
    write_pages(client, [0], write_id=3)
    rule = server.failpoints.arm("checkpointer.before_first_checksum_block", Action.STOP)
    # The supervisor would replace the stopped checkpointer.
    with pause_supervisor(server):
        client.connection.send_command("POOL.CHECKPOINT")
        checkpointer_pid = rule.wait_until_fired()
        write_files(old_files, mode)
        os.kill(checkpointer_pid, signal.SIGCONT)
        with pytest.raises(redis.ResponseError, match="the checkpoint failed"):
            client.connection.read_response()
    wait_for_log(server, "was overwritten: it has guard_version")
    wait_until(lambda: server.get_status()["file_error"], "file_error")
    wait_for_log(server, "saved the overwritten")
    server.kill()
    [saved_path] = server.data_directory.glob("volumes/*.saved")
    saved_path.unlink()  # It refuses a start too, with another message.
    check_start_is_refused(server)


@pytest.mark.parametrize(
    ("failpoint_name", "command"),
    [
        ("checkpointer.before_first_checksum_block", ["POOL.CHECKPOINT"]),
        ("volume.before_version_write", ["VOLUME.RESIZE", "main", "9MiB"]),
    ],
)
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_crash_after_the_version_write_hides_no_overwrite(
    start_server, failpoint_name, command, is_overwritten
):
    server = start_server(volume="main=8MiB", failpoints=True, workers=1)
    client = server.connect()
    write_pages(client, PAGE_NUMBERS)
    server.execute_command("POOL.CHECKPOINT")
    old_files = read_volume_files(server)
    update_in_place(server)
    write_pages(client, [0], write_id=3)
    [checksums_path] = server.data_directory.glob("volumes/*.checksums")
    rule = server.failpoints.arm(failpoint_name, Action.STOP)
    with pause_supervisor(server):
        client.connection.send_command(*command)
        checkpointer_pid = rule.wait_until_fired()
        committed_paths = [server.data_directory / name for name in COMMIT_FILE_NAMES]
        committed_files = {path: path.read_bytes() for path in committed_paths}
        previous_block = checksums_path.read_bytes()[:4096]
        os.kill(checkpointer_pid, signal.SIGCONT)
        wait_until(lambda: checksums_path.read_bytes()[:4096] != previous_block)
    server.kill()
    # Builds the state of a crash directly after that write of block 0.
    first_block = checksums_path.read_bytes()[:4096]
    write_files(committed_files)
    if is_overwritten:
        write_files(old_files, "r+b")
        write_files({checksums_path: first_block}, "r+b")
        check_start_is_refused(server)
    else:
        assert read_write_ids(server.start().connect(), PAGE_NUMBERS) == [3, 2]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_upgrade_protects_a_volume_without_a_checkpoint(start_server, tmp_path, is_damaged):
    directory = tmp_path / "data"
    shutil.unpack_archive(REPOSITORY_DIRECTORY / "tests/fixtures/format_2/data.tar.xz", directory)
    if is_damaged:
        write_files({directory / "volumes/131072.checksums": bytes(2048)}, "r+b")
    old_files = {path: path.read_bytes() for path in directory.glob("volumes/131072.*")}
    server = start_server(data_dir=directory, wal_size=None, pool_size="64MiB", workers=1)
    server.kill()
    assert "stored the first file versions" in server.read_log().partition("ready on")[0]
    current_files = read_volume_files(server)
    write_files(old_files)
    check_start_is_refused(server)
    write_files(current_files)
    server.start()


def test_restore_protects_a_volume_before_the_first_start(server, tmp_path):
    old_files = read_volume_files(server)
    update_in_place(server)
    server.stop()
    run_offline(server, "backup", tmp_path / "backup")
    shutil.rmtree(server.data_directory)
    run_offline(server, "restore", tmp_path / "backup")
    current_files = read_volume_files(server)
    write_files(old_files)
    check_start_is_refused(server)
    write_files(current_files)
    assert read_write_ids(server.start().connect(), PAGE_NUMBERS) == [1, 2]


def test_new_volumes_at_a_used_index_are_not_outdated(server, tmp_path):
    server.execute_command("VOLUME.DELETE", "main")
    server.restart()  # Creates it again.
    server.restart()
    server.execute_command("VOLUME.DELETE", "main")
    server.stop()
    (tmp_path / "input").write_bytes(make_page(0, 7))
    run_offline(server, "volume", "adopt", "main", tmp_path / "input")
    assert read_write_ids(server.start().connect(), [0]) == [7]


def test_restored_instance_refuses_the_files_from_before_the_restore(server, tmp_path):
    run_offline(server, "backup", tmp_path / "backup")
    for _ in range(3):
        update_in_place(server)
    server.stop()
    old_files = read_volume_files(server)
    shutil.rmtree(server.data_directory)
    run_offline(server, "restore", tmp_path / "backup")
    assert read_write_ids(server.start().connect(), PAGE_NUMBERS) == [1, 1]
    update_in_place(server)
    server.stop()
    write_files(old_files)
    check_start_is_refused(server)


def test_checkpoint_during_the_publication_of_a_truncation_raises_no_alarm(start_server):
    server = start_server(volume="main=8MiB", failpoints=True, workers=1)
    write_pages(server.connect(), [10, 300])
    rule = server.failpoints.arm("volume.after_publish", Action.STOP)
    resize_client = server.connect()
    resize_client.connection.send_command("VOLUME.RESIZE", "main", 290 * PAGE_SIZE_BYTES)
    rule.wait_until_fired()
    server.execute_command("POOL.CHECKPOINT")
    resize_client.connection.read_response()
    time.sleep(0.5)  # Five checks of the file_monitor.
    write_pages(server.connect(), [1])
    assert "writes have stopped" not in server.read_log()
