"""journal_mode=WAL on the pagepool VFS."""

import contextlib
import itertools
import multiprocessing
import random
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.wait import wait_until
from library.scenario import SERVER_OPTIONS, pause_wal_writer
from library.sqlite_client import (
    assert_integrity,
    create_rows,
    get_revisions,
    get_volume_sizes,
    kill_child,
    open_database,
    query_value,
    run_script_and_pause,
    start_child,
)


@pytest.fixture
def server(start_server):
    server = start_server(**SERVER_OPTIONS, stall_timeout="60s")
    with open_database(server) as connection:
        assert query_value(connection, "PRAGMA journal_mode = wal") == "wal"
    return server


@pytest.fixture
def connection(server):
    with open_database(server, timeout_seconds=0) as connection:
        create_rows(connection, 100)
        yield connection


def test_reader_keeps_its_snapshot_and_blocks_no_commit(server, connection):
    with open_database(server, timeout_seconds=0) as reader:
        reader.execute("BEGIN")
        assert get_revisions(reader) == {0: 100}
        connection.executescript("UPDATE items SET revision = 1; PRAGMA wal_checkpoint")
        reader.execute("PRAGMA shrink_memory")
        assert get_revisions(reader) == {0: 100}
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            reader.execute("UPDATE items SET revision = 2")
        reader.execute("COMMIT")
        assert get_revisions(reader) == {1: 100}


@pytest.mark.parametrize("synchronous", ["off", "normal", "full"])
@pytest.mark.parametrize("row_count", [100, 12_000])
def test_commit_is_durable_even_if_it_overwrote_its_own_frames(server, synchronous, row_count):
    is_committed = multiprocessing.RawValue("b")

    def commit_and_pause():
        with open_database(server) as writer:
            writer.executescript(
                f"""PRAGMA synchronous = {synchronous}; PRAGMA cache_size = 5;
                    PRAGMA wal_autocheckpoint = 0"""
            )
            create_rows(writer, row_count)
            update = "UPDATE items SET revision = revision + 1;"
            writer.executescript(f"BEGIN; {update} ROLLBACK; BEGIN; {update} {update} COMMIT")
            is_committed.value = True
            time.sleep(600)

    child = start_child(commit_and_pause)
    wait_until(lambda: is_committed.value)
    kill_child(child)
    server.restart(kill=True)
    with open_database(server) as reader:
        assert get_revisions(reader) == {2: row_count}
        assert_integrity(reader)
    assert set(get_volume_sizes(server)) == {"test"}


def test_open_transaction_does_not_block_the_checkpointer(server, connection):
    connection.execute("BEGIN IMMEDIATE")
    server.execute_command("POOL.CHECKPOINT")
    assert server.get_status()["dirty_bytes"] == 0


def test_frames_of_a_rolled_back_transaction_never_replace_a_later_commit(server, connection):
    connection.executescript(
        "PRAGMA cache_size = 5; BEGIN; UPDATE items SET revision = 9; ROLLBACK"
    )
    with open_database(server) as writer:
        writer.execute("UPDATE items SET revision = 1")
    connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    assert get_revisions(connection) == {1: 100}
    assert_integrity(connection)


def test_writer_waits_for_the_submitted_commit_of_a_killed_writer(server, connection):
    with ThreadPoolExecutor() as executor:
        with pause_wal_writer(server):
            writer = start_child(run_script_and_pause, server, "UPDATE items SET revision = 1")
            wait_until(lambda: "futex" in Path(f"/proc/{writer.pid}/wchan").read_text())
            assert get_revisions(connection) == {0: 100}
            with pytest.raises(sqlite3.OperationalError, match="locked"):
                connection.execute("BEGIN IMMEDIATE")
            kill_child(writer)
            statement = executor.submit(connection.execute, "BEGIN IMMEDIATE")
            assert not wait([statement], timeout=0.3).done
        statement.result()
    connection.execute("UPDATE items SET revision = revision + 2")
    connection.execute("COMMIT")
    assert get_revisions(connection) == {2: 100}


