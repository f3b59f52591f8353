"""A killed writer's transaction is present completely or not at all, in every configuration."""

import contextlib
import os
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.processes import pause_processes
from harness.wait import wait_until
from library.scenario import SERVER_OPTIONS, pause_wal_writer
from library.sqlite_client import (
    advance_commit_until,
    assert_integrity,
    create_rows,
    get_revisions,
    get_volume_sizes,
    kill_child,
    make_uri,
    open_database,
    run_script_and_pause,
    start_child,
)


def make_change_detector(server, key):
    """Returns a function that tells whether the page `key` has changed since this call."""
    page = server.execute_command("GET", key)
    return lambda: server.execute_command("GET", key) != page


def test_recovery_waits_for_the_super_journal_deletion_in_another_instance(start_server):
    first, second = (start_server(**SERVER_OPTIONS, stall_timeout="60s") for _ in range(2))
    [checkpointer_pid] = first.get_pids("checkpointer")
    script = f"""ATTACH '{make_uri(second)}' AS other; BEGIN;
                 UPDATE main.items SET revision = 1; UPDATE other.items SET revision = 1; COMMIT"""
    with (
        open_database(first) as first_reader,
        open_database(second) as second_reader,
        ThreadPoolExecutor() as executor,
    ):
        for connection in first_reader, second_reader:
            create_rows(connection, 10)
        is_first_stored = make_change_detector(first, "sqlite.test:1")
        is_second_stored = make_change_detector(second, "sqlite.test:1")
        with pause_processes([checkpointer_pid]):
            writer = start_child(run_script_and_pause, first, script)
            advance_commit_until(is_first_stored, first, checkpointer_pid)
            wait_until(is_second_stored)
            time.sleep(0.3)  # Lets the writer submit the deletion, which is the commit point.
            kill_child(writer)
            query = executor.submit(get_revisions, second_reader)
            wait([query], timeout=0.3)
        assert query.result() == get_revisions(first_reader)


@pytest.mark.parametrize(
    ("level", "journal_mode"),
    [("OFF", "delete"), ("0", "persist"), ("OFF", "wal"), ("OFF", "memory")],
)
def test_commit_over_two_databases_is_atomic_without_syncs(start_server, level, journal_mode):
    server = start_server(**SERVER_OPTIONS, stall_timeout="60s")
    attach_statement = f"ATTACH '{make_uri(server, 'other')}' AS other"

    def commit_after_stop():
        with open_database(server) as connection:
            connection.executescript(
                f"""{attach_statement}; PRAGMA journal_mode = {journal_mode};
                    PRAGMA main.user_version = 1;
                    PRAGMA main.synchronous = {level}; PRAGMA other.synchronous = {level}; BEGIN;
                    UPDATE main.items SET revision = 1; UPDATE other.items SET revision = 1"""
            )
            signal.raise_signal(signal.SIGSTOP)
            connection.commit()

    with open_database(server) as reader:
        reader.execute(attach_statement)
        for table in "main.items", "other.items":
            create_rows(reader, 10, table)
        writer = start_child(commit_after_stop)
        os.waitid(os.P_PID, writer.pid, os.WSTOPPED)
        with pause_wal_writer(server):
            os.kill(writer.pid, signal.SIGCONT)
            wait_until(lambda: "futex" in Path(f"/proc/{writer.pid}/wchan").read_text())
            kill_child(writer)
        revisions = [get_revisions(reader, table) for table in ("main.items", "other.items")]
        assert revisions[0] == revisions[1]


@pytest.mark.parametrize(("journal_mode", "page_size"), [("memory", 1024), ("off", 65536)])
def test_large_transaction_is_atomic_without_a_journal_file(start_server, journal_mode, page_size):
    server = start_server(**SERVER_OPTIONS)

    def update_and_die():
        with open_database(server) as connection:
            connection.executescript(
                f"""PRAGMA journal_mode = {journal_mode}; UPDATE items SET revision = 1; BEGIN;
                    UPDATE items SET revision = 2; INSERT INTO items SELECT * FROM items LIMIT 3000;
                    UPDATE items SET revision = 3"""
            )
            signal.raise_signal(signal.SIGKILL)

    with open_database(server) as reader, open_database(server) as reader_without_journal:
        reader.execute(f"PRAGMA page_size = {page_size}")
        create_rows(reader, 14_000)
        reader_without_journal.execute("PRAGMA journal_mode = off")
        start_child(update_and_die).join()
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            get_revisions(reader_without_journal)
        for connection in reader, reader_without_journal:
            assert get_revisions(connection) == {1: 14_000}
        assert_integrity(reader)
        assert list(get_volume_sizes(server)) == ["test"]


def test_recovery_keeps_the_super_journal_for_a_renamed_database(start_server):
    server = start_server(**SERVER_OPTIONS, stall_timeout="60s")
    script = f"""ATTACH '{make_uri(server, "second")}' AS second;
                 ATTACH '{make_uri(server, "third")}' AS third; BEGIN;
                 UPDATE main.items SET revision = 1; UPDATE second.items SET revision = 1;
                 UPDATE third.items SET revision = 1; COMMIT"""
    for name in "test", "second", "third":
        with open_database(server, name) as connection:
            create_rows(connection, 10)
    is_second_stored = make_change_detector(server, "sqlite.second:1")
    [checkpointer_pid] = server.get_pids("checkpointer")
    with pause_processes([checkpointer_pid]):
        writer = start_child(run_script_and_pause, server, script)
        advance_commit_until(is_second_stored, server, checkpointer_pid)
        kill_child(writer)
    for suffix in "", "-journal":
        server.execute_command("VOLUME.RENAME", f"sqlite.second{suffix}", f"sqlite.renamed{suffix}")
    for name in "test", "third", "renamed":
        with open_database(server, name) as connection:
            assert get_revisions(connection) == {0: 10}


def test_child_with_an_inherited_exclusive_connection_keeps_the_journal(start_server):
    server = start_server(**SERVER_OPTIONS)

    def leave_exclusive_mode():
        signal.raise_signal(signal.SIGSTOP)
        with contextlib.suppress(sqlite3.OperationalError):
            connection.executescript("PRAGMA locking_mode = normal; SELECT * FROM items")

    with open_database(server) as connection:
        connection.execute("PRAGMA locking_mode = exclusive")
        create_rows(connection, 14_000)
        child = start_child(leave_exclusive_mode)
        os.waitid(os.P_PID, child.pid, os.WSTOPPED)
        connection.executescript("BEGIN; UPDATE items SET revision = 1")
        os.kill(child.pid, signal.SIGCONT)
        child.join()
        assert child.exitcode == 0
    with open_database(server) as connection:
        assert get_revisions(connection) == {0: 14_000}
