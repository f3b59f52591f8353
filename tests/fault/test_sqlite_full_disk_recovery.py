"""A SQLite connection works again once a full disk has space."""

import os

import pytest

from fault.test_sqlite_log_failure import execute_statements
from library.forked_call import start_child


@pytest.mark.parametrize(
    ("locking_mode", "journal_mode"),
    [("exclusive", "memory"), ("exclusive", "off"), ("normal", "off")],
)
@pytest.mark.parametrize("small_disk", ["ext4"], indirect=True)
def test_connection_without_a_journal_file_survives_a_full_disk(
    small_disk, start_server, locking_mode, journal_mode
):
    server = start_server(data_dir=small_disk.path / "data", volume="main=1MiB")

    def execute_statement(statement):
        pipe.send(statement)
        return pipe.recv()

    with start_child(lambda pipe: execute_statements(server.socket_path, pipe)) as (_, pipe):
        assert execute_statement(None) == []
        assert execute_statement(f"PRAGMA locking_mode = {locking_mode}") == [(locking_mode,)]
        assert execute_statement(f"PRAGMA journal_mode = {journal_mode}") == [(journal_mode,)]
        assert execute_statement("CREATE TABLE items AS SELECT 1 AS value") == []
        assert execute_statement("CREATE TABLE blobs (value)") == []
        with (small_disk.path / "remainder").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, 32 << 20)  # Enough for the first spill.
            small_disk.fill_space()
            file.truncate(0)
        assert small_disk.get_free_bytes() >= 24 << 20
        for statement in "BEGIN", "UPDATE items SET value = 2":
            assert execute_statement(statement) == []
        assert execute_statement("INSERT INTO blobs VALUES (zeroblob(300000000))") == "SQLITE_FULL"
        small_disk.free_space()
        assert execute_statement("SELECT value FROM items") == [(1,)]
        for statement in "UPDATE items SET value = value + 10", None:
            assert execute_statement(statement) == []
        assert execute_statement("SELECT value FROM items") == [(11,)]
        assert execute_statement("PRAGMA integrity_check") == [("ok",)]
