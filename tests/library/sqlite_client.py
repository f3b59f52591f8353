"""Connections through the pagepool VFS, and SQLite clients in other processes."""

import contextlib
import functools
import multiprocessing
import os
import signal
import sqlite3
import time

from harness.binaries import BUILD_DIRECTORY
from harness.wait import wait_until
from library.scenario import pause_wal_writer

EXTENSION_PATH = BUILD_DIRECTORY / "pagepool_sqlite"


@functools.cache
def load_extension():
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(EXTENSION_PATH))


def make_uri(server, name="test"):
    return f"file:{name}?vfs=pagepool&socket={server.socket_path}"


def open_uri(uri, timeout_seconds=120):
    load_extension()
    options = {"uri": True, "isolation_level": None, "check_same_thread": False}
    return contextlib.closing(sqlite3.connect(uri, timeout_seconds, **options))


def open_database(server, name="test", timeout_seconds=120):
    return open_uri(make_uri(server, name), timeout_seconds)


def query_value(connection, statement):
    [(value,)] = connection.execute(statement).fetchall()
    return value


def assert_integrity(connection):
    assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def create_rows(connection, row_count, table="items"):
    """Creates a table of rows of about 1 KB, each with revision 0."""
    connection.execute(
        f"""CREATE TABLE {table} AS
            WITH numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {row_count})
            SELECT 0 AS revision, randomblob(1000) AS payload FROM numbers"""
    )


def get_revisions(connection, table="items"):
    """Returns the row count of each revision."""
    return dict(connection.execute(f"SELECT revision, count(*) FROM {table} GROUP BY 1"))


def get_volume_sizes(server):
    """Returns the page count of each file of the VFS, by name."""
    return {
        volume["name"].removeprefix("sqlite."): volume["page_count"]
        for volume in server.execute_json_command("VOLUME.LIST")
        if volume["name"] != "main"
    }


def run_script_and_pause(server, script):
    with open_database(server) as connection:
        connection.executescript(script)
        signal.pause()


def advance_commit_until(condition, server, checkpointer_pid):
    """Runs volume operations and writes in turn. The checkpointer is stopped before and after."""

    def advance_commit():
        with pause_wal_writer(server):
            if condition():
                return True
            os.kill(checkpointer_pid, signal.SIGCONT)
            time.sleep(0.05)
            os.kill(checkpointer_pid, signal.SIGSTOP)
        time.sleep(0.05)
        return False

    wait_until(advance_commit)


def start_child(function, *arguments):
    context = multiprocessing.get_context("fork")
    process = context.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def kill_child(process):
    assert process.exitcode is None
    process.kill()
    process.join()