@pytest.mark.parametrize("keeps_index", [True, False])
def test_commits_and_checkpoints_are_atomic_under_random_kills(server, keeps_index):
    acknowledged_revision = multiprocessing.RawValue("q")

    def update_rows(first_revision):
        with open_database(server) as writer:
            writer.execute("PRAGMA synchronous = off")
            for revision in itertools.count(first_revision):
                writer.execute(f"UPDATE items SET revision = {revision}")
                acknowledged_revision.value = revision
                mode = ["PASSIVE", "RESTART", "TRUNCATE"][revision % 3]
                writer.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()

    with open_database(server) as connection:
        create_rows(connection, 1000)
    generator = random.Random(1)
    with contextlib.ExitStack() as stack:
        if keeps_index:
            get_revisions(stack.enter_context(open_database(server)))
        for _ in range(30):
            child = start_child(update_rows, acknowledged_revision.value + 1)
            time.sleep(generator.uniform(0, 0.15))
            kill_child(child)
            with open_database(server) as reader:
                [(revision, row_count)] = get_revisions(reader).items()
                assert revision - acknowledged_revision.value in (0, 1) and row_count == 1000
                assert_integrity(reader)
            acknowledged_revision.value = revision
    assert acknowledged_revision.value > 0


@pytest.mark.parametrize("locking_mode", ["normal", "exclusive"])
def test_database_shrinks_and_leaves_wal_mode(server, locking_mode):
    with open_database(server) as connection:
        connection.execute(f"PRAGMA locking_mode = {locking_mode}")
        create_rows(connection, 12_000)
        connection.executescript("DELETE FROM items WHERE rowid > 10; VACUUM")
        assert query_value(connection, "PRAGMA journal_mode = delete") == "delete"
    [(name, page_count)] = get_volume_sizes(server).items()
    assert name == "test" and page_count < 100
    with open_database(server) as reader:
        assert get_revisions(reader) == {0: 10}


def test_child_can_neither_use_nor_unlock_an_inherited_connection(server, connection):
    def use_inherited_connection():
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.execute("COMMIT")
        connection.close()

    connection.executescript("BEGIN; UPDATE items SET revision = 1")
    child = start_child(use_inherited_connection)
    child.join()
    assert child.exitcode == 0
    with open_database(server, timeout_seconds=0) as other:
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            other.execute("BEGIN IMMEDIATE")
        connection.execute("COMMIT")
        assert get_revisions(other) == {1: 100}


def test_child_cannot_use_an_inherited_connection_with_a_private_index(server):
    def use_inherited_connection():
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.execute("UPDATE items SET revision = 1")
        connection.close()

    with open_database(server) as connection:
        connection.execute("PRAGMA locking_mode = exclusive")
        create_rows(connection, 100)
        child = start_child(use_inherited_connection)
        child.join()
        assert child.exitcode == 0
    with open_database(server) as reader:
        assert get_revisions(reader) == {0: 100}


@pytest.mark.parametrize("keeps_earlier_frames", [False, True])
@pytest.mark.parametrize("row_count", [1, 90])
def test_commit_after_a_rollback_to_a_savepoint_survives_a_recovery(
    server, keeps_earlier_frames, row_count
):
    """SQLite before 3.50.2 omits the checksums up to a frame that the savepoint has overwritten."""

    def commit_and_die():
        with open_database(server) as connection:
            create_rows(connection, 100)
            if not keeps_earlier_frames:
                connection.executescript("PRAGMA wal_checkpoint")
            connection.executescript(
                f"""PRAGMA cache_size = 2; BEGIN; SAVEPOINT start;
                    INSERT INTO items SELECT 8, payload FROM items;
                    UPDATE items SET revision = 9 WHERE rowid > 150; ROLLBACK TO start;
                    UPDATE items SET revision = 2 WHERE rowid <= {row_count}; COMMIT;
                    INSERT INTO items VALUES (3, 0)"""
            )
            signal.raise_signal(signal.SIGKILL)

    start_child(commit_and_die).join()
    with open_database(server) as connection:
        assert get_revisions(connection, "items WHERE revision != 0") == {2: row_count, 3: 1}
        assert_integrity(connection)


@pytest.mark.parametrize("locking_mode", ["normal", "exclusive"])
def test_connection_that_leaves_wal_mode_sees_the_commits_of_others(
    server, connection, locking_mode
):
    with open_database(server) as reader:
        assert get_revisions(reader) == {0: 100}
        connection.execute("UPDATE items SET revision = 1")
        connection.close()
        reader.execute(f"PRAGMA locking_mode = {locking_mode}")
        assert query_value(reader, "PRAGMA journal_mode = delete") == "delete"
        assert get_revisions(reader) == {1: 100}
