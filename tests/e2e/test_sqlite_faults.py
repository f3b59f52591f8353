"""SQLite transactions while clients are killed, the pool resizes and the server crashes."""

import itertools
import multiprocessing
import os
import random
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.processes import pause_processes
from harness.wait import wait_until
from library.scenario import (
    SERVER_OPTIONS,
    pause_wal_writer,
    repeat_in_background,
    resize_repeatedly,
    restore_server,
)
from library.sqlite_client import (
    advance_commit_until,
    assert_integrity,
    create_rows,
    get_revisions,
    get_volume_sizes,
    kill_child,
    make_uri,
    open_database,
    query_value,
    run_script_and_pause,
    start_child,
)

CLIENT_COUNT = 64
ACCOUNT_COUNT = 2000


@pytest.fixture
def server(start_server):
    return start_server(**SERVER_OPTIONS)


@pytest.mark.parametrize(
    "setting", ["journal_mode = persist", "synchronous = off", "cache_size = 9"]
)
def test_partly_stored_transaction_is_rolled_back(server, setting):
    with open_database(server) as connection:
        create_rows(connection, 30_000)
        stored_page = server.execute_command("GET", "sqlite.test:100")
        script = f"PRAGMA {setting}; BEGIN; UPDATE items SET revision = 1"
        writer = start_child(run_script_and_pause, server, script)
        wait_until(lambda: server.execute_command("GET", "sqlite.test:100") != stored_page)
        kill_child(writer)
        server.restart(kill=True)
        assert "test-journal" in get_volume_sizes(server)
        assert get_revisions(connection) == {0: 30_000}
        assert_integrity(connection)
        assert "test-journal" not in get_volume_sizes(server)


def test_reader_waits_for_the_submitted_commit_of_a_killed_writer(start_server):
    server = start_server(**SERVER_OPTIONS, stall_timeout="60s")
    with (
        open_database(server) as connection,
        ThreadPoolExecutor() as executor,
    ):
        create_rows(connection, 100)
        with pause_wal_writer(server):
            writer = start_child(run_script_and_pause, server, "UPDATE items SET revision = 1")
            wait_until(lambda: "futex" in Path(f"/proc/{writer.pid}/wchan").read_text())
            kill_child(writer)
            time.sleep(0.2)  # Lets the supervisor reclaim what it can.
            query = executor.submit(get_revisions, connection)
            assert not wait([query], timeout=0.3).done
        assert query.result() == {1: 100}


def test_reader_waits_for_the_super_journal_deletion_of_a_killed_writer(start_server):
    server = start_server(**SERVER_OPTIONS, stall_timeout="60s")
    attach_statement = f"ATTACH '{make_uri(server, 'other')}' AS other"
    tables = ["main.items", "other.items"]
    updates = "".join(f"UPDATE {table} SET revision = 1;" for table in tables)
    [checkpointer_pid] = server.get_pids("checkpointer")

    def has_super_journal():
        return any(name.startswith("test-mj") for name in get_volume_sizes(server))

    with open_database(server) as connection, ThreadPoolExecutor() as executor:
        connection.execute(attach_statement)
        for table in tables:
            create_rows(connection, 10, table)
        stored_page = server.execute_command("GET", "sqlite.other:1")

        def is_stored():
            return server.execute_command("GET", "sqlite.other:1") != stored_page

        with pause_processes([checkpointer_pid]):
            script = f"{attach_statement}; BEGIN; {updates} COMMIT"
            writer = start_child(run_script_and_pause, server, script)
            advance_commit_until(is_stored, server, checkpointer_pid)
            time.sleep(0.2)  # Lets the writer submit the deletion, which is the commit point.
            wait_until(lambda: "futex" in Path(f"/proc/{writer.pid}/wchan").read_text())
            kill_child(writer)
            time.sleep(0.2)  # Lets the supervisor reclaim what it can.
            assert has_super_journal()
            query = executor.submit(get_revisions, connection)
            assert not wait([query], timeout=0.3).done
        wait_until(lambda: not has_super_journal())
        assert [query.result(), get_revisions(connection, "other.items")] == [{1: 10}, {1: 10}]


