"""volume adopt and volume export refuse the paths that somebody else uses."""

import contextlib
import sqlite3

import pytest

from harness.binaries import run_cli
from harness.pages import make_page

OPTIONS = {"volume": "main=64KiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}


@pytest.fixture
def data_directory(start_server):
    server = start_server(**OPTIONS)
    server.stop()
    return server.data_directory


def get_refusal(data_directory, *arguments):
    return run_cli("volume", *arguments, "--data-dir", data_directory, expected_exit_code=1).stderr


def test_database_with_a_transaction_in_progress_is_not_adopted(data_directory, tmp_path):
    path = tmp_path / "shop.db"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript("CREATE TABLE items(x); BEGIN; INSERT INTO items VALUES (1)")
        assert "another process" in get_refusal(data_directory, "adopt", "sqlite.shop", path)
    run_cli("volume", "adopt", "sqlite.shop", path, "--data-dir", data_directory)


def test_file_is_adopted_beside_a_reader_but_not_a_writer(data_directory, tmp_path):
    path = tmp_path / "heap"
    path.write_bytes(make_page(0))
    with path.open("r+b"):
        assert "another process" in get_refusal(data_directory, "adopt", "heap", path)
    with path.open("rb"):
        run_cli("volume", "adopt", "heap", path, "--data-dir", data_directory)


def test_files_of_backups_and_other_instances_stay(data_directory, start_server, tmp_path):
    other = start_server(wal_dir=tmp_path / "log", **OPTIONS)
    other.run_cli("backup", tmp_path / "backup")
    other.stop()
    for path in [
        *tmp_path.glob("backup/volumes/*"),
        *other.data_directory.glob("volumes/*"),
        tmp_path / "backup/backup_manifest",
        tmp_path / "log/wal",
        other.data_directory / "manifest",
    ]:
        assert "of a backup" in get_refusal(data_directory, "adopt", "heap", path, "--pad")
    run_cli("verify", "--data-dir", tmp_path / "backup")
    other.start()


def test_export_is_refused_where_a_start_would_remove_it(data_directory):
    for name in ("volumes/5.pages", "wal.new", "hot_pages"):
        assert "can remove" in get_refusal(data_directory, "export", "main", data_directory / name)
    run_cli("volume", "export", "main", data_directory / "main.raw", "--data-dir", data_directory)
