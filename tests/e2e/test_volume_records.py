"""Volume operations are log records, which recovery, backups and offline commands apply."""

import itertools
import shutil
import struct

from harness.background import BackgroundLoop
from harness.binaries import run_cli
from harness.pages import make_page
from harness.volume_model import read_volumes, run_operations
from harness.wait import wait_until

OPTIONS = {"volume": "main=8MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}


def read_tail_lsn(server):
    return struct.unpack_from("<Q", (server.data_directory / "manifest").read_bytes(), 8224)[0]


def test_truncations_at_rising_sizes_need_no_sweep_and_outlast_their_log(start_server, tmp_path):
    server = start_server(
        **OPTIONS, checkpoint_mode="sequential", checkpoint_start_percent=0, spare_size="256MiB"
    )
    client = server.connect()

    def wait_for_empty_log():
        wait_until(lambda: read_tail_lsn(server) == server.get_status()["durable_lsn"], "the tail")

    volumes = run_operations(client, read_volumes(client), [("WRITE", "main", range(0, 64, 2), 1)])
    for page_count in range(2, 42, 2):
        pages = [page_count - 1, page_count]
        volumes = run_operations(client, volumes, [("WRITE", "main", pages, 2)])
        wait_for_empty_log()
        operations = [("RESIZE", "main", page_count), ("RESIZE", "main", 100)]
        volumes = run_operations(client, volumes, operations)
        assert server.get_status()["spare_used_bytes"] > 0
    wait_for_empty_log()
    server.run_cli("backup", tmp_path / "backup")
    server.restart(kill=True)
    assert server.get_status()["spare_used_bytes"] > 0
    assert read_volumes(server.connect()) == volumes
    server.kill()
    shutil.rmtree(server.data_directory)
    run_cli("restore", tmp_path / "backup", "--data-dir", server.data_directory)
    assert read_volumes(server.start().connect()) == volumes


def test_backup_is_a_prefix_of_operations_that_never_pause(start_server, tmp_path):
    server = start_server(**OPTIONS)
    client = server.connect()
    initial_operations = [("WRITE", "main", range(1024), 1), ("CHECKPOINT",)]
    states = [run_operations(client, read_volumes(client), initial_operations)]
    write_ids = itertools.count(2)

    def run_cycle():
        write_id = next(write_ids)
        for operation in [
            ("CREATE", "journal", 2),
            ("WRITE", "journal", [1], write_id),
            ("WRITE", "main", [0, 1010], write_id),
            ("RESIZE", "main", 1000),
            ("RENAME", "journal", "old"),
            ("RESIZE", "main", 1024),
            ("DELETE", "old"),
        ]:
            states.append(run_operations(client, states[-1], [operation]))

    with BackgroundLoop(run_cycle, interval_s=0) as loop:
        loop.wait_for_steps(2)
        first_index = len(states) - 1
        server.run_cli("backup", tmp_path / "backup", "--max-rate", "8MiB", timeout_s=20)
    server.kill()
    shutil.rmtree(server.data_directory)
    run_cli("restore", tmp_path / "backup", "--data-dir", server.data_directory)
    assert states[first_index:].count(read_volumes(server.start().connect())) == 1


def test_adoption_sees_the_names_and_ids_that_only_the_log_has(start_server, tmp_path):
    server = start_server(**OPTIONS)
    client = server.connect()
    operations = [("CREATE", "new", 2), ("WRITE", "new", [1], 5)]
    volumes = run_operations(client, read_volumes(client), operations)
    server.kill()
    input_path = tmp_path / "input"
    input_path.write_bytes(make_page(0, 7))
    arguments = input_path, "--data-dir", server.data_directory
    assert "exists" in run_cli("volume", "adopt", "new", *arguments, expected_exit_code=None).stderr
    run_cli("volume", "adopt", "adopted", *arguments)
    assert read_volumes(server.start().connect()) == volumes | {"adopted": [7]}


def test_catalog_gets_an_operation_without_a_checkpoint(start_server):
    server = start_server(**OPTIONS)
    volumes = run_operations(server.connect(), {"main": [0] * 1024}, [("CREATE", "added", 2)])
    catalog_path = server.data_directory / "catalog.1"
    wait_until(lambda: b"added" in catalog_path.read_bytes(), "the catalog update")
    server.kill()
    (server.data_directory / "wal").unlink()
    run_cli("salvage", "--data-dir", server.data_directory)
    assert read_volumes(server.start().connect()) == volumes


def test_specification_describes_a_volume_record_and_the_versions_that_guard_it(start_server):
    server = start_server(**OPTIONS)
    lsn = server.get_status()["durable_lsn"]
    server.execute_command("VOLUME.RESIZE", "main", "1MiB")
    server.kill()
    log = (server.data_directory / "wal").read_bytes()
    manifest = (server.data_directory / "manifest").read_bytes()
    for block in (manifest[:4096], manifest[4096:8192], log[-8192:], log[-4096:]):
        assert struct.unpack_from("<8s4xI", block) == (b"PAGEPOOL", 3)
    expected_record = (1 << 17, 1, 128, 3, b"main".ljust(128, b"\0"), 1024)
    header = struct.unpack_from("<4s4xII52xI4I128sI", log, lsn * 4096)
    assert header == (b"PPLB", 3, 0, 1, *expected_record)
