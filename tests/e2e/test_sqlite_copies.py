"""SQLite databases that are restored, adopted or exported, also in the middle of a commit."""

import contextlib
import os
import shutil
import signal
import sqlite3

import pytest

from harness.binaries import run_cli
from harness.processes import pause_processes
from harness.wait import wait_until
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

SMALL_SERVER_OPTIONS = {
    "volume": "main=8KiB",
    "wal_size": "33MiB",
    "pool_size": "64MiB",
    "workers": 1,
    "stall_timeout": "60s",
}


@pytest.fixture
def server(start_server):
    return start_server(**SMALL_SERVER_OPTIONS)


def create_database(server, name, row_count=10):
    with open_database(server, name) as connection:
        create_rows(connection, row_count)


def read_revisions(server, name):
    with open_database(server, name) as connection:
        assert_integrity(connection)
        return get_revisions(connection)


def open_file(path):
    return contextlib.closing(sqlite3.connect(path, isolation_level=None))


def read_file_revisions(path):
    with open_file(path) as connection:
        assert_integrity(connection)
        return get_revisions(connection)


def run_volume_command(directory, *arguments, **options):
    return run_cli("volume", *arguments, "--data-dir", directory, **options)


def start_commit(server, other_uri):
    script = f"""ATTACH '{other_uri}' AS other; PRAGMA other.cache_size = 100000; BEGIN;
                 UPDATE main.items SET revision = 1; UPDATE other.items SET revision = 1; COMMIT"""
    return start_child(run_script_and_pause, server, script)


def start_blocked_commit(server, other_uri, observed_server, observed_name):
    """Returns a writer that has stored `observed_name`. The checkpointer of `server` stays stopped,
    so the writer cannot complete another volume operation there."""
    key = f"sqlite.{observed_name}:1"
    old_page = observed_server.execute_command("GET", key)
    [checkpointer_pid] = server.get_pids("checkpointer")

    def is_stored():
        return observed_server.execute_command("GET", key) != old_page

    os.kill(checkpointer_pid, signal.SIGSTOP)
    writer = start_commit(server, other_uri)
    advance_commit_until(is_stored, server, checkpointer_pid)
    return writer


def crash_during_commit(server, other_uri, observed_server, observed_name):
    """Kills `server` at its first volume operation after `observed_name` has been stored."""
    kill_child(start_blocked_commit(server, other_uri, observed_server, observed_name))
    server.kill()


def delete_super_journal(server):
    [name] = [name for name in get_volume_sizes(server) if "-mj" in name]
    server.execute_command("VOLUME.DELETE", f"sqlite.{name}")


@pytest.fixture
def restore_copy(create_server, tmp_path):
    def restore(server):
        run_cli("backup", tmp_path / "backup", "--data-dir", server.data_directory)
        copy = create_server(**SMALL_SERVER_OPTIONS)
        run_cli("restore", tmp_path / "backup", "--data-dir", copy.data_directory)
        return copy.start()

    return restore


@pytest.mark.parametrize(
    ("stored_name", "is_committed", "is_original_lost"),
    [
        ("test", False, False),
        ("other", False, False),
        ("other", False, True),
        ("other", True, True),
    ],
)
def test_restored_copy_resolves_its_own_super_journal(
    server, restore_copy, tmp_path, stored_name, is_committed, is_original_lost
):
    names = ["test", "other"]
    for name in names:
        create_database(server, name)
    alias_path = server.log_path.parent / "alias.sock"
    alias_path.symlink_to(server.socket_path)
    crash_during_commit(server, f"file:other?vfs=pagepool&socket={alias_path}", server, stored_name)
    copy = restore_copy(server)
    if is_original_lost:
        shutil.rmtree(server.data_directory)
    else:
        server.start()
        assert [read_revisions(server, name) for name in names] == [{0: 10}] * 2
    if is_committed:
        delete_super_journal(copy)
    expected = [{int(is_committed): 10}] * 2

    copy.run_cli("backup", tmp_path / "hot")
    for name in names:
        run_volume_command(tmp_path / "hot", "export", f"sqlite.{name}", tmp_path / name)
    assert [read_revisions(copy, name) for name in names] == expected
    assert sorted(get_volume_sizes(copy)) == sorted(names)
    assert [read_file_revisions(tmp_path / name) for name in names] == expected


