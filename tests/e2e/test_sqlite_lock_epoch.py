"""Only another member's term ends a SQLite connection, whatever else happens to the group."""

import contextlib
import os
import sqlite3
import struct

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.checksum import compute_crc32c
from harness.group import GROUP_NAME
from library.forked_call import start_child
from library.sqlite_client import create_rows, get_revisions, make_uri, open_database

BLOCK_BYTES = 4096
# Offsets in a block of `terms`, as in docs/formats.md.
INSTANCE_ID_OFFSET, TERMS_OFFSET = 32, 72
TERM_COUNT = 128
TERM_FORMAT = struct.Struct("<3Q")
UPDATE = "UPDATE items SET revision = revision + 1"


def rewrite_terms(member, change_block):
    """Calls change_block(block) with the record of the stopped `member`, and stores the result."""
    with (member.data_directory / "terms").open("r+b") as file:
        block = bytearray(file.read(BLOCK_BYTES))
        change_block(block)
        struct.pack_into("<I", block, 8, compute_crc32c(bytes(block[12:])))
        file.seek(0)
        file.write(block * 2)


def split_last_term(block, primary_ids):
    """Replaces the last term with one for each of `primary_ids`. None keeps its id."""
    offset = TERMS_OFFSET + (TERM_COUNT - 1) * TERM_FORMAT.size
    term, last_id, lsn = TERM_FORMAT.unpack_from(block, offset)
    offset -= (len(primary_ids) - 1) * TERM_FORMAT.size
    for index, primary_id in enumerate(primary_ids):
        fields = term, primary_id or last_id, lsn + index
        TERM_FORMAT.pack_into(block, offset + index * TERM_FORMAT.size, *fields)


def found_group(server, etcd):
    server.stop()
    server.options |= {"group": GROUP_NAME, "etcd": etcd.url, "min_copies": 1}
    server.start()


def leave_group(member):
    member.stop()
    for name in "group", "terms":
        (member.data_directory / name).unlink()
    for name in "group", "etcd", "min_copies":
        member.options.pop(name, None)
    member.start()


def update_on_other_member(group):
    primary, standby = group.wait_until_in_sync()
    standby.run_cli("promote")
    with open_database(standby) as connection:
        connection.execute(UPDATE)
    group.wait_until_in_sync()
    primary.run_cli("promote")


@contextlib.contextmanager
def connect_across_releases(server):
    """Yields execute(statement, has_lock_epochs), which returns the rows or an error name."""

    def execute_statements(pipe):
        with contextlib.closing(sqlite3.connect(":memory:")) as loader:
            loader.enable_load_extension(True)
            loader.load_extension(str(BUILD_DIRECTORY / "optional_lock_epochs"))
        connection = None
        while True:
            statement, has_lock_epochs = pipe.recv()
            os.environ.pop("PAGEPOOL_TEST_NO_LOCK_EPOCHS", None)
            if not has_lock_epochs:
                os.environ["PAGEPOOL_TEST_NO_LOCK_EPOCHS"] = "1"
            connection = connection or sqlite3.connect(
                make_uri(server), uri=True, isolation_level=None
            )
            try:
                pipe.send(connection.execute(statement).fetchall())
            except sqlite3.OperationalError as error:
                pipe.send(error.sqlite_errorname)

    def execute_statement(statement, has_lock_epochs):
        pipe.send((statement, has_lock_epochs))
        return pipe.recv()

    with open_database(server) as connection:
        connection.execute("PRAGMA journal_mode = wal")
        create_rows(connection, 10)
    with start_child(execute_statements) as (_, pipe):
        yield execute_statement


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_transaction_continues_while_its_server_founds_and_leaves_a_group(
    start_server, etcd, journal_mode
):
    server = start_server()
    with open_database(server) as connection:
        connection.execute(f"PRAGMA journal_mode = {journal_mode}")
        create_rows(connection, 10)
        connection.executescript(f"BEGIN; {UPDATE}")
        found_group(server, etcd)
        with open_database(server) as group_connection:
            assert get_revisions(group_connection) == {0: 10}
            connection.commit()
            group_connection.executescript(f"BEGIN; {UPDATE}")
            leave_group(server)
            group_connection.commit()
        assert get_revisions(connection) == {2: 10}


