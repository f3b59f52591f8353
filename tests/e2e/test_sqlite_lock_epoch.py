"""Only another member's term ends a SQLite connection, whatever else happens to the group."""

import sqlite3
import struct

import pytest

from harness.checksum import compute_crc32c
from harness.group import GROUP_NAME
from library.sqlite_client import create_rows, get_revisions, open_database

BLOCK_BYTES = 4096
# In a block of `terms`, as in docs/formats.md.
TERMS_OFFSET = 72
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
