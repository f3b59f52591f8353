"""backup, restore, verify and the witness file."""

import json
import random
import shutil
import signal
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness.binaries import run_cli
from harness.pages import MIB, PAGE_SIZE_BYTES, make_page, read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.wait import wait_until

PAGE_COUNT = 16384
SMALL_LOG_OPTIONS = {"volume": "main=128MiB", "wal_size": "33MiB"}
LOG_BLOCK_COUNT = 33 * MIB // 4096


def select_pages(write_id):
    return random.Random(write_id).sample(range(PAGE_COUNT), 64)


def compute_expected_write_ids(last_write_id):
    write_ids = [1] * PAGE_COUNT
    for write_id in range(2, last_write_id + 1):
        for page_number in select_pages(write_id):
            write_ids[page_number] = write_id
    return write_ids


def launch_backup(server, directory, max_rate):
    """Returns the process once it has reported its first progress."""
    command = [server.binary, "backup", directory, "--server", server.address]
    process = subprocess.Popen(
        [*command, "--max-rate", max_rate], stderr=subprocess.PIPE, text=True
    )
    assert any("%" in line for line in process.stderr)
    return process


def flip_page_bit(directory, page_number):
    (path,) = directory.glob("volumes/*.pages")
    with path.open("r+b") as file:
        file.seek(page_number * PAGE_SIZE_BYTES + 100)
        value = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([value ^ 1]))


@pytest.fixture
def backup_directory(tmp_path):
    yield tmp_path / "backup"
    shutil.rmtree(tmp_path)


@pytest.fixture
def start_restored_server(create_server, backup_directory):
    def start():
        server = create_server(init=False, volume=None, wal_size=None)
        run_cli("restore", backup_directory, "--data-dir", server.data_directory)
        return server.start()

    return start


def test_backup_is_a_prefix_of_the_writes_although_the_log_wraps(
    start_server, backup_directory, start_restored_server
):
    server = start_server(**SMALL_LOG_OPTIONS)
    client = server.connect()
    write_pages(client, range(PAGE_COUNT))
    acknowledged_ids = [1]
    is_stopping = threading.Event()

    def write_until_stopped():
        while not is_stopping.is_set():
            write_id = acknowledged_ids[-1] + 1
            write_pages(client, select_pages(write_id), write_id)
            acknowledged_ids.append(write_id)

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_until_stopped)
        try:
            # The pace that outlasts five passes over the log depends on the machine.
            for max_rate in ("32MiB", "8MiB", "2MiB"):
                shutil.rmtree(backup_directory, ignore_errors=True)
                first_id, first_lsn = acknowledged_ids[-1], server.get_status()["durable_lsn"]
                server.run_cli("backup", backup_directory, "--max-rate", max_rate, timeout_s=200)
                wrap_count = (server.get_status()["durable_lsn"] - first_lsn) // LOG_BLOCK_COUNT
                if wrap_count >= 5:
                    break
        finally:
            is_stopping.set()
        writer.result()
    assert wrap_count >= 5

    write_ids = read_write_ids(start_restored_server().connect(), range(PAGE_COUNT))
    assert first_id < max(write_ids) <= acknowledged_ids[-1]
    assert write_ids == compute_expected_write_ids(max(write_ids))


def test_stopped_backup_delays_no_write_and_recovers_from_the_overwritten_log(
    start_server, backup_directory, start_restored_server
):
    server = start_server(**SMALL_LOG_OPTIONS)
    client = server.connect()
    write_pages(client, range(PAGE_COUNT))
    with launch_backup(server, backup_directory, "32MiB") as backup:
        backup.send_signal(signal.SIGSTOP)
        try:
            write_pages(client, range(PAGE_COUNT), write_id=2)
            client.execute_command("VOLUME.RESIZE", "main", 100 * PAGE_SIZE_BYTES)
            client.execute_command("VOLUME.RESIZE", "main", 300 * PAGE_SIZE_BYTES)
            client.execute_command("VOLUME.CREATE", "added", "1MiB")
            write_pages(client, [5], write_id=3, volume="added")
        finally:
            backup.send_signal(signal.SIGCONT)
        assert "overwrote an unread part of the log" in backup.stderr.read()
    assert backup.returncode == 0

    restored = start_restored_server().connect()
    assert read_write_ids(restored, range(300)) == [2] * 100 + [0] * 200
    assert read_write_ids(restored, [4, 5], volume="added") == [0, 3]


def test_backup_completes_while_volumes_are_created_and_deleted(
    server, client, backup_directory, start_restored_server
):
    write_pages(client, range(1, 4096))
    with launch_backup(server, backup_directory, "16MiB") as backup:
        write_id = 0
        while backup.poll() is None:
            write_id += 1
            client.execute_command("VOLUME.CREATE", "journal", "64KiB")
            write_pages(client, [0], write_id, volume="journal")
            write_pages(client, [0], write_id)
            write_pages(client, [5000], write_id)
            client.execute_command("VOLUME.DELETE", "journal")
    assert backup.returncode == 0

    restored = start_restored_server().connect()
    first_id, second_id = read_write_ids(restored, [0, 5000])
    assert second_id > 0
    if len(json.loads(restored.execute_command("VOLUME.LIST"))) == 1:
        assert first_id == second_id
    else:
        (journal_id,) = read_write_ids(restored, [0], volume="journal")
        next_id = second_id + 1
        valid_states = [(0, second_id), (next_id, second_id), (next_id, next_id), (second_id,) * 2]
        assert (journal_id, first_id) in valid_states