def test_connection_continues_after_the_term_history_has_wrapped(start_server, etcd):
    server = start_server()
    found_group(server, etcd)
    with open_database(server) as connection:
        create_rows(connection, 10)
        server.stop()
        rewrite_terms(server, lambda block: split_last_term(block, [None] * TERM_COUNT))
        server.start()
        connection.execute(UPDATE)
        assert get_revisions(connection) == {1: 10}


@pytest.mark.parametrize("is_file_damaged", [False, True])
def test_ended_lock_epoch_does_not_return_without_the_group(start_group, is_file_damaged):
    group = start_group(copies=2)
    founder, standby = group.wait_until_in_sync()
    with open_database(founder) as idle:
        idle.execute("PRAGMA journal_mode = wal")
        create_rows(idle, 10)
        update_on_other_member(group)
        standby.stop()
        if is_file_damaged:
            (founder.data_directory / "lock_epoch").write_bytes(bytes(2 * BLOCK_BYTES))
        leave_group(founder)
        with open_database(founder) as connection:
            assert get_revisions(connection) == {1: 10}
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            get_revisions(idle)


@pytest.mark.parametrize(
    ("primaries", "is_current"),
    [
        ("own", True),
        ("other own", True),
        ("own other own", False),
        ("own copy own", False),
        ("own later_copy restarted", False),
    ],
)
def test_upgrade_ends_only_connections_from_before_a_failover(
    start_server, etcd, primaries, is_current
):
    """`primaries` names the terms that release 0.4.0 has stored since the connection's start."""

    def store_released_terms(block):
        own_id = compute_crc32c(bytes(block[INSTANCE_ID_OFFSET:][:16]))
        ids = {"own": start_epoch << 32 | own_id, "copy": 1 << 32 | own_id, "other": 1 << 32}
        ids |= {"later_copy": ids["own"] + (1 << 32), "restarted": ids["own"] + (2 << 32)}
        split_last_term(block, [ids[name] for name in primaries.split()])
        struct.pack_into("<Q", block, TERMS_OFFSET + TERM_COUNT * TERM_FORMAT.size, 0)

    server = start_server()
    found_group(server, etcd)
    start_epoch = server.get_status()["start_epoch"]
    with connect_across_releases(server) as execute_statement:
        for statement in "BEGIN", UPDATE:
            assert execute_statement(statement, has_lock_epochs=False) == []
        for _ in range(2 if "restarted" in primaries else 0):
            server.restart()
        server.stop()
        rewrite_terms(server, store_released_terms)
        server.start()
        result = execute_statement("COMMIT", has_lock_epochs=True)
        assert result == [] if is_current else "SQLITE_IOERR" in result
        with open_database(server) as connection:
            assert get_revisions(connection) == {int(is_current): 10}


def test_connection_keeps_its_lock_epoch_through_a_downgrade_and_an_upgrade(start_group):
    group = start_group(copies=2)
    primary, _ = group.wait_until_in_sync()
    with connect_across_releases(primary) as execute_statement:
        statement = "PRAGMA journal_mode = delete"
        assert execute_statement(statement, has_lock_epochs=True) == [("delete",)]
        assert execute_statement(UPDATE, has_lock_epochs=False) == []
        for statement in "BEGIN", "UPDATE items SET revision = 100":
            assert execute_statement(statement, has_lock_epochs=True) == []
        update_on_other_member(group)
        assert "SQLITE_IOERR" in execute_statement("COMMIT", has_lock_epochs=True)
    with open_database(primary) as connection:
        assert get_revisions(connection) == {2: 10}
