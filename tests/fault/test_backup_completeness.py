"""A backup succeeds only with every acknowledged write, and without an abandoned one."""

import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness.binaries import run_cli
from harness.log_file import remove_acknowledgement_records
from harness.pages import make_page, parse_write_id, write_pages
from harness.processes import pause_processes
from harness.wait import wait_until

OPTIONS = {"volume": "main=8MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}


@pytest.fixture
def backup_directory(tmp_path):
    yield tmp_path / "backup"
    shutil.rmtree(tmp_path)


def select_source(server, option="--data-dir"):
    return option, server.address if option == "--server" else server.data_directory


def export_write_ids(directory, page_numbers, *arguments):
    path = directory.with_name("exported")
    run_cli("volume", "export", "main", path, "--data-dir", directory, *arguments)
    contents = path.read_bytes()
    path.unlink()
    return [parse_write_id(page, contents[page * 8192 :][:8192]) for page in page_numbers]


def pause_server(server):
    return pause_processes([process.pid for process in server.list_process_tree()])


@pytest.mark.parametrize("option", ["--data-dir", "--server"])
def test_standby_needs_the_confirmation_of_its_primary(start_group, backup_directory, option):
    group = start_group(copies=2, min_copies=1, **OPTIONS)
    primary, standby = group.wait_until_in_sync()
    write_pages(primary.connect(), [0], 2)
    run_cli("backup", backup_directory, *select_source(standby, option))
    assert export_write_ids(backup_directory, [0]) == [2]


@pytest.mark.parametrize("option", ["--data-dir", "--server"])
def test_standby_that_just_lost_its_primary_is_refused(start_group, backup_directory, option):
    primary, standby = start_group(copies=2, **OPTIONS).wait_until_in_sync()
    with pause_server(primary):  # The standby cannot tell this from a partition.
        source = select_source(standby, option)
        result = run_cli("backup", backup_directory, *source, expected_exit_code=3)
    assert "may lack acknowledged writes" in result.stderr


def test_stopped_member_is_read_only_with_allow_stale_pages(start_group, backup_directory):
    primary, standby = start_group(copies=2, min_copies=1, **OPTIONS).wait_until_in_sync()
    write_pages(primary.connect(), [0], 1)
    standby.stop()
    write_pages(primary.connect(), [0], 2)
    for command in (["backup"], ["volume", "export", "main"]):
        result = run_cli(*command, backup_directory, *select_source(standby), expected_exit_code=3)
        assert "may lack acknowledged writes" in result.stderr
    run_cli("backup", backup_directory, *select_source(standby), "--allow-stale-pages")
    assert export_write_ids(backup_directory, [0]) == [1]
    assert export_write_ids(standby.data_directory, [0], "--allow-stale-pages") == [1]


def test_log_that_ends_before_a_checksum_record_is_refused(start_server, backup_directory):
    server = start_server(**OPTIONS)
    paths = [server.data_directory / name for name in ("wal", "manifest")]
    old_log, old_manifest = (path.read_bytes() for path in paths)
    write_pages(server.connect(), range(10))
    server.execute_command("POOL.CHECKPOINT")
    server.kill()
    with paths[1].open("r+b") as file:  # The checkpoint has not stored its log tail.
        file.seek(8192)
        file.write(old_manifest[8192:16384])
    assert export_write_ids(server.data_directory, [0]) == [1]
    paths[0].write_bytes(old_log)
    result = run_cli("backup", backup_directory, *select_source(server), expected_exit_code=1)
    assert "was durable up to" in result.stderr
    assert not any(backup_directory.iterdir())


def test_log_that_ends_before_the_durable_lsn_of_its_server_is_refused(
    start_server, backup_directory
):
    server = start_server(**OPTIONS)
    version = server.execute_command("PAGE.SET", "main:0", make_page(0))
    wait_until(lambda: server.get_status()["durable_lsn"] > version + 2, "the idle marker")
    with (server.data_directory / "wal").open("r+b") as file:
        file.seek((version - 1) * 4096)
        file.write(bytes(4 * 4096))
    result = run_cli("backup", backup_directory, *select_source(server), expected_exit_code=1)
    assert "pagepool checkpoint" in result.stderr
    server.execute_command("POOL.CHECKPOINT")
    run_cli("backup", backup_directory, *select_source(server))
    assert export_write_ids(backup_directory, [0]) == [1]


def test_last_batch_is_repaired_from_its_parity(start_server, backup_directory):
    server = start_server(**OPTIONS)
    manifest_path = server.data_directory / "manifest"
    old_manifest = manifest_path.read_bytes()
    version = server.execute_command("PAGE.SET", "main:0", make_page(0))
    server.kill()
    assert export_write_ids(server.data_directory, [0]) == [1]  # Waits for the killed processes.
    manifest_path.write_bytes(old_manifest)
    with (server.data_directory / "wal").open("r+b") as file:
        file.seek(version * 4096)
        file.write(b"X" + make_page(0)[1:] + bytes(4096))  # The crash precedes the idle marker.
    run_cli("backup", backup_directory, *select_source(server))
    assert export_write_ids(backup_directory, [0]) == [1]


def test_pages_of_a_misplaced_checksum_block_are_copied(start_server, backup_directory):
    server = start_server(**OPTIONS)
    server.execute_command("POOL.CHECKPOINT")
    (path,) = server.data_directory.glob("volumes/*.checksums")
    old_blocks = path.read_bytes()
    write_pages(server.connect(), [512])
    server.execute_command("POOL.CHECKPOINT")
    server.stop()
    blocks = path.read_bytes()
    path.write_bytes(blocks[:8192] + old_blocks[8192:12288] + blocks[8192:12288])
    result = run_cli("backup", backup_directory, *select_source(server), expected_exit_code=1)
    assert "damaged_page_count=256" in result.stdout
    assert export_write_ids(backup_directory, [512], "--allow-damaged-pages") == [1]


@pytest.mark.parametrize("option", ["--data-dir", "--server"])
def test_abandoned_batch_fails_the_backup(start_server, file_system, backup_directory, option):
    server = start_server(wal_dir=file_system.mount_directory, **OPTIONS)
    version = server.execute_command("PAGE.SET", "main:100", make_page(100))
    wait_until(lambda: server.get_status()["durable_lsn"] > version + 2, "the idle marker")
    rules = [
        file_system.add_rule("write", "/wal", "delay_reply", 60_000),
        file_system.add_rule("write", "/wal", "fail", errno.EIO, count=None),
    ]
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        server.execute_command("VOLUME.RESIZE", "main", "8KiB")
    source = select_source(server, option)
    result = run_cli("backup", backup_directory, *source, expected_exit_code=None)
    for rule in rules:
        rule.remove()
    assert result.returncode == 1
    assert "may never take effect" in result.stderr
    wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume")
    run_cli("backup", backup_directory, *source)
    assert export_write_ids(backup_directory, [100]) == [1]


def test_unsynced_batch_in_a_backup_survives_a_power_loss(
    start_server, file_system, backup_directory
):
    server = start_server(wal_dir=file_system.mount_directory, **OPTIONS)
    log_path = file_system.mount_directory / "wal"
    old_blocks = log_path.read_bytes()[: 1 << 20]
    server.connect().mset({f"main:{page}": make_page(page) for page in range(32)})
    end_lsn = server.execute_command("PAGE.GET", "main:31")[1] + 2
    server.kill_and_discard_pool()
    remove_acknowledgement_records(server)
    assert export_write_ids(server.data_directory, [0]) == [1]  # Waits for the killed processes.
    new_blocks = log_path.read_bytes()[: end_lsn * 4096]
    with log_path.open("r+b", buffering=0) as file:  # The state after a kill before the sync.
        file.write(old_blocks)
        os.fsync(file.fileno())
        os.pwrite(file.fileno(), new_blocks, 0)
    run_cli("backup", backup_directory, *select_source(server))
    file_system.cut_power(seed=1)
    file_system.restore_power()
    assert export_write_ids(backup_directory, [0]) == [1]
    assert export_write_ids(server.data_directory, [0]) == [1]


def test_backup_that_races_a_restart_does_not_blame_the_files(
    file_system, start_server, backup_directory
):
    server = start_server(**OPTIONS, wal_dir=file_system.mount_directory)
    rule = file_system.add_rule("read", "/wal", "delay", 60_000)  # It has read the manifest then.
    with ThreadPoolExecutor(1) as executor:
        backup = executor.submit(
            run_cli,
            "backup",
            backup_directory,
            *select_source(server),
            expected_exit_code=None,
        )
        try:
            rule.wait_until_fired()
            server.restart()
        finally:
            rule.remove()
        assert "was started during the backup" in backup.result().stderr
