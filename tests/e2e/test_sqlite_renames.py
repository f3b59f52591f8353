"""The volumes of a SQLite database are renamed or deleted, or share their names with others."""

import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault.raw_connection import RawConnection
from harness.processes import pause_processes
from library.sqlite_client import (
    assert_integrity,
    create_rows,
    get_revisions,
    get_volume_sizes,
    open_database,
    start_child,
)


@pytest.fixture
def server(start_server):
    return start_server(volume="main=1MiB", workers=1, stall_timeout="1h")


def rename_database(server):
    for name in get_volume_sizes(server):
        new_name = name.replace("test", "old")
        server.execute_command("VOLUME.RENAME", f"sqlite.{name}", f"sqlite.{new_name}")


def test_closing_a_renamed_database_keeps_the_wal_of_its_successor(server):
    with open_database(server) as old_connection:
        old_connection.execute("PRAGMA journal_mode = wal")
        create_rows(old_connection, 1)
        rename_database(server)
        with open_database(server) as new_connection:
            new_connection.execute("PRAGMA journal_mode = wal")
            create_rows(new_connection, 2)
            old_connection.close()
    for name, row_count in [("old", 1), ("test", 2)]:
        with open_database(server, name) as connection:
            assert get_revisions(connection) == {0: row_count}


def test_renamed_database_leaves_the_journal_of_its_successor_alone(server):
    with open_database(server) as old_connection:
        create_rows(old_connection, 1)
        rename_database(server)
        with open_database(server) as new_connection:
            create_rows(new_connection, 12_000)
            new_connection.executescript("BEGIN; UPDATE items SET revision = 1")
            assert "test-journal" in get_volume_sizes(server)
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                get_revisions(old_connection)
            new_connection.execute("ROLLBACK")
    for name, row_count in [("old", 1), ("test", 12_000)]:
        with open_database(server, name) as connection:
            assert get_revisions(connection) == {0: row_count}
            assert_integrity(connection)


def test_database_renamed_without_its_wal_refuses_commits_and_checkpoints_at_close(server):
    with open_database(server) as connection:
        connection.execute("PRAGMA journal_mode = wal")
        create_rows(connection, 1)
        server.execute_command("VOLUME.RENAME", "sqlite.test", "sqlite.old")
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.execute("UPDATE items SET revision = 1")
    with open_database(server, "old") as connection:
        assert get_revisions(connection) == {0: 1}


def test_deletion_does_not_follow_an_earlier_rename(server):
    with RawConnection(server) as operator, open_database(server) as connection:
        connection.execute("PRAGMA journal_mode = wal")
        create_rows(connection, 1)
        with ThreadPoolExecutor() as executor, pause_processes(server.get_pids("checkpointer")):
            operator.send_commands(["VOLUME.RENAME", "sqlite.test-wal", "kept"])
            executor.submit(connection.close)
            time.sleep(0.5)
        # Either operation can run first, but only one can succeed.
        assert (operator.read_reply() == "OK") == ("kept" in get_volume_sizes(server))


def delete_database(server):
    for name in get_volume_sizes(server):
        server.execute_command("VOLUME.DELETE", f"sqlite.{name}")


@pytest.mark.parametrize("remove_database", [delete_database, rename_database])
def test_old_transaction_does_not_write_the_wal_of_a_successor(server, remove_database):
    with open_database(server) as old_connection:
        with open_database(server) as creator:
            for table in "items", "visits":
                create_rows(creator, 1, table)
            creator.executescript("PRAGMA journal_mode = wal; UPDATE visits SET revision = 1")
            # It reads no page from the WAL.
            old_connection.executescript("BEGIN; UPDATE items SET revision = 9")
        remove_database(server)
        with open_database(server) as new_connection:
            new_connection.execute("PRAGMA journal_mode = wal")
            create_rows(new_connection, 2)
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                old_connection.commit()
    with open_database(server) as connection:
        assert get_revisions(connection) == {0: 2}


