"""SQLite's features on the pagepool VFS."""

import os
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.wait import wait_until
from library.scenario import SERVER_OPTIONS
from library.sqlite_client import (
    EXTENSION_PATH,
    assert_integrity,
    create_rows,
    get_revisions,
    get_volume_sizes,
    make_uri,
    open_database,
    open_uri,
    query_value,
)

LARGE_ROW_COUNT = 20_000  # More than two batches.


@pytest.fixture
def server(start_server):
    return start_server(**SERVER_OPTIONS)


@pytest.fixture
def connection(server):
    with open_database(server) as connection:
        yield connection


def run_shell(*commands, cwd=None):
    script = "\n".join([".log stderr", f".load {EXTENSION_PATH}", *commands])
    return subprocess.run(["sqlite3"], input=script, capture_output=True, text=True, cwd=cwd)


def test_vfs_methods_follow_their_specification(server):
    command = [BUILD_DIRECTORY / "sqlite_vfs_driver", EXTENSION_PATH, server.socket_path]
    subprocess.run(command, check=True)


def test_shell_and_python_share_a_database(server, connection):
    create_rows(connection, 10)
    result = run_shell(
        ".open file:test?vfs=pagepool&socket=pagepool.sock",
        ".cd /",
        "UPDATE items SET revision = 1; SELECT count(*) FROM items;",
        cwd=server.socket_path.parent,
    )
    assert (result.stdout, result.stderr) == ("10\n", "")
    assert get_revisions(connection) == {1: 10}


def test_open_failures_name_their_cause(server):
    server.execute_command("VOLUME.CREATE", "sqlite.raw", "8KiB")
    server.execute_command("SET", "sqlite.raw:0", b"x" * 8192)
    causes = {
        "file:test?vfs=pagepool": "no socket parameter",
        make_uri(server) + ".missing": "cannot connect",
        make_uri(server, "a/b"): "no '/'",
        make_uri(server, "a:b"): "invalid volume name",
        make_uri(server, "x" * 109): "at most 108 bytes",
        make_uri(server) + "&mode=rw": "does not exist",
        make_uri(server, "raw"): "not written by this VFS",
    }
    for uri, expected_text in causes.items():
        assert expected_text in run_shell(f".open {uri}").stderr
    assert get_volume_sizes(server) == {"raw": 1}


@pytest.mark.parametrize("pool_page_size", ["4KiB", "8KiB", "32KiB"])
def test_vacuum_converts_between_all_page_sizes(start_server, pool_page_size):
    server = start_server(**SERVER_OPTIONS, page_size=pool_page_size)
    with (
        open_database(server) as writer,
        open_database(server) as reader,
    ):
        create_rows(writer, 5000)
        for revision, page_size in enumerate([512, 65536, 1024, 32768, 2048, 16384, 4096, 8192]):
            writer.executescript(f"PRAGMA page_size = {page_size}; VACUUM")
            writer.execute("UPDATE items SET revision = ?", [revision])
            assert get_revisions(reader) == {revision: 5000}
            assert query_value(reader, "PRAGMA page_size") == page_size
            assert_integrity(reader)


@pytest.mark.parametrize("auto_vacuum", ["none", "full"])
def test_volume_grows_and_shrinks_with_the_database(server, connection, auto_vacuum):
    connection.execute(f"PRAGMA auto_vacuum = {auto_vacuum}")
    create_rows(connection, LARGE_ROW_COUNT)
    assert get_volume_sizes(server)["test"] > 2500
    connection.execute("DELETE FROM items WHERE rowid > 10")
    if auto_vacuum == "none":
        connection.execute("VACUUM")
    assert get_volume_sizes(server)["test"] < 100
    with open_database(server) as reader:
        assert get_revisions(reader) == {0: 10}
        assert_integrity(reader)


@pytest.mark.parametrize("locking_mode", ["normal", "exclusive"])
@pytest.mark.parametrize("journal_mode", ["delete", "truncate", "persist", "memory"])
def test_commit_rollback_and_savepoint_at_both_sizes(server, journal_mode, locking_mode):
    for name, row_count in [("small", 10), ("large", LARGE_ROW_COUNT)]:
        with open_database(server, name) as writer:
            assert query_value(writer, f"PRAGMA journal_mode = {journal_mode}") == journal_mode
            writer.execute(f"PRAGMA locking_mode = {locking_mode}")
            create_rows(writer, row_count)
            writer.executescript(
                """BEGIN; UPDATE items SET revision = 100; ROLLBACK;
                   BEGIN; UPDATE items SET revision = revision + 1;
                   SAVEPOINT inner; DELETE FROM items; ROLLBACK TO inner; COMMIT;
                   BEGIN; INSERT INTO items SELECT * FROM items; ROLLBACK;"""
            )
        with open_database(server, name) as reader:
            assert get_revisions(reader) == {1: row_count}
            assert_integrity(reader)
    assert set(get_volume_sizes(server)) == {"small", "large"}


def test_wal_database_is_imported_by_vacuum_and_by_backup(server, connection, tmp_path):
    create_rows(connection, 3)
    with open_uri(f"file:{tmp_path}/source.db") as source:
        source.execute("PRAGMA journal_mode = WAL")
        create_rows(source, 100)
        source.backup(connection)
        assert get_revisions(connection) == {0: 100}
        source.execute("VACUUM INTO ?", [make_uri(server, "imported")])
    with open_database(server, "imported") as imported:
        imported.execute("VACUUM INTO ?", [f"file:{tmp_path}/exported.db?vfs=unix"])
    with open_uri(f"file:{tmp_path}/exported.db") as exported:
        assert get_revisions(exported) == {0: 100}


@pytest.mark.parametrize("is_pagepool_main", [True, False])
def test_transaction_that_also_writes_another_vfs_is_refused(server, tmp_path, is_pagepool_main):
    uris = [f"file:{tmp_path}/plain.db?vfs=unix", make_uri(server)]
    with open_uri(uris[is_pagepool_main]) as connection:
        connection.execute("ATTACH ? AS other", [uris[not is_pagepool_main]])
        create_rows(connection, 3)
        create_rows(connection, 3, "other.items")
        with pytest.raises(sqlite3.OperationalError):
            connection.executescript("BEGIN; DELETE FROM items; DELETE FROM other.items; COMMIT")
        assert get_revisions(connection) == get_revisions(connection, "other.items") == {0: 3}


def test_connection_works_in_any_thread_and_ended_threads_detach(server):
    with open_database(server) as connection:
        create_rows(connection, 1)
        for _ in range(20):
            with ThreadPoolExecutor() as executor:
                executor.submit(connection.execute, "UPDATE items SET revision = revision + 1")
        assert get_revisions(connection) == {20: 1}

    def get_slot_counts():
        entries = [entry for entry in server.get_processes() if entry["role"] == "attached"]
        return {entry["pid"]: entry["slot_count"] for entry in entries}

    wait_until(lambda: get_slot_counts() == {os.getpid(): 1})


def test_deleted_volume_is_an_error_and_not_an_empty_database(server, connection):
    create_rows(connection, 1)
    server.execute_command("VOLUME.DELETE", "sqlite.test")
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        get_revisions(connection)