def test_unused_journal_of_a_killed_writer_does_not_undo_a_later_commit(server):
    with open_database(server) as connection:
        create_rows(connection, 12_000)
        # The journal outgrows one batch while every changed page stays in the writer's cache.
        script = "PRAGMA cache_size = 10000; BEGIN; UPDATE items SET revision = 1"
        writer = start_child(run_script_and_pause, server, script)
        wait_until(lambda: "test-journal" in get_volume_sizes(server))
        wait_until(lambda: any(server.execute_command("GET", "sqlite.test-journal:1")))
        connection.executescript("PRAGMA journal_mode = memory; BEGIN; SELECT count(*) FROM items")
        kill_child(writer)
        connection.execute("UPDATE items SET revision = 2 WHERE rowid = 1")
        connection.execute("COMMIT")
    with open_database(server) as connection:
        assert get_revisions(connection) == {0: 11_999, 2: 1}


def test_open_waits_for_a_crashed_server(server):
    server.kill()
    with ThreadPoolExecutor() as executor:
        executor.submit(server.start)
        with open_database(server) as connection:
            assert_integrity(connection)


@pytest.mark.parametrize("uses_new_thread", [False, True])
def test_connection_from_before_a_restore_cannot_bypass_locks(server, tmp_path, uses_new_thread):
    with open_database(server) as connection, ThreadPoolExecutor() as executor:
        create_rows(connection, 3)
        server.run_cli("backup", tmp_path / "backup")
        restore_server(server, tmp_path / "backup")
        statement = "UPDATE items SET revision = 1"  # It would lock the deleted volume file.
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            if uses_new_thread:
                executor.submit(connection.execute, statement).result()
            else:
                connection.execute(statement)
    with open_database(server) as connection:
        assert get_revisions(connection) == {0: 3}


@pytest.mark.parametrize("journal_mode", ["delete", "truncate", "memory"])
def test_child_that_closes_an_inherited_transaction_does_not_undo_its_commit(server, journal_mode):
    is_committed = multiprocessing.RawValue("b")

    def close_after_commit():
        wait_until(lambda: is_committed.value)
        connection.close()

    with open_database(server) as connection:
        create_rows(connection, 100)
        connection.executescript(
            f"""PRAGMA journal_mode = {journal_mode}; PRAGMA cache_size = 5;
                BEGIN; UPDATE items SET revision = 1"""
        )
        child = start_child(close_after_commit)
        connection.execute("COMMIT")
    is_committed.value = True
    child.join()
    assert child.exitcode == 0
    with open_database(server) as reader:
        assert get_revisions(reader) == {1: 100}


def test_child_of_a_killed_writer_does_not_keep_its_lock(server):
    child_pid = multiprocessing.RawValue("i")

    def fork_in_transaction():
        with open_database(server) as connection:
            connection.executescript("BEGIN EXCLUSIVE; DELETE FROM items")
            if os.fork() == 0:
                child_pid.value = os.getpid()
            signal.pause()

    with open_database(server, timeout_seconds=0) as connection:
        create_rows(connection, 3)
        writer = start_child(fork_in_transaction)
        wait_until(lambda: child_pid.value)
        try:
            with pytest.raises(sqlite3.OperationalError, match="locked"):
                get_revisions(connection)
            kill_child(writer)
            assert get_revisions(connection) == {0: 3}
        finally:
            os.kill(child_pid.value, signal.SIGKILL)


@pytest.mark.parametrize(
    ("tables", "row_count"),
    [(["main.items"], 12_000), (["main.items", "other.items"], 10)],
    ids=["several_batches", "two_databases"],
)
def test_journaled_transactions_are_atomic_under_random_kills(server, tables, row_count):
    acknowledged_revision = multiprocessing.RawValue("q")
    attach_statement = f"ATTACH '{make_uri(server, 'other')}' AS other"

    def update_tables(first_revision):
        with open_database(server) as connection:
            connection.execute(attach_statement)
            for revision in itertools.count(first_revision):
                updates = "".join(f"UPDATE {table} SET revision = {revision};" for table in tables)
                connection.executescript(f"BEGIN; {updates} COMMIT")
                acknowledged_revision.value = revision

    generator = random.Random(1)
    with open_database(server) as connection:
        connection.execute(attach_statement)
        for table in tables:
            create_rows(connection, row_count, table)
        stored_journal_count = 0
        while stored_journal_count < 15:
            writer = start_child(update_tables, acknowledged_revision.value + 1)
            time.sleep(generator.uniform(0, 0.25))
            kill_child(writer)
            stored_journal_count += "test-journal" in get_volume_sizes(server)
            [revision] = get_revisions(connection)
            assert revision - acknowledged_revision.value in (0, 1)
            for table in tables:
                assert get_revisions(connection, table) == {revision: row_count}
            acknowledged_revision.value = revision
        assert_integrity(connection)


