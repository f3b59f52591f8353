"""SQLite keeps its commits when the server can no longer write."""

import contextlib
import errno
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.processes import pause_processes
from harness.wait import wait_until
from library.sqlite_client import (
    assert_integrity,
    create_rows,
    get_revisions,
    make_uri,
    open_database,
)


@pytest.mark.parametrize(
    "checkpoint_pragma",
    [None, "wal_checkpoint(PASSIVE)", "wal_checkpoint(TRUNCATE)", "journal_mode = delete"],
)
@pytest.mark.parametrize(
    "settings",
    [
        "PRAGMA journal_mode = wal",
        "PRAGMA journal_mode = wal; PRAGMA journal_size_limit = 0",
        "PRAGMA locking_mode = exclusive; PRAGMA journal_mode = wal",
        "PRAGMA journal_mode = wal; SELECT * FROM items; PRAGMA locking_mode = exclusive",
    ],
    ids=["normal", "size_limit", "private_index", "exclusive_shared_index"],
)
def test_failed_checkpoint_keeps_the_wal(
    file_system, start_server, sampled_modes, settings, checkpoint_pragma
):
    """With checkpoint_pragma=None, the first checkpoint is the one that closes the connection."""
    server = start_server(data_dir=file_system.mount_directory / "data", **sampled_modes)
    with open_database(server) as connection:
        create_rows(connection, 100)
        connection.executescript(f"{settings}; UPDATE items SET revision = 1")
        rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
        if checkpoint_pragma:
            with contextlib.suppress(sqlite3.OperationalError):
                connection.execute(f"PRAGMA {checkpoint_pragma}").fetchall()
    assert rule.get_fire_count() > 0
    rule.remove()
    server.restart(kill=True)
    with open_database(server) as connection:
        assert get_revisions(connection) == {1: 100}
        assert_integrity(connection)


@pytest.mark.parametrize("is_partial", [False, True])
def test_failed_checkpoint_is_reported_and_can_be_repeated(file_system, start_server, is_partial):
    server = start_server(data_dir=file_system.mount_directory / "data")
    with open_database(server) as writer, open_database(server) as reader:
        writer.execute("PRAGMA journal_mode = wal")
        create_rows(writer, 100)
        if is_partial:
            reader.executescript("BEGIN; SELECT * FROM items")
        writer.execute("UPDATE items SET revision = 1 WHERE rowid = 1")
        rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            writer.executescript("PRAGMA wal_checkpoint")
        rule.remove()
        wait_until(lambda: not server.get_status()["write_error"], "writes to resume")
        reader.rollback()
        for connection in writer, reader:
            connection.execute("PRAGMA shrink_memory")
            assert get_revisions(connection) == {0: 99, 1: 1}
        assert writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall() == [(0, 0, 0)]
        assert get_revisions(reader) == {0: 99, 1: 1}


@pytest.mark.parametrize("small_disk", ["ext4"], indirect=True)
@pytest.mark.parametrize("journal_mode", ["wal", "delete", "memory", "off"])
def test_exclusive_connection_discards_a_commit_that_found_the_disk_full(
    small_disk, start_server, journal_mode
):
    server = start_server(data_dir=small_disk.path / "data", volume="main=1MiB", wal_size="33MiB")
    with open_database(server) as connection:
        connection.executescript(
            f"PRAGMA locking_mode = exclusive; PRAGMA journal_mode = {journal_mode}"
        )
        create_rows(connection, 1)
        small_disk.fill_space()
        with pytest.raises(sqlite3.OperationalError, match="disk is full"):
            connection.execute("INSERT INTO items VALUES (1, zeroblob(1000000))")
        connection.execute("INSERT INTO items VALUES (2, 0)")
        small_disk.free_space()
    with open_database(server) as connection:
        assert get_revisions(connection) == {0: 1, 2: 1}
        assert_integrity(connection)


def test_undecided_super_journal_deletion_rolls_back_no_other_instance(file_system, start_server):
    first = start_server(data_dir=file_system.mount_directory / "data", stall_timeout="60s")
    second = start_server(stall_timeout="60s")
    [checkpointer_pid] = second.get_pids("checkpointer")
    with open_database(first) as connection, ThreadPoolExecutor() as executor:
        connection.execute(f"ATTACH '{make_uri(second)}' AS other")
        for table in "main.items", "other.items":
            create_rows(connection, 10, table)
        old_pages = [server.execute_command("GET", "sqlite.test:1") for server in (first, second)]
        connection.executescript(
            "BEGIN; UPDATE main.items SET revision = 1; UPDATE other.items SET revision = 1"
        )
        with pause_processes([checkpointer_pid]):  # The second journal cannot be created.
            commit = executor.submit(connection.commit)
            wait_until(lambda: first.execute_command("GET", "sqlite.test:1") != old_pages[0])
            rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
        assert "disk I/O error" in str(commit.exception())
        assert second.execute_command("GET", "sqlite.test:1") != old_pages[1]
        rule.remove()
        wait_until(lambda: not first.get_status()["write_error"], "writes to resume")
        assert get_revisions(connection) == get_revisions(connection, "other.items") == {0: 10}
