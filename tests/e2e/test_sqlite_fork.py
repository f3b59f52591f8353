"""Nothing that a child does with an inherited connection changes its parent's transaction."""

import contextlib
import itertools
import multiprocessing
import sqlite3

import pytest

from library.sqlite_client import (
    assert_integrity,
    create_rows,
    get_revisions,
    open_database,
    query_value,
    start_child,
)

# With a cache of 5 pages, the last one has written to the journal or the WAL.
PARENT_SCRIPTS = ["BEGIN; SELECT * FROM items", "BEGIN; UPDATE items SET revision = 1"]
CHILD_STATEMENTS = [
    [],
    ["UPDATE items SET revision = 7", "COMMIT"],
    ["ROLLBACK", "PRAGMA wal_checkpoint(TRUNCATE)", "PRAGMA journal_mode = memory"],
]


def use_inherited_connection(connection, statements, start_event):
    start_event.wait()
    for statement in statements:
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute(statement).fetchall()
    connection.close()


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
@pytest.mark.parametrize("locking_mode", ["normal", "exclusive"])
def test_commit_is_complete_after_a_child_has_used_the_transaction(
    server, journal_mode, locking_mode
):
    cases = itertools.product(PARENT_SCRIPTS, CHILD_STATEMENTS, [False, True])
    for index, (script, statements, commits_first) in enumerate(cases):
        with open_database(server, f"case{index}", timeout_seconds=0) as connection:
            connection.executescript(
                f"""PRAGMA locking_mode = {locking_mode}; PRAGMA journal_mode = {journal_mode};
                    PRAGMA cache_size = 5"""
            )
            create_rows(connection, 100)
            connection.executescript(script)
            start_event = multiprocessing.Event()
            child = start_child(use_inherited_connection, connection, statements, start_event)
            connection.execute("UPDATE items SET revision = 2")
            if commits_first:
                connection.commit()
            start_event.set()
            child.join()
            assert child.exitcode == 0
            connection.commit()
        with open_database(server, f"case{index}") as reader:
            assert get_revisions(reader) == {2: 100}, (script, statements, commits_first)
            assert_integrity(reader)


def test_children_do_not_repeat_random_numbers(server):
    """The name of a super-journal comes from the same generator."""
    query = "SELECT randomblob(16)"

    def insert_random_value():
        with open_database(server) as connection:
            connection.execute(f"INSERT INTO tokens {query}")

    with open_database(server) as connection:
        connection.executescript(f"CREATE TABLE tokens AS {query} AS value")
    for child in [start_child(insert_random_value) for _ in range(2)]:
        child.join()
        assert child.exitcode == 0
    with open_database(server) as connection:
        assert query_value(connection, "SELECT count(DISTINCT value) FROM tokens") == 3