@pytest.mark.parametrize("journal_mode", ["delete", "truncate", "persist"])
def test_first_write_replaces_the_journal_of_a_committed_transaction(server, journal_mode):
    for name in ("test", "other"):
        create_database(server, name)
    with open_database(server, "other") as survivor:
        survivor.executescript(f"PRAGMA journal_mode = {journal_mode}; SELECT * FROM items")
        crash_during_commit(server, make_uri(server, "other"), server, "other")
        delete_super_journal(server.start())
        assert "other-journal" in get_volume_sizes(server)
        survivor.execute("UPDATE items SET revision = revision + 1")
    assert read_revisions(server, "other") == {2: 10}
    assert "other-journal" not in get_volume_sizes(server)


def test_transaction_over_two_instances_is_rolled_back_in_both(server, start_server):
    other_server = start_server(**SMALL_SERVER_OPTIONS)
    for instance in (server, other_server):
        create_database(instance, "test")
    journal_key = "sqlite.test-journal:0"
    with pause_processes(other_server.get_pids("checkpointer")):
        old_page = server.execute_command("GET", "sqlite.test:1")
        writer = start_commit(server, make_uri(other_server))
        wait_until(lambda: server.execute_command("GET", "sqlite.test:1") != old_page)
        os.kill(*server.get_pids("checkpointer"), signal.SIGSTOP)
    # The complete journals have the same size.
    header = server.execute_command("GET", journal_key)[:24]
    wait_until(lambda: "test-journal" in get_volume_sizes(other_server))
    wait_until(lambda: other_server.execute_command("GET", journal_key)[:24] == header)
    kill_child(writer)
    server.restart(kill=True)
    assert [read_revisions(instance, "test") for instance in (server, other_server)] == [
        {0: 10}
    ] * 2
    assert list(get_volume_sizes(server)) == ["test"]


def test_partly_stored_database_does_not_depend_on_another_instance(server, start_server):
    """A backup of `other_server` can have this state, while `server` completes the commit."""
    other_server = start_server(**SMALL_SERVER_OPTIONS)
    create_database(server, "test")
    create_database(other_server, "test", 40_000)
    client = other_server.connect()
    old_page = client.get("sqlite.test:100")
    writer = start_blocked_commit(server, make_uri(other_server), server, "test")
    while client.get("sqlite.test:100") == old_page:
        assert writer.is_alive()
    kill_child(writer)
    server.restart(kill=True)  # Discards the super-journal's deletion, if it was submitted.
    delete_super_journal(server)
    assert read_revisions(other_server, "test") in ({0: 40_000}, {1: 40_000})


@pytest.mark.parametrize(("page_size", "journal_mode"), [(512, "persist"), (65536, "wal")])
def test_adopted_database_is_readable_and_exported_identically(
    server, tmp_path, page_size, journal_mode
):
    path = tmp_path / "shop.db"
    with open_file(path) as connection:
        connection.executescript(
            f"PRAGMA page_size={page_size}; PRAGMA journal_mode={journal_mode}"
        )
        create_rows(connection, 9000)
    contents = path.read_bytes()
    server.stop()
    for _ in range(2):  # The second time repeats an adoption that was killed before the removal.
        path.write_bytes(contents)
        run_volume_command(server.data_directory, "adopt", "sqlite.shop", path)
        assert not path.exists()
    run_volume_command(server.data_directory, "export", "sqlite.shop", tmp_path / "same.db")
    assert (tmp_path / "same.db").read_bytes() == contents

    assert read_revisions(server.start(), "shop") == {0: 9000}
    with open_database(server, "shop") as connection:
        connection.executescript("DELETE FROM items WHERE rowid > 8000; VACUUM")
    server.stop()
    run_volume_command(server.data_directory, "export", "sqlite.shop", tmp_path / "new.db")
    assert read_file_revisions(tmp_path / "new.db") == {0: 8000}