def test_restore_after_a_lost_disk_repeats_no_version_or_generation(
    start_server, backup_directory, tmp_path
):
    server = start_server(witness_file=tmp_path / "witness")
    write_pages(server.connect(), range(10))
    server.run_cli("backup", backup_directory)
    for _ in range(2):
        lost_version = server.execute_command("PAGE.SET", "main:3", make_page(3, 2))
        lost_generation = server.resize_pool("192MiB")["generation"]
        server.kill()
        shutil.rmtree(server.data_directory)
        with pytest.raises(ServerExitedError, match="pagepool restore"):
            server.start()

        run_cli("restore", backup_directory, "--data-dir", server.data_directory)
        server.start()
        assert read_write_ids(server.connect(), range(11)) == [1] * 10 + [0]
        assert server.get_status()["generation"] > lost_generation
        assert server.execute_command("PAGE.SET", "main:3", make_page(3, 3)) > lost_version


def test_witness_refuses_an_earlier_snapshot_of_the_same_start(start_server, tmp_path):
    witness_path = tmp_path / "witness"
    server = start_server(witness_file=witness_path, volume="main=1MiB")
    ignore_socket = shutil.ignore_patterns("*.sock")
    shutil.copytree(server.data_directory, tmp_path / "snapshot", ignore=ignore_socket)
    version = server.execute_command("PAGE.SET", "main:3", make_page(3))
    wait_until(
        lambda: struct.unpack_from("<Q", witness_path.read_bytes(), 56)[0] > version,
        "durable_lsn in the witness file",
    )
    server.stop()
    shutil.rmtree(server.data_directory)
    shutil.move(tmp_path / "snapshot", server.data_directory)
    with pytest.raises(ServerExitedError, match="older than the witness file"):
        server.start()


def test_verify_names_each_damaged_page_and_a_write_repairs_it(server, client):
    verify_arguments = ("verify", "--data-dir", server.data_directory)
    write_pages(client, range(2000))
    server.run_cli("checkpoint")
    assert "is locked" in run_cli(*verify_arguments, expected_exit_code=3).stderr
    server.stop()
    for page_number in (7, 1500):
        flip_page_bit(server.data_directory, page_number)
    lines = run_cli(*verify_arguments, expected_exit_code=1).stdout.splitlines()
    assert lines[:-1] == ["damaged page main:7", "damaged page main:1500"]

    client = server.start().connect()
    with pytest.raises(redis.ResponseError):
        client.get("main:7")
    write_pages(client, [7, 1500], write_id=2)
    server.kill()
    assert "damaged_page_count=0" in run_cli(*verify_arguments).stdout


def test_backup_and_restore_refuse_to_overwrite_or_to_copy_damage(
    server, client, backup_directory, tmp_path
):
    def get_restore_error(data_directory):
        arguments = ("restore", backup_directory, "--data-dir", data_directory)
        return run_cli(*arguments, expected_exit_code=1).stderr

    write_pages(client, range(10))
    server.stop()
    backup_arguments = ("backup", backup_directory, "--data-dir", server.data_directory)
    run_cli(*backup_arguments)
    assert "not empty" in run_cli(*backup_arguments, expected_exit_code=1).stderr
    assert "contains an instance" in get_restore_error(server.data_directory)
    assert "not empty" in get_restore_error(backup_directory)
    run_cli("verify", "--data-dir", backup_directory)

    flip_page_bit(backup_directory, 4)
    assert "page main:4 is damaged" in get_restore_error(tmp_path / "restored")
    (backup_directory / "backup_manifest").unlink()
    assert "not a complete pagepool backup" in get_restore_error(tmp_path / "restored")


def test_restored_copy_does_not_replace_the_log_of_its_original(
    start_server, backup_directory, start_restored_server
):
    server = start_server(volume="main=8MiB", wal_size="33MiB")
    server.run_cli("backup", backup_directory)
    write_pages(server.connect(), [0], 7)
    server.kill()
    restored = start_restored_server()
    restored.options["wal_dir"] = server.data_directory
    with pytest.raises(ServerExitedError, match="does not belong to"):
        restored.restart()
    assert read_write_ids(server.start().connect(), [0]) == [7]


def test_backup_through_a_stopped_server_names_the_data_dir_option(server, tmp_path):
    server.stop()
    arguments = ["backup", tmp_path / "backup", "--server", server.socket_path]
    assert "pass --data-dir" in run_cli(*arguments, expected_exit_code=1).stderr