@pytest.mark.parametrize("journal_mode", ["delete", "truncate"])
@pytest.mark.parametrize("remove_database", [delete_database, rename_database])
def test_old_transaction_keeps_the_journal_of_a_successor(server, remove_database, journal_mode):
    with open_database(server) as old_connection:
        create_rows(old_connection, 1)
        old_connection.executescript(
            f"PRAGMA journal_mode = {journal_mode}; BEGIN; UPDATE items SET revision = 9"
        )
        remove_database(server)
        with open_database(server) as new_connection:
            create_rows(new_connection, 12_000)
            new_connection.executescript("BEGIN; UPDATE items SET revision = 1")
            old_connection.close()
            assert "test-journal" in get_volume_sizes(server)
    with open_database(server) as connection:
        assert get_revisions(connection) == {0: 12_000}


def test_old_reader_neither_reads_nor_deletes_the_wal_of_a_successor(server):
    with open_database(server) as reader:
        with open_database(server) as writer:
            create_rows(writer, 1)
            writer.executescript("PRAGMA journal_mode = wal; UPDATE items SET revision = 1")
            reader.executescript("BEGIN; SELECT * FROM sqlite_master")
        rename_database(server)
        with open_database(server) as writer:
            create_rows(writer, 1)
            writer.executescript("PRAGMA journal_mode = wal; UPDATE items SET revision = 2")
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                get_revisions(reader)
            reader.close()
    for name, revision in [("old", 1), ("test", 2)]:
        with open_database(server, name) as connection:
            assert get_revisions(connection) == {revision: 1}


def run_script_and_die(server, script):
    with open_database(server) as connection:
        create_rows(connection, 12_000)
        connection.executescript(script)
        signal.raise_signal(signal.SIGKILL)


@pytest.mark.parametrize("statement", ["BEGIN", "PRAGMA journal_mode = wal"])
def test_files_of_a_deleted_database_are_not_applied_to_its_replacement(server, statement):
    start_child(run_script_and_die, server, f"{statement}; UPDATE items SET revision = 1").join()
    assert len(get_volume_sizes(server)) == 2
    with open_database(server, "staging") as connection:
        create_rows(connection, 100)
        connection.execute("UPDATE items SET revision = 5")
        expected_rows = connection.execute("SELECT * FROM items").fetchall()
    server.execute_command("VOLUME.DELETE", "sqlite.test")
    server.execute_command("VOLUME.RENAME", "sqlite.staging", "sqlite.test")
    with open_database(server) as connection:
        assert connection.execute("SELECT * FROM items").fetchall() == expected_rows
    assert list(get_volume_sizes(server)) == ["test"]


def test_new_database_keeps_the_wal_that_a_renamed_one_has_left(server):
    script = "PRAGMA journal_mode = wal; UPDATE items SET revision = 1 WHERE rowid = 1"
    start_child(run_script_and_die, server, script).join()
    server.execute_command("VOLUME.RENAME", "sqlite.test", "sqlite.old")
    with open_database(server) as connection, pytest.raises(sqlite3.OperationalError, match="I/O"):
        create_rows(connection, 1)
    server.execute_command("VOLUME.RENAME", "sqlite.test-wal", "sqlite.old-wal")
    with open_database(server, "old") as connection:
        assert get_revisions(connection) == {0: 11_999, 1: 1}


@pytest.mark.parametrize("name", ["test-journal", "test-wal"])
def test_database_is_not_taken_for_a_file_of_another(server, name):
    with pytest.raises(sqlite3.OperationalError, match="unable to open"):
        open_database(server, name)
    with open_database(server, "staging") as connection:
        create_rows(connection, 2)
    server.execute_command("VOLUME.RENAME", "sqlite.staging", f"sqlite.{name}")
    with open_database(server) as connection, pytest.raises(sqlite3.OperationalError, match="I/O"):
        create_rows(connection, 1)
    with open_database(server, name) as connection:
        assert get_revisions(connection) == {0: 2}


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_deleted_database_refuses_commits(server, journal_mode):
    with open_database(server) as connection:
        connection.execute(f"PRAGMA journal_mode = {journal_mode}")
        create_rows(connection, 1)
        server.execute_command("VOLUME.DELETE", "sqlite.test")
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.execute("UPDATE items SET revision = 1")
