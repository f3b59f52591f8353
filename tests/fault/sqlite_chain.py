"""SQLite clients with and without commit=deferred, whose commits each name their predecessor."""

import contextlib
import itertools
import json
import os
import random
import sqlite3
import time

from library.sqlite_client import assert_integrity, create_rows, open_uri, query_value

ROW_COUNT = 300
# The end of the URI, PRAGMA synchronous, and whether commits are durable.
CLIENT_KINDS = [
    ("&commit=deferred", "NORMAL", False),
    ("&commit=deferred", "OFF", False),
    ("&commit=deferred", "NORMAL", False),
    ("&commit=deferred", "FULL", True),
    ("", "OFF", True),
]


def create_chain(uri):
    with open_uri(uri) as connection:
        connection.execute("PRAGMA journal_mode = wal")
        create_rows(connection, ROW_COUNT)
        connection.executescript(
            """CREATE TABLE chain (sequence INTEGER PRIMARY KEY, write_id, previous_id, sum);
               INSERT INTO chain VALUES (0, 0, NULL, 0)"""
        )


def read_last_link(connection):
    """Returns its write id and sum. Call it in a transaction."""
    [link] = connection.execute("SELECT write_id, sum FROM chain ORDER BY sequence DESC LIMIT 1")
    assert query_value(connection, "SELECT sum(revision) FROM items") == link[1], "partly applied"
    return link


def append_link(connection, generator, write_id):
    connection.execute("BEGIN IMMEDIATE")
    previous_id, revision_sum = read_last_link(connection)
    row_count = generator.choice([1, 1, 1, 10, 60])
    first_row = generator.randint(1, ROW_COUNT - row_count + 1)
    update = "UPDATE items SET revision = revision + 1 WHERE rowid BETWEEN ? AND ?"
    connection.executemany(update, [(first_row, first_row + row_count - 1)] * 2)
    link = write_id, previous_id, revision_sum + 2 * row_count
    connection.execute("INSERT INTO chain VALUES (NULL, ?, ?, ?)", link)
    connection.execute("COMMIT")


def run_transaction(connection, generator, write_id):
    """Returns the write id of the link that it has appended or read."""
    connection.execute(f"PRAGMA cache_size = {generator.choice([5, 2000, 2000])}")
    if generator.random() < 0.7:
        append_link(connection, generator, write_id)
        return write_id
    connection.execute("BEGIN")
    link = read_last_link(connection)
    time.sleep(generator.uniform(0, 0.005))
    assert read_last_link(connection) == link
    connection.execute("COMMIT")
    return link[0]


@contextlib.contextmanager
def handle_io_error(action):
    try:
        yield
    except sqlite3.OperationalError as error:
        if not error.sqlite_errorname.startswith("SQLITE_IOERR"):
            raise
        action()


def run_chain_client(
    uri, record_path, kind_index, seed, has_disk_faults=False, has_power_loss=False
):
    """Any error but SQLITE_IOERR ends the process.

    A connection whose checkpoint could not write stays failed, so only with `has_disk_faults` does
    the client open another, when a read after the rollback fails too. With `has_power_loss` that
    can fail, which is recorded like any other failure.
    """
    parameters, synchronous, is_durable = CLIENT_KINDS[kind_index]
    generator = random.Random(seed)
    write_ids = itertools.count((seed << 32) + 1)
    record = os.open(record_path, os.O_WRONLY | os.O_APPEND)

    def record_event(kind, write_id=0):
        """A line never crosses a page boundary, so SIGKILL cannot interrupt its write."""
        os.write(record, json.dumps([kind, write_id, time.monotonic()]).ljust(63).encode() + b"\n")

    def recover_connection(connection):
        record_event("failed")
        connection.rollback()
        if has_disk_faults:
            connection.execute("PRAGMA user_version")

    def use_connection(connection):
        for write_id in write_ids:
            with handle_io_error(lambda: recover_connection(connection)):
                connection.execute(f"PRAGMA synchronous = {synchronous}")
                link_id = run_transaction(connection, generator, write_id)
                is_durable_link = is_durable and (link_id == write_id or not parameters)
                record_event("durable" if is_durable_link else "deferred", link_id)
                if generator.random() < 0.02:
                    mode = generator.choice(["PASSIVE", "FULL", "RESTART", "TRUNCATE"])
                    connection.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()
            time.sleep(generator.uniform(0, 0.02 if is_durable else 0.002))

    def open_connection():
        while True:
            try:
                return open_uri(uri + parameters)
            except sqlite3.OperationalError as error:
                if not has_power_loss or error.sqlite_errorname != "SQLITE_CANTOPEN":
                    raise
                record_event("failed")
                time.sleep(0.01)

    while True:
        with open_connection() as connection, handle_io_error(lambda: None):
            use_connection(connection)


def check_chain(uri, record_path):
    """Returns the times of the failures, and of the deferred commits and reads that were lost."""
    with open_uri(uri) as connection:
        connection.execute("BEGIN")
        assert_integrity(connection)
        read_last_link(connection)
        links = connection.execute("SELECT write_id, previous_id FROM chain").fetchall()
    assert all(a[0] == b[1] for a, b in itertools.pairwise(links)), "the commits are no prefix"
    write_ids = {write_id for write_id, _ in links}
    times = {"failed": [], "durable": [], "deferred": []}
    for kind, value, event_time in map(json.loads, record_path.read_text().splitlines()):
        if kind == "failed" or value not in write_ids:
            times[kind].append(event_time)
    assert not times["durable"], "a durable commit was lost"
    print(f"links={len(links)} failed={len(times['failed'])} lost={len(times['deferred'])}")
    return times["failed"], times["deferred"]
