"""Locks, WAL indexes and transactions end with another member's term, but not with a restart."""

import ctypes
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.group import get_replication
from library.binding import Batch, Code, Handle
from library.sqlite_client import assert_integrity, create_rows, get_revisions, open_database


@pytest.fixture
def group(start_group):
    return start_group(copies=2)


def promote_member(group, member):
    member.run_cli("promote")
    assert group.wait_until_in_sync()[0] is member


def add_to_revisions(connection, increment):
    connection.execute(f"UPDATE items SET revision = revision + {increment}")


@pytest.mark.parametrize("keeps_wal", [False, True])
def test_idle_connection_keeps_no_wal_index_across_a_failback(group, keeps_wal):
    first, second = group.wait_until_in_sync()
    with open_database(first) as idle:
        idle.execute("PRAGMA journal_mode = wal")
        create_rows(idle, 10)
        promote_member(group, second)
        with open_database(second) as remote:
            add_to_revisions(remote, 1)
            if not keeps_wal:
                remote.close()
            promote_member(group, first)
            with open_database(first) as connection:
                assert get_revisions(connection) == {1: 10}
                add_to_revisions(connection, 10)
                with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                    add_to_revisions(idle, 100)
            idle.close()
            promote_member(group, second)
    with open_database(second) as connection:
        assert get_revisions(connection) == {11: 10}
        assert_integrity(connection)


@pytest.mark.parametrize(
    ("settings", "commits_on_standby"),
    [
        ("PRAGMA journal_mode = delete", False),
        ("PRAGMA journal_mode = wal", True),
        ("PRAGMA locking_mode = exclusive; PRAGMA journal_mode = wal", False),
    ],
)
def test_transaction_does_not_commit_across_a_failback(group, settings, commits_on_standby):
    first, second = group.wait_until_in_sync()
    with open_database(first) as writer, ThreadPoolExecutor() as executor:
        writer.executescript(settings)
        create_rows(writer, 10)
        writer.executescript("BEGIN; UPDATE items SET revision = 100")
        promote_member(group, second)
        commit = executor.submit(writer.commit).result if commits_on_standby else writer.commit
        with open_database(second) as remote:
            add_to_revisions(remote, 1)
            promote_member(group, first)
            try:
                with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                    commit()
            finally:
                writer.close()
                promote_member(group, second)
    with open_database(second) as connection:
        assert get_revisions(connection) == {1: 10}
        assert_integrity(connection)


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_transaction_continues_through_a_restart_of_the_primary(group, journal_mode):
    primary, _ = group.wait_until_in_sync()
    with open_database(primary) as writer:
        writer.execute(f"PRAGMA journal_mode = {journal_mode}")
        create_rows(writer, 10)
        writer.executescript("BEGIN; UPDATE items SET revision = 1")
        term = get_replication(primary)["term"]
        primary.run_cli("restart")
        with open_database(primary) as reader:
            assert get_revisions(reader) == {0: 10}
            assert get_replication(primary)["term"] > term
            writer.commit()
            assert get_revisions(reader) == {1: 10}


def test_handle_with_an_ended_lock_epoch_has_no_effect(group):
    first, second = group.wait_until_in_sync()
    with Handle(first.socket_path) as handle:
        lock_epoch = handle.query_value("get_lock_epoch", ctypes.c_uint64).value
        handle.call_function("set_lock_epoch", lock_epoch)
        handle.write_pages([0], 1)
        for member in second, first:
            promote_member(group, member)
        batch = Batch(handle.volume_id, [0], 2)
        assert handle.try_call("write_pages", *batch.arguments) == Code.PROTOCOL_ERROR
        assert handle.try_call("read_pages", *batch.arguments) == Code.PROTOCOL_ERROR
        assert handle.try_call("delete_volume", handle.volume_id) == Code.PROTOCOL_ERROR
        handle.call_function("set_lock_epoch", 0)
        assert handle.query_value("get_lock_epoch", ctypes.c_uint64).value != lock_epoch
        assert handle.read_pages([0]).has_sequence(1)
