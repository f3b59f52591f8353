"""SQLite keeps its commits when the server can no longer write."""

import contextlib
import errno
import sqlite3

import pytest

from library.sqlite_client import assert_integrity, create_rows, get_revisions, open_database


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