def run_transfers(server, client_index, acknowledged_sequences):
    """Moves units between two rows and records each transfer under the client's next sequence."""
    with open_database(server) as connection:
        query = f"SELECT count(*) FROM transfers WHERE client_index = {client_index}"
        stored_count = query_value(connection, query)
        assert stored_count >= acknowledged_sequences[client_index]
        generator = random.Random(f"{client_index} {stored_count}")
        for sequence in itertools.count(stored_count + 1):
            source, target = generator.sample(range(1, ACCOUNT_COUNT + 1), 2)
            connection.executescript(
                f"""BEGIN IMMEDIATE;
                    UPDATE items SET revision = revision - 1 WHERE rowid = {source};
                    UPDATE items SET revision = revision + 1 WHERE rowid = {target};
                    INSERT INTO transfers VALUES ({client_index}, {sequence}, randomblob(500));
                    COMMIT"""
            )
            acknowledged_sequences[client_index] = sequence
            if sequence % 10 == 0:
                assert query_value(connection, "SELECT sum(revision) FROM items") == 0
            time.sleep(0.02)  # SQLite's busy handler is not fair.


def verify_transfers(connection, acknowledged_sequences):
    stored = set(connection.execute("SELECT client_index, sequence FROM transfers"))
    for client_index, last_sequence in enumerate(acknowledged_sequences):
        assert {(client_index, sequence + 1) for sequence in range(last_sequence)} <= stored
    assert query_value(connection, "SELECT sum(revision) FROM items") == 0
    assert_integrity(connection)


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_64_processes_lose_no_commit_through_resizes_kills_and_crashes(server, journal_mode):
    with open_database(server) as connection:
        assert query_value(connection, f"PRAGMA journal_mode = {journal_mode}") == journal_mode
        create_rows(connection, ACCOUNT_COUNT)
        create_rows(connection, 80_000, "filler")  # More than the smaller pool holds.
        connection.execute(
            "CREATE TABLE transfers (client_index, sequence, note, UNIQUE (client_index, sequence))"
        )
    sequences = multiprocessing.RawArray("q", CLIENT_COUNT)
    clients = [
        start_child(run_transfers, server, index, sequences) for index in range(CLIENT_COUNT)
    ]
    generator = random.Random(1)
    kill_counter = itertools.count()

    def replace_client():
        index = generator.randrange(CLIENT_COUNT)
        kill_child(clients[index])
        next(kill_counter)
        clients[index] = start_child(run_transfers, server, index, sequences)

    def resize_until_commit_count(commit_count):
        while sum(sequences) < commit_count:
            resize_repeatedly(server, 4)

    try:
        for _ in range(2):
            with repeat_in_background(replace_client, 0.02):
                resize_until_commit_count(sum(sequences) + 1000)
            server.restart(kill=True)
        resize_until_commit_count(sum(sequences) + 500)
        wait_until(lambda: min(sequences) > 0)
        assert [client.exitcode for client in clients] == [None] * CLIENT_COUNT
    finally:
        for client in clients:
            client.kill()
            client.join()
    generation = server.get_status()["generation"]
    print(f"commit_count={sum(sequences)} kill_count={next(kill_counter)} {generation=}")
    with open_database(server) as connection:
        verify_transfers(connection, sequences)
        connection.execute("DELETE FROM transfers WHERE client_index = 0 AND sequence = 1")
        with pytest.raises(AssertionError):
            verify_transfers(connection, sequences)