def test_export_includes_the_commits_in_the_wal(server, tmp_path):
    with open_database(server) as connection, open_database(server, "empty"):
        create_rows(connection, 10)
        connection.executescript("PRAGMA journal_mode = wal; UPDATE items SET revision = 1")
        server.run_cli("backup", tmp_path / "backup")
    result = run_volume_command(tmp_path / "backup", "export", "sqlite.test", tmp_path / "test.db")
    assert "test.db-wal' is part of the database" in result.stdout
    assert read_file_revisions(tmp_path / "test.db") == {1: 10}
    run_volume_command(tmp_path / "backup", "export", "sqlite.empty", tmp_path / "empty.db")
    assert (tmp_path / "empty.db").read_bytes() == b""


def test_wal_beside_a_copy_of_its_database_is_refused_and_kept(server, tmp_path):
    create_database(server, "test")
    script = "PRAGMA journal_mode = wal; UPDATE items SET revision = 1"
    writer = start_child(run_script_and_pause, server, script)
    wait_until(lambda: "test-wal" in get_volume_sizes(server))
    wait_until(lambda: any(server.execute_command("GET", "sqlite.test-wal:2")))
    kill_child(writer)
    server.execute_command("VOLUME.CREATE", "copy", "1MiB")
    for index in range(get_volume_sizes(server)["test"]):
        page = server.execute_command("GET", f"sqlite.test:{index}")
        server.execute_command("SET", f"copy:{index}", page)
    server.execute_command("VOLUME.DELETE", "sqlite.test")
    server.execute_command("VOLUME.RENAME", "copy", "sqlite.test")
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        read_revisions(server, "test")
    server.stop()
    arguments = "export", "sqlite.test", tmp_path / "test.db"
    result = run_volume_command(server.data_directory, *arguments, expected_exit_code=1)
    assert "'sqlite.test-wal' was written for another database" in result.stderr


def test_raw_pages_of_a_database_volume_are_adopted_unchanged(server, tmp_path):
    create_database(server, "test")
    server.execute_command("VOLUME.RENAME", "sqlite.test", "raw")
    server.stop()
    run_volume_command(server.data_directory, "export", "raw", tmp_path / "raw")
    run_volume_command(server.data_directory, "adopt", "sqlite.test", tmp_path / "raw")
    assert read_revisions(server.start(), "test") == {0: 10}


def test_adopt_and_export_refuse_to_separate_or_mix_databases_and_their_logs(server, tmp_path):
    create_database(server, "test")
    server.execute_command("VOLUME.CREATE", "sqlite.old-wal", "8KiB")
    server.stop()
    for name in ("plain", "logged", "journaled"):
        with open_file(tmp_path / name) as connection:
            create_rows(connection, 10)
    for name in ("logged-wal", "journaled-journal", "output-wal", "text"):
        (tmp_path / name).write_bytes(b"x" * 8192)
    files = {path: path.read_bytes() for path in tmp_path.iterdir()}
    for command, volume_name, file_name, expected_text in [
        ("adopt", "sqlite.new", "logged", "logged-wal"),
        ("adopt", "raw", "logged", "logged-wal"),
        ("adopt", "sqlite.new", "journaled", "journaled-journal"),
        ("adopt", "sqlite.new", "text", "not a SQLite database"),
        ("adopt", "sqlite.old", "plain", "sqlite.old-wal"),
        ("adopt", "sqlite." + "n" * 109, "plain", "1 to 108 bytes"),
        ("adopt", "sqlite.test-journal", "plain", "must not end with"),
        ("adopt", "sqlite.test", "plain", "already exists"),
        ("export", "sqlite.test", "output", "output-wal': the file exists"),
    ]:
        arguments = (server.data_directory, command, volume_name, tmp_path / file_name)
        assert expected_text in run_volume_command(*arguments, expected_exit_code=1).stderr
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == files
