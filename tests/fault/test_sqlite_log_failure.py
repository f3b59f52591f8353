"""SQLite reads continue while the log cannot be written."""

import contextlib
import errno
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.processes import pause_processes
from harness.wait import wait_until
from library.binding import Code, Handle, Operation
from library.forked_call import start_child
from library.scenario import SERVER_OPTIONS, pause_wal_writer, wait_for_pending_request
from library.sqlite_client import (
    assert_integrity,
    create_rows,
    get_revisions,
    make_uri,
    open_database,
)


def execute_statements(socket_path, pipe):
    """Sends the rows or the error name of each statement. None opens a new connection."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(BUILD_DIRECTORY / "pagepool_sqlite"))
    while True:
        try:
            if (statement := pipe.recv()) is None:
                connection.close()
                uri = f"file:shop?vfs=pagepool&socket={socket_path}"
                connection = sqlite3.connect(uri, uri=True, isolation_level=None)
            pipe.send(connection.execute(statement or "").fetchall())
        except sqlite3.Error as error:
            pipe.send(error.sqlite_errorname)


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_reads_continue_after_a_failed_writer_has_ended(file_system, start_server, mode):
    server = start_server(wal_dir=file_system.mount_directory / "log", stall_timeout="1h")

    def execute_statement(statement):
        pipe.send(statement)
        return pipe.recv()

    with start_child(lambda pipe: execute_statements(server.socket_path, pipe)) as (_, pipe):
        assert execute_statement(None) == []
        assert execute_statement(f"PRAGMA journal_mode = {mode}") == [(mode,)]
        assert execute_statement("CREATE TABLE items AS SELECT 1 AS value") == []
        assert execute_statement(None) == []
        with Handle(server.socket_path) as writer:
            with pause_wal_writer(server):
                rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
                _batch = writer.submit_request(Operation.WRITE, [0])
            assert writer.poll_completions(-1) == {0: Code.OUTCOME_UNKNOWN}
        assert execute_statement("BEGIN") == []
        assert execute_statement("SELECT value FROM items") == [(1,)]

        server.kill()
        rule.remove()
        server.start()
        assert execute_statement("UPDATE items SET value = 2").startswith("SQLITE_IOERR")
        execute_statement("ROLLBACK")
        assert execute_statement("UPDATE items SET value = 2") == []


@contextlib.contextmanager
def apply_failed_commit_at_next_start(file_system, server, connection):
    """Commits on `connection` while the log fails, runs the block, and restarts `server`."""
    time.sleep(0.5)  # An idle log gets an empty batch after 20 ms.
    delay_rule = file_system.add_rule("write", "*/wal", "delay_reply", 60_000, count=1)
    failure_rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
    with ThreadPoolExecutor() as executor, Handle(server.socket_path) as handle:
        commit = executor.submit(connection.commit)
        wait_until(delay_rule.get_fire_count, "the log write of the commit")
        _batch = handle.submit_request(Operation.WRITE, range(200))
        # Until the wal_writer has that result, it can still commit the first write.
        wait_until(lambda: "cannot write" in server.read_log(), "the failure of the next one")
        delay_rule.remove()
        assert "disk I/O error" in str(commit.exception())
        yield
        server.kill()
        failure_rule.remove()
        server.start()


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
@pytest.mark.parametrize("statement", ["SELECT * FROM others", "UPDATE items SET revision = 2"])
def test_transaction_fails_once_the_failed_commit_of_a_live_writer_is_applied(
    file_system, start_server, journal_mode, statement
):
    server = start_server(wal_dir=file_system.mount_directory / "log", stall_timeout="1h")
    with open_database(server) as writer, open_database(server) as reader:
        writer.execute(f"PRAGMA journal_mode = {journal_mode}")
        for table in "items", "others":
            create_rows(writer, 10, table)
        writer.executescript("BEGIN; UPDATE items SET revision = 1")
        with apply_failed_commit_at_next_start(file_system, server, writer):
            writer.close()
            reader.execute("BEGIN")
            assert get_revisions(reader) == {0: 10}
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            reader.execute(statement)
        reader.rollback()
        reader.execute("UPDATE items SET revision = revision + 10")
        assert get_revisions(reader) == {11: 10}
        assert_integrity(reader)


def test_exclusive_connection_fails_once_its_own_failed_commit_is_applied(
    file_system, start_server
):
    server = start_server(wal_dir=file_system.mount_directory / "log", stall_timeout="1h")
    with open_database(server) as writer:
        writer.executescript("PRAGMA locking_mode = exclusive; PRAGMA journal_mode = off")
        create_rows(writer, 10)
        writer.executescript("BEGIN; UPDATE items SET revision = 1")
        with apply_failed_commit_at_next_start(file_system, server, writer):
            assert get_revisions(writer) == {0: 10}
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            writer.execute("UPDATE items SET revision = 2 WHERE rowid = 1")
    with open_database(server) as reader:
        assert get_revisions(reader) == {1: 10}


@pytest.mark.parametrize("journal_mode", ["memory", "wal"])
def test_failed_commit_is_applied_to_both_databases(file_system, start_server, journal_mode):
    server = start_server(wal_dir=file_system.mount_directory / "log", stall_timeout="1h")
    with open_database(server) as writer:
        writer.execute(f"ATTACH '{make_uri(server, 'other')}' AS other")
        writer.execute(f"PRAGMA journal_mode = {journal_mode}")
        for table in "items", "other.others":
            create_rows(writer, 10, table)
        writer.executescript("BEGIN; UPDATE items SET revision = 1; UPDATE others SET revision = 1")
        with apply_failed_commit_at_next_start(file_system, server, writer):
            assert get_revisions(writer) == get_revisions(writer, "others") == {0: 10}
        assert get_revisions(writer) == get_revisions(writer, "others") == {1: 10}


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="a rollback needs the log")
def test_reads_continue_beside_a_hot_journal(file_system, start_server):
    server = start_server(wal_dir=file_system.mount_directory / "log", stall_timeout="1h")

    def store_part_of_a_transaction(pipe):
        with open_database(server) as connection:
            create_rows(connection, 12_000)
            connection.executescript("BEGIN; UPDATE items SET revision = 1")
            pipe.send("stored")
            pipe.recv()

    with start_child(store_part_of_a_transaction) as (_, pipe):
        assert pipe.recv() == "stored"
    file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
    with open_database(server) as connection, mark_bug_assertion(sqlite3.OperationalError):
        assert get_revisions(connection) == {0: 12_000}


def start_faulty_server(file_system, start_server):
    wal_directory = file_system.mount_directory / "log"
    return start_server(**SERVER_OPTIONS, wal_dir=wal_directory, stall_timeout="1h")


def resume_writes(server, failure_rule):
    failure_rule.remove()
    wait_until(lambda: not server.get_status()["write_error"], "writes to resume")


def test_exclusive_connection_keeps_a_joint_commit_whose_journal_deletion_fails(
    file_system, start_server
):
    server = start_faulty_server(file_system, start_server)
    row_count = 9000  # The UPDATE stores the journal, whose volume has room for the rest.
    with open_database(server) as writer, open_database(server) as reader:
        writer.executescript(
            f"PRAGMA journal_mode = wal; ATTACH '{make_uri(server, 'other')}' AS other"
        )
        create_rows(writer, 10)
        create_rows(writer, row_count, "other.others")
        writer.executescript(
            """PRAGMA other.locking_mode = exclusive;
               BEGIN; UPDATE items SET revision = 1; UPDATE others SET revision = 1"""
        )
        with ThreadPoolExecutor() as executor, pause_processes(server.get_pids("checkpointer")):
            commit = executor.submit(writer.commit)
            wait_until(lambda: get_revisions(reader) == {1: 10}, "the joint write")
            rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
        assert "disk I/O error" in str(commit.exception())
        resume_writes(server, rule)
        assert get_revisions(writer, "others") == {1: row_count}
    with open_database(server, "other") as reader:
        assert get_revisions(reader, "others") == {1: row_count}


def fail_commit_over_two_instances(file_system, coordinator, participant):
    """Fails the next write of the log on `file_system` once the record is stored.

    Returns the rule.
    """
    with open_database(coordinator) as writer, ThreadPoolExecutor() as executor:
        writer.executescript(
            f"ATTACH '{make_uri(participant)}' AS other; PRAGMA journal_mode = wal"
        )
        for table in "main.items", "other.items":
            create_rows(writer, 10, table)
        writer.executescript(
            "BEGIN; UPDATE main.items SET revision = 1; UPDATE other.items SET revision = 1"
        )
        with contextlib.ExitStack() as participant_pause:
            participant_pause.enter_context(pause_wal_writer(participant))
            commit = executor.submit(writer.commit)
            wait_for_pending_request(participant)
            with pause_wal_writer(coordinator):
                participant_pause.close()
                wait_for_pending_request(coordinator)
                rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
        assert "disk I/O error" in str(commit.exception())
    return rule


def test_wal_reads_continue_while_the_log_of_the_deciding_instance_fails(file_system, start_server):
    coordinator = start_faulty_server(file_system, start_server)
    participant = start_server(**SERVER_OPTIONS, stall_timeout="1h")
    rule = fail_commit_over_two_instances(file_system, coordinator, participant)
    with open_database(coordinator) as first, open_database(participant) as second:
        assert get_revisions(first) == get_revisions(second) == {0: 10}
        with Handle(coordinator.socket_path) as handle:
            # The decision is refused instead if an empty batch has failed before it.
            if handle.try_call("wait_for_writes") == Code.IO_ERROR:
                with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                    second.execute("PRAGMA user_version = 1")
        resume_writes(coordinator, rule)
        assert get_revisions(first) == get_revisions(second)
        second.execute("PRAGMA user_version = 2")
        assert_integrity(second)


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="the record needs the log")
def test_reads_continue_beside_a_decided_record(file_system, start_server):
    coordinator = start_server(**SERVER_OPTIONS, stall_timeout="1h")
    participant = start_faulty_server(file_system, start_server)
    fail_commit_over_two_instances(file_system, coordinator, participant)
    with open_database(coordinator) as first, open_database(participant) as second:
        assert get_revisions(first) == {1: 10}
        with mark_bug_assertion(sqlite3.OperationalError):
            assert get_revisions(second) == {1: 10}
