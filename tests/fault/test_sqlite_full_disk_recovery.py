"""A SQLite connection works again once a full disk has space."""

import os
import sqlite3

import pytest

from fault.test_sqlite_log_failure import execute_statements
from library.forked_call import start_child
from library.sqlite_client import create_rows, get_revisions, make_uri, open_database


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


@pytest.mark.parametrize("small_disk", ["ext4"], indirect=True)
def test_member_creates_its_lock_epoch_on_a_full_disk(small_disk, create_member):
    options = {"data_dir": small_disk.path / "data", "volume": "main=1MiB", "min_copies": 1}
    member = create_member(init=True, **options).start()
    with open_database(member) as connection:
        create_rows(connection, 1)
        member.stop()
        (member.data_directory / "lock_epoch").unlink()  # Release 0.4.0 has none.
        small_disk.fill_space()
        member.start()
        assert get_revisions(connection) == {0: 1}


@pytest.mark.parametrize("small_disk", ["ext4"], indirect=True)
def test_full_disk_does_not_fail_a_database_that_was_rolled_back_earlier(small_disk, start_server):
    server = start_server(data_dir=small_disk.path / "data", volume="main=1MiB")
    with open_database(server) as connection:
        connection.executescript(
            f"""ATTACH '{make_uri(server, "other")}' AS other; PRAGMA main.cache_size = 2;
                PRAGMA locking_mode = exclusive; PRAGMA journal_mode = memory"""
        )
        for table in "items", "other.others":
            create_rows(connection, 100, table)
        connection.executescript(
            "BEGIN; UPDATE items SET revision = 1; UPDATE others SET revision = 1; ROLLBACK"
        )
        small_disk.fill_space()
        with pytest.raises(sqlite3.OperationalError, match="disk is full"):
            connection.execute("INSERT INTO others VALUES (1, zeroblob(1000000))")
        connection.executescript("BEGIN IMMEDIATE; UPDATE others SET revision = 2; COMMIT")
        assert (get_revisions(connection), get_revisions(connection, "others")) == (
            {0: 100},
            {2: 100},
        )
