"""Transactions over several databases for which SQLite writes no super-journal."""

import contextlib
import ctypes
import itertools
import os
import random
import resource
import shutil
import signal
import sqlite3
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness.binaries import run_cli
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import PAGE_SIZE_BYTES
from harness.processes import pause_processes
from harness.wait import wait_until
from library.scenario import (
    SERVER_OPTIONS,
    pause_wal_writer,
    restore_server,
    wait_for_pending_request,
)
from library.sqlite_client import (
    EXTENSION_PATH,
    advance_commit_until,
    assert_integrity,
    create_rows,
    get_revisions,
    get_volume_sizes,
    kill_child,
    make_uri,
    open_database,
    open_uri,
    query_value,
    start_child,
)

UPDATES = """BEGIN IMMEDIATE; UPDATE first.items SET revision = revision + 1;
             UPDATE second.items SET revision = revision + 1"""
EXCLUSIVE = "PRAGMA locking_mode = exclusive"
WAL = "PRAGMA journal_mode = wal"
SETTINGS = {
    "delete": "",
    "memory": "PRAGMA journal_mode = memory",
    "wal": WAL,
    "wal_and_persist": "PRAGMA first.journal_mode = wal; PRAGMA second.journal_mode = persist",
    "truncate_and_wal": "PRAGMA first.journal_mode = truncate; PRAGMA second.journal_mode = wal",
    "exclusive_off": f"{EXCLUSIVE}; PRAGMA journal_mode = off",
    "exclusive_shared_index": f"{WAL}; BEGIN IMMEDIATE; COMMIT; {EXCLUSIVE}",
    "private_index": f"{EXCLUSIVE}; {WAL}",
}


@pytest.fixture
def server(start_server):
    return start_server(**SERVER_OPTIONS, stall_timeout="60s")


@pytest.fixture
def second_server(start_server):
    return start_server(**SERVER_OPTIONS, stall_timeout="60s")


def attach_databases(connection, server, settings="", second_server=None):
    connection.executescript(
        f"""ATTACH '{make_uri(server, "first")}' AS first;
            ATTACH '{make_uri(second_server or server, "second")}' AS second; {settings}"""
    )


def create_tables(connection, row_count):
    for table in "first.items", "second.items":
        create_rows(connection, row_count, table)


def get_common_revisions(connection):
    revisions = get_revisions(connection, "first.items")
    assert get_revisions(connection, "second.items") == revisions
    assert_integrity(connection)
    return revisions


def begin_updates(connection, *arguments):
    """`arguments` are for attach_databases()."""
    attach_databases(connection, *arguments)
    create_tables(connection, 10)
    connection.executescript(UPDATES)


def start_stopped_commit(main_uri, *arguments, prepare_child=lambda: None):
    """Returns a child, stopped before its commit. `arguments` are for attach_databases()."""

    def commit_after_stop():
        prepare_child()
        with open_uri(main_uri) as connection:
            begin_updates(connection, *arguments)
            signal.raise_signal(signal.SIGSTOP)
            connection.commit()
            signal.pause()

    writer = start_child(commit_after_stop)
    os.waitid(os.P_PID, writer.pid, os.WSTOPPED)
    return writer


def kill_in_first_write(server, writer):
    with pause_wal_writer(server):
        os.kill(writer.pid, signal.SIGCONT)
        wait_until(lambda: "futex" in Path(f"/proc/{writer.pid}/wchan").read_text())
        kill_child(writer)


@pytest.mark.parametrize("mode", SETTINGS)
def test_first_write_of_a_killed_commit_has_both_databases(server, mode):
    kill_in_first_write(server, start_stopped_commit(":memory:", server, SETTINGS[mode]))
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        assert get_common_revisions(reader) == {1: 10}


@pytest.mark.parametrize(
    "first_statement",
    ["SELECT * FROM items", "PRAGMA user_version = 1", "PRAGMA wal_checkpoint(TRUNCATE)", ""],
    ids=["read", "write", "checkpoint", "close"],
)
def test_wal_index_hides_a_commit_until_its_writer_is_killed(server, first_statement):
    writer = start_stopped_commit(":memory:", server, WAL)
    with open_database(server, "first") as connection:
        assert get_revisions(connection) == {0: 10}
        with pause_wal_writer(server):
            os.kill(writer.pid, signal.SIGCONT)
            wait_until(lambda: "futex" in Path(f"/proc/{writer.pid}/wchan").read_text())
            assert get_revisions(connection) == {0: 10}
            kill_child(writer)
        connection.executescript(first_statement)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        assert get_common_revisions(reader) == {1: 10}


@pytest.mark.parametrize("mode", ["memory", "truncate_and_wal"])
def test_large_commits_are_atomic_under_random_kills(server, mode):
    row_count = 9000  # Over 1,023 pool pages in each database.

    def commit_repeatedly():
        with open_uri(":memory:") as connection:
            attach_databases(connection, server, SETTINGS[mode])
            while True:
                connection.executescript(f"{UPDATES}; COMMIT")

    generator = random.Random(1)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server, SETTINGS[mode])
        create_tables(reader, row_count)
        reader.executescript(f"{UPDATES}; COMMIT")
        for _ in range(4):
            writer = start_child(commit_repeatedly)
            time.sleep(generator.uniform(0.1, 0.5))
            kill_child(writer)
            assert list(get_common_revisions(reader).values()) == [row_count]


def fail_commit_in_second_database(connection, server):
    for name in get_volume_sizes(server):
        if name.startswith("second"):
            server.execute_command("VOLUME.DELETE", f"sqlite.{name}")
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        connection.commit()


@pytest.mark.parametrize(
    ("statements", "has_open_cursor"),
    [
        ("PRAGMA first.user_version = 1", False),
        ("", True),
        ("SAVEPOINT discarded; CREATE TABLE scratch (value); ROLLBACK TO discarded", False),
    ],
    ids=["first_page", "open_cursor", "unloaded_schema"],
)
def test_failed_commit_changes_no_database_with_a_private_index(
    server, statements, has_open_cursor
):
    """SQLite cannot undo that phase one, so the connection must return none of its pages."""
    with open_uri(":memory:") as connection:
        begin_updates(connection, server, SETTINGS["private_index"])
        for statement in statements.split(";"):
            connection.execute(statement)
        if has_open_cursor:
            cursor = connection.execute("SELECT revision FROM first.items")
            assert cursor.fetchone() == (1,)
        fail_commit_in_second_database(connection, server)
        if has_open_cursor:
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                cursor.fetchall()
            cursor.close()
        for query in "SELECT revision FROM first.items LIMIT 1", "PRAGMA first.user_version":
            with contextlib.suppress(sqlite3.OperationalError):
                assert query_value(connection, query) == 0
    with open_database(server, "first") as connection:
        assert get_revisions(connection) == {0: 10}
        assert query_value(connection, "PRAGMA user_version") == 0
        assert_integrity(connection)


@pytest.mark.parametrize(
    ("mode", "instance_count"),
    [(mode, 1) for mode in SETTINGS if mode != "private_index"] + [("wal", 2), ("memory", 2)],
)
def test_failure_of_the_second_database_rolls_the_first_back(
    server, start_server, mode, instance_count
):
    second_server = start_server(**SERVER_OPTIONS) if instance_count == 2 else server
    with open_uri(":memory:") as connection:
        begin_updates(connection, server, SETTINGS[mode], second_server)
        fail_commit_in_second_database(connection, second_server)
        assert get_revisions(connection, "first.items") == {0: 10}
        connection.execute("UPDATE first.items SET revision = 7 WHERE rowid = 1")
    with open_database(server, "first") as connection:
        assert get_revisions(connection) == {0: 9, 7: 1}


@pytest.mark.parametrize(
    ("settings", "has_open_cursor"),
    [("PRAGMA first.wal_checkpoint(TRUNCATE)", False), (EXCLUSIVE, False), ("", True)],
    ids=["empty_wal", "exclusive", "open_cursor"],
)
def test_failed_commit_leaves_no_truncated_page_in_the_cache(server, settings, has_open_cursor):
    """The changed pages that auto_vacuum cuts off have no frames, so no rollback evicts them."""
    with open_uri(":memory:") as connection:
        attach_databases(connection, server, f"PRAGMA first.auto_vacuum = full; {WAL}")
        create_tables(connection, 100)
        connection.executescript(
            f"""{settings}; BEGIN; DELETE FROM first.items WHERE rowid > 50;
                UPDATE second.items SET revision = 1"""
        )
        cursor = connection.execute("SELECT revision FROM first.items")
        if not has_open_cursor:
            cursor.close()
        fail_commit_in_second_database(connection, server)
        assert get_revisions(connection, "first.items") == {0: 100}
        cursor.close()
        connection.execute("UPDATE first.items SET revision = 2")
    with open_database(server, "first") as connection:
        assert get_revisions(connection) == {2: 100}
        assert_integrity(connection)


@pytest.mark.parametrize("settings", ["", "PRAGMA first.locking_mode = exclusive"])
def test_failed_lock_of_the_second_database_rolls_the_first_back(server, settings):
    """The first write to an empty WAL takes another read lock, which a rename fails."""
    with open_uri(":memory:") as connection:
        attach_databases(connection, server, WAL)
        create_tables(connection, 10)
        connection.executescript(f"{settings}; PRAGMA second.wal_checkpoint(TRUNCATE); {UPDATES}")
        server.execute_command("VOLUME.RENAME", "sqlite.second", "sqlite.renamed")
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.commit()
        assert get_revisions(connection, "first.items") == {0: 10}
    with open_database(server, "first") as connection:
        assert get_revisions(connection) == {0: 10}


@contextlib.contextmanager
def begin_updates_in_shared_cache(server, journal_mode):
    """Yields a connection whose transaction takes no lock, because another has kept them."""
    with open_uri(":memory:") as owner, open_uri(":memory:") as connection:
        for name, user in itertools.product(["first", "second"], [owner, connection]):
            user.execute(f"ATTACH '{make_uri(server, name)}&cache=shared' AS {name}")
        owner.execute(f"PRAGMA journal_mode = {journal_mode}")
        create_tables(owner, 10)
        owner.executescript(f"{EXCLUSIVE}; {UPDATES}; COMMIT")
        connection.executescript(UPDATES)
        yield connection


@pytest.mark.parametrize("journal_mode", ["wal", "memory"])
def test_commit_is_atomic_with_the_locks_of_another_connection(server, journal_mode):
    def commit_after_stop():
        with begin_updates_in_shared_cache(server, journal_mode) as connection:
            signal.raise_signal(signal.SIGSTOP)
            connection.commit()
            signal.pause()

    writer = start_child(commit_after_stop)
    os.waitid(os.P_PID, writer.pid, os.WSTOPPED)
    kill_in_first_write(server, writer)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        assert get_common_revisions(reader) == {2: 10}


@pytest.mark.parametrize("journal_mode", ["wal", "memory"])
def test_failed_commit_is_undone_with_the_locks_of_another_connection(server, journal_mode):
    with begin_updates_in_shared_cache(server, journal_mode) as connection:
        fail_commit_in_second_database(connection, server)
        assert get_revisions(connection, "first.items") == {1: 10}
    with open_database(server, "first") as connection:
        assert get_revisions(connection) == {1: 10}


def test_failed_read_of_the_second_database_rolls_the_first_back(server):
    """The commit reads the last pages, to move them to the freed ones."""
    with open_uri(":memory:") as connection:
        attach_databases(connection, server, f"PRAGMA second.auto_vacuum = full; {WAL}")
        create_tables(connection, 100)
        connection.executescript(
            """BEGIN; UPDATE first.items SET revision = 1;
               DELETE FROM second.items WHERE rowid < 20; PRAGMA shrink_memory"""
        )
        fail_commit_in_second_database(connection, server)
        assert get_revisions(connection, "first.items") == {0: 100}


SNAPSHOT_OUTLASTS_COMMIT = pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="SQLite keeps the commit in an open snapshot"
)


@pytest.mark.parametrize(
    "has_open_cursor", [False, pytest.param(True, marks=SNAPSHOT_OUTLASTS_COMMIT)]
)
def test_lack_of_memory_in_the_second_database_rolls_the_first_back(server, has_open_cursor):
    """The commit needs memory to move the last pages to the freed ones. No VFS call fails."""

    def fail_commit():
        library = ctypes.CDLL("libsqlite3.so.0")
        library.sqlite3_memory_used.restype = ctypes.c_int64
        settings = f"PRAGMA second.auto_vacuum = full; PRAGMA second.cache_spill = off; {WAL}"
        with open_uri(":memory:") as connection:
            attach_databases(connection, server, settings)
            create_rows(connection, 500, "second.filler")
            create_tables(connection, 1000)
            connection.executescript(
                """PRAGMA secure_delete = off; BEGIN; UPDATE first.items SET revision = 1;
                   DELETE FROM second.filler; PRAGMA shrink_memory"""
            )
            cursor = connection.execute("SELECT revision FROM first.items")
            if not has_open_cursor:
                cursor.close()
            library.sqlite3_hard_heap_limit64(ctypes.c_int64(library.sqlite3_memory_used() + 30000))
            with pytest.raises(MemoryError):
                connection.commit()
            library.sqlite3_hard_heap_limit64(ctypes.c_int64(0))
            connection.execute("UPDATE first.items SET revision = revision + 7 WHERE rowid = 1")
            cursor.close()

    child = start_child(fail_commit)
    child.join()
    assert child.exitcode == 0
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        assert_integrity(reader)
        assert get_revisions(reader, "second.items") == {0: 1000}
        with mark_bug_assertion():
            assert get_revisions(reader, "first.items") == {0: 999, 7: 1}


@pytest.mark.parametrize("locking_mode", ["normal", "exclusive"])
@pytest.mark.parametrize("journal_mode", ["delete", "memory", "wal"])
def test_rollback_of_spilled_pages_is_no_commit(server, locking_mode, journal_mode):
    settings = f"""PRAGMA locking_mode = {locking_mode}; PRAGMA journal_mode = {journal_mode};
                   PRAGMA first.cache_size = 2; PRAGMA second.cache_size = 2"""
    with open_uri(":memory:") as connection:
        attach_databases(connection, server, settings)
        create_tables(connection, 100)
        connection.executescript(f"{UPDATES}; ROLLBACK; {UPDATES}; COMMIT; {UPDATES}; ROLLBACK")
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        assert get_common_revisions(reader) == {1: 100}


def test_spill_does_not_store_the_header_of_a_commit_frame(server):
    """The first database fills the joint write, and the second spills in its last frame."""
    frame_bytes = 24 + 65536
    frame_counts = {"first": 96, "second": 128}

    def get_commit_version(name):
        volume = f"sqlite.{name}-wal"
        [size_bytes] = struct.unpack_from("<Q", server.execute_command("GET", f"{volume}:0"), 16)
        page_number = 1 + (size_bytes - frame_bytes) // PAGE_SIZE_BYTES
        return server.execute_command("PAGE.GET", f"{volume}:{page_number}")[1]

    with open_uri(":memory:") as connection:
        attach_databases(connection, server)
        for name in frame_counts:
            connection.executescript(
                f"""PRAGMA {name}.page_size = 65536; PRAGMA {name}.cache_size = 1000;
                    PRAGMA {name}.journal_mode = wal; CREATE TABLE {name}.blobs (value)"""
            )
        connection.execute("BEGIN")
        for name, frame_count in frame_counts.items():
            size_bytes = (frame_count - 2) * 65532 + 10000
            connection.execute(f"INSERT INTO {name}.blobs VALUES (zeroblob({size_bytes}))")
        connection.commit()
        # A write numbers its pages consecutively, and the first WAL ends with its commit frame.
        block_count = get_commit_version("second") - get_commit_version("first")
        assert 0 <= block_count <= (frame_bytes + 2 * PAGE_SIZE_BYTES) // 4096


@pytest.mark.parametrize("size_limit", [-1, 0])
def test_commits_reuse_the_offsets_of_a_wal_that_another_connection_restarts(server, size_limit):
    with open_uri(":memory:") as writer, open_database(server, "first") as checkpointer:
        attach_databases(writer, server, f"{WAL}; PRAGMA second.journal_size_limit = {size_limit}")
        create_tables(writer, 10)
        for revision in range(1, 5):
            checkpointer.executescript(
                f"PRAGMA user_version; PRAGMA wal_checkpoint; PRAGMA user_version = {revision}"
            )
            writer.executescript(f"PRAGMA second.wal_checkpoint; {UPDATES}; COMMIT")
            assert get_revisions(checkpointer) == get_common_revisions(writer) == {revision: 10}


def interrupt_commit_over_two_instances(writer, first, second, is_decided):
    """Kills `writer`, and the server of its pending write, which decides or applies the record."""

    def signal_wal_writer(server, signal_number):
        os.kill(*server.get_pids("wal_writer"), signal_number)

    waiting_server, other_server = second, first
    signal_wal_writer(waiting_server, signal.SIGSTOP)
    os.kill(writer.pid, signal.SIGCONT)
    wait_for_pending_request(waiting_server)
    for _ in range(2 if is_decided else 1):
        waiting_server, other_server = other_server, waiting_server
        signal_wal_writer(waiting_server, signal.SIGSTOP)
        signal_wal_writer(other_server, signal.SIGCONT)
        wait_for_pending_request(waiting_server)
    kill_child(writer)
    waiting_server.restart(kill=True)


def list_protocol_volumes(*servers):
    names = [name for server in servers for name in get_volume_sizes(server)]
    return [name for name in names if name.startswith("sqlite-")]


@pytest.mark.parametrize(
    ("mode", "is_decided", "reader_settings"),
    [
        ("wal", False, ""),
        ("wal", True, ""),
        ("private_index", True, EXCLUSIVE),
        ("delete", False, ""),
        ("exclusive_off", True, ""),
    ],
    ids=["wal-undecided", "wal", "private_index", "delete-undecided", "exclusive_off"],
)
def test_commit_over_two_instances_is_atomic(
    server, second_server, mode, is_decided, reader_settings
):
    writer = start_stopped_commit(":memory:", server, SETTINGS[mode], second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided)
    assert len(list_protocol_volumes(server, second_server)) == 2
    with open_uri(":memory:") as reader:
        reader.execute(reader_settings)
        attach_databases(reader, server, "", second_server)
        assert get_common_revisions(reader) == {int(is_decided): 10}
        assert list_protocol_volumes(server, second_server) == []
        reader.executescript(f"{UPDATES}; COMMIT")
        assert list_protocol_volumes(server, second_server) == []
    with open_database(second_server, "second") as connection:
        assert get_revisions(connection) == {is_decided + 1: 10}


def test_open_connection_needs_the_instance_that_decides_a_commit(server, second_server):
    writer = start_stopped_commit(":memory:", server, WAL, second_server)
    with open_database(second_server, "second") as connection:
        assert get_revisions(connection) == {0: 10}
        interrupt_commit_over_two_instances(writer, server, second_server, is_decided=True)
        server.stop()
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            get_revisions(connection)
        server.start()
        assert get_revisions(connection) == {1: 10}


@pytest.mark.parametrize("mode", ["wal", "memory"])
def test_restored_backup_discards_a_record_without_the_deciding_instance(
    server, second_server, create_server, tmp_path, mode
):
    writer = start_stopped_commit(":memory:", server, SETTINGS[mode], second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=True)
    server.stop()
    second_server.run_cli("backup", tmp_path / "backup")
    copy = create_server()
    run_cli("restore", tmp_path / "backup", "--data-dir", copy.data_directory)
    with open_database(copy.start(), "second") as connection:
        assert get_revisions(connection) == {0: 10}
        assert_integrity(connection)
    assert list_protocol_volumes(copy) == []


@pytest.mark.parametrize("mode", ["wal", "memory"])
def test_export_refuses_a_record_unless_it_is_in_a_backup(server, second_server, tmp_path, mode):
    def export_database(directory, **options):
        path = tmp_path / "second.db"
        return run_cli(
            "volume", "export", "sqlite.second", path, "--data-dir", directory, **options
        )

    writer = start_stopped_commit(":memory:", server, SETTINGS[mode], second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=True)
    second_server.run_cli("backup", tmp_path / "backup")
    second_server.stop()
    result = export_database(second_server.data_directory, expected_exit_code=1)
    assert "read the database once while both servers run" in result.stderr
    assert "may lack the unfinished transaction" in export_database(tmp_path / "backup").stdout
    with open_uri(f"file:{tmp_path}/second.db") as exported:
        assert get_revisions(exported) == {0: 10}


def move_volume_directory(server):
    """Gives it another inode, as a move to another file system does."""
    directory = server.data_directory / "volumes"
    shutil.copytree(directory.rename(directory.with_name("old")), directory)


def assert_recovery_waits_for_start(coordinator, participant, replacement=None):
    """The commit is decided. `replacement` runs at the socket path of the stopped `coordinator`."""
    with open_database(participant, "second") as connection:
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            get_revisions(connection)
        if replacement:
            replacement.stop()
        coordinator.start()
        assert get_revisions(connection) == {1: 10}


def test_moved_data_directory_needs_the_instance_that_decides_a_commit(server, second_server):
    writer = start_stopped_commit(":memory:", server, WAL, second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=True)
    server.stop()
    second_server.stop()
    move_volume_directory(second_server)
    second_server.start().resize_pool("256MiB")  # It raises the generation, as a restore does.
    assert_recovery_waits_for_start(server, second_server)


def test_restore_with_the_log_needs_the_instance_that_decides_a_commit(
    server, start_server, tmp_path
):
    second = start_server(**SERVER_OPTIONS, stall_timeout="60s", wal_dir=tmp_path / "log")
    writer = start_stopped_commit(":memory:", server, WAL, second)
    interrupt_commit_over_two_instances(writer, server, second, is_decided=True)
    second.run_cli("backup", tmp_path / "backup")
    server.stop()
    second.stop()
    shutil.rmtree(second.data_directory)
    paths = ("--data-dir", second.data_directory, "--wal-dir", tmp_path / "log")
    run_cli("restore", tmp_path / "backup", *paths)
    assert_recovery_waits_for_start(server, second.start())
    second.stop()
    shutil.rmtree(tmp_path / "log")


def test_backups_of_both_instances_complete_a_decided_commit(server, second_server, tmp_path):
    writer = start_stopped_commit(":memory:", server, WAL, second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=True)
    for name, instance in ("first", server), ("second", second_server):
        instance.run_cli("backup", tmp_path / name)
        restore_server(instance, tmp_path / name)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server, "", second_server)
        assert get_common_revisions(reader) == {1: 10}


def test_another_instance_at_the_socket_path_decides_no_commit(server, second_server, start_server):
    writer = start_stopped_commit(":memory:", server, WAL, second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=True)
    server.stop()
    replacement = start_server(**SERVER_OPTIONS, socket_path=server.socket_path)
    assert_recovery_waits_for_start(server, second_server, replacement)


def test_moved_instance_still_decides_a_rollback(server, second_server):
    writer = start_stopped_commit(":memory:", server, WAL, second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=False)
    server.stop()
    move_volume_directory(server)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server.start(), "", second_server)
        assert get_common_revisions(reader) == {0: 10}


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="a copy cannot be told from a moved directory"
)
def test_copied_data_directory_rolls_back_without_the_deciding_instance(
    server, second_server, create_server
):
    writer = start_stopped_commit(":memory:", server, WAL, second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=False)
    server.stop()
    second_server.stop()
    copy = create_server(**SERVER_OPTIONS)
    subprocess.run(["cp", "-a", second_server.data_directory, copy.data_directory], check=True)
    with (
        open_database(copy.start(), "second") as connection,
        mark_bug_assertion(sqlite3.OperationalError),
    ):
        assert get_revisions(connection) == {0: 10}


def test_record_is_void_after_a_commit_that_has_ignored_it(server, second_server):
    """The renamed record is as invisible as it is to the extension of release 0.4.0."""
    writer = start_stopped_commit(":memory:", server, SETTINGS["exclusive_off"], second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=True)
    [record_name] = list_protocol_volumes(second_server)
    second_server.execute_command("VOLUME.RENAME", record_name, "hidden")
    with open_database(second_server, "second") as connection:
        connection.execute("PRAGMA user_version = 7")
        second_server.execute_command("VOLUME.RENAME", "hidden", record_name)
        assert get_revisions(connection) == {0: 10}
    assert list_protocol_volumes(server, second_server) == []


def test_super_journal_decides_a_wal_in_another_instance(server, second_server):
    settings = "PRAGMA second.journal_mode = wal"
    writer = start_stopped_commit(make_uri(server), server, settings, second_server)
    interrupt_commit_over_two_instances(writer, server, second_server, is_decided=False)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server, "", second_server)
        assert get_common_revisions(reader) == {0: 10}


@pytest.mark.parametrize(
    ("journal_mode", "earlier_settings"),
    [("wal", ""), ("memory", ""), ("memory", f"{EXCLUSIVE}; PRAGMA first.user_version = 1")],
    ids=["wal", "memory", "memory_with_an_open_journal"],
)
def test_commit_is_atomic_with_one_that_has_a_super_journal(
    server, tmp_path, journal_mode, earlier_settings
):
    """The write lock of the main database makes SQLite write a super-journal."""
    settings = f"{earlier_settings}; PRAGMA first.journal_mode = {journal_mode}"
    writer = start_stopped_commit(make_uri(server), server, settings)
    key = "sqlite.first-wal:0" if journal_mode == "wal" else "sqlite.first:2"
    old_page = server.execute_command("GET", key)
    [checkpointer_pid] = server.get_pids("checkpointer")
    with pause_processes([checkpointer_pid]):
        os.kill(writer.pid, signal.SIGCONT)
        advance_commit_until(
            lambda: server.execute_command("GET", key) != old_page, server, checkpointer_pid
        )
        kill_child(writer)
    server.stop()
    export_path = tmp_path / "second.db"
    run_cli("volume", "export", "sqlite.second", export_path, "--data-dir", server.data_directory)
    with open_uri(f"file:{export_path}") as exported:
        assert get_revisions(exported) == {1: 10}
    with open_uri(":memory:") as reader:
        attach_databases(reader, server.start())
        assert get_common_revisions(reader) == {1: 10}


def test_wal_commit_is_atomic_with_one_that_has_a_super_journal(server):
    writer = start_stopped_commit(make_uri(server), server, "PRAGMA first.journal_mode = wal")
    [checkpointer_pid] = server.get_pids("checkpointer")
    with open_database(server, "first") as connection, pause_processes([checkpointer_pid]):
        os.kill(writer.pid, signal.SIGCONT)
        advance_commit_until(lambda: 1 in get_revisions(connection), server, checkpointer_pid)
        kill_child(writer)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        get_common_revisions(reader)


ORDINARY_SUPER_JOURNAL = pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="another VFS has a super-journal"
)


@pytest.mark.parametrize(
    "settings",
    [
        WAL,
        SETTINGS["memory"],
        f"{WAL}; PRAGMA second.journal_mode = memory",
        f"{WAL}; PRAGMA main.journal_mode = delete; PRAGMA second.journal_mode = memory",
        pytest.param(
            f"{WAL}; PRAGMA main.journal_mode = delete; ATTACH 'THIRD_PATH' AS third",
            marks=ORDINARY_SUPER_JOURNAL,
        ),
    ],
    ids=["wal", "memory", "wal_and_memory", "delete_wal_and_memory", "two_ordinary_files"],
)
@pytest.mark.parametrize("has_leftover", [False, True])
def test_commit_is_atomic_beside_an_ordinary_main_database(
    server, tmp_path, settings, has_leftover
):
    if has_leftover:
        (tmp_path / "main.db-mj0123459AB").touch()  # A refused commit leaves such a file.
    settings = settings.replace("THIRD_PATH", f"{tmp_path}/third.db")
    writer = start_stopped_commit(f"file:{tmp_path}/main.db", server, settings)
    kill_in_first_write(server, writer)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        assert_integrity(reader)
        with mark_bug_assertion():
            assert get_common_revisions(reader) == {1: 10}


def hide_proc_file_system():
    clone_newns, recursive_and_private = 0x20000, 0x44000
    libc = ctypes.CDLL(None)
    assert libc.unshare(clone_newns) == 0
    assert libc.mount(None, b"/", None, ctypes.c_ulong(recursive_and_private), None) == 0
    assert libc.mount(b"none", b"/proc", b"tmpfs", ctypes.c_ulong(0), None) == 0
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 4096), hard_limit))


UNKNOWN_SUPER_JOURNAL = pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="the super-journal's name is unknown"
)


@pytest.mark.parametrize(
    "parameter", ["", pytest.param("8_3_names=1", marks=UNKNOWN_SUPER_JOURNAL)]
)
def test_commit_is_atomic_beside_a_leftover_super_journal_without_proc(server, tmp_path, parameter):
    (tmp_path / "main.db-mj0123459AB").touch()
    writer = start_stopped_commit(
        f"file:{tmp_path}/main.db?{parameter}",
        server,
        "PRAGMA first.journal_mode = wal; PRAGMA second.journal_mode = memory",
        prepare_child=hide_proc_file_system,
    )
    kill_in_first_write(server, writer)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        assert_integrity(reader)
        with mark_bug_assertion():
            assert get_common_revisions(reader) == {1: 10}


def test_refused_super_journal_of_an_ordinary_file_changes_no_wal(server, tmp_path):
    with open_uri(f"file:{tmp_path}/main.db") as connection:
        begin_updates(connection, server, SETTINGS["wal_and_persist"])
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.commit()
        assert get_common_revisions(connection) == {0: 10}


JOURNAL_SETTINGS = {
    "delete": "",
    "truncate_and_persist": """PRAGMA journal_mode = truncate;
                               PRAGMA second.journal_mode = persist""",
    "exclusive": EXCLUSIVE,
    "wal_main": "PRAGMA main.journal_mode = wal",
}


@pytest.mark.parametrize("mode", JOURNAL_SETTINGS)
@pytest.mark.parametrize("parameter", ["", "8_3_names=1", "vfs=unix-excl"])
def test_journaled_commit_over_two_databases_is_refused_beside_an_ordinary_main_database(
    server, tmp_path, mode, parameter
):
    """SQLite's own VFS makes these commits atomic. This one must not begin to store them."""
    with open_uri(f"file:{tmp_path}/main.db?{parameter}") as connection:
        connection.execute("PRAGMA user_version = 1")
        begin_updates(connection, server, JOURNAL_SETTINGS[mode])
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.commit()
        assert get_common_revisions(connection) == {0: 10}


@pytest.mark.parametrize(
    "settings",
    ["PRAGMA second.journal_mode = wal", "PRAGMA second.journal_mode = memory"],
    ids=["wal", "memory"],
)
def test_ordinary_super_journal_is_refused_before_a_later_database_changes(
    server, tmp_path, settings
):
    with open_uri(f"file:{tmp_path}/main.db") as connection:
        begin_updates(connection, server, settings)
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.commit()
        assert get_common_revisions(connection) == {0: 10}


def test_refusal_of_an_ordinary_super_journal_names_its_cause_and_remedy(server, tmp_path):
    script = f""".log stderr\n.load {EXTENSION_PATH}
        ATTACH '{make_uri(server, "first")}' AS first;
        ATTACH '{make_uri(server, "second")}' AS second;
        BEGIN; CREATE TABLE first.items (revision); CREATE TABLE second.items (revision); COMMIT;"""
    command = ["sqlite3", tmp_path / "main.db"]
    errors = subprocess.run(command, input=script, capture_output=True, text=True).stderr
    assert "because the main database belongs to another VFS" in errors
    assert "use a pagepool or in-memory main database" in errors


@pytest.mark.parametrize("mode", JOURNAL_SETTINGS)
@pytest.mark.parametrize("row_count", [10, 9000])
def test_write_locks_beside_an_ordinary_main_database_refuse_no_commit_of_one_database(
    server, tmp_path, mode, row_count
):
    with open_uri(f"file:{tmp_path}/main.db") as connection:
        attach_databases(connection, server, JOURNAL_SETTINGS[mode])
        create_tables(connection, row_count)
        for name in "first", "second":  # The first transaction initializes the main database.
            connection.executescript(
                f"BEGIN IMMEDIATE; UPDATE {name}.items SET revision = revision + 1; COMMIT"
            )
    server.restart(kill=True)
    with open_uri(":memory:") as reader:
        attach_databases(reader, server)
        assert get_common_revisions(reader) == {1: row_count}


INVISIBLE_CHANGE = pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="a write lock passes for a change"
)


@pytest.mark.parametrize(
    "other",
    [*(pytest.param(other, marks=INVISIBLE_CHANGE) for other in ["empty", "wal"]), "ordinary"],
)
def test_no_write_lock_refuses_a_commit_of_one_database(server, tmp_path, other):
    uris = [f"file:{tmp_path}/ordinary.db?vfs=unix", make_uri(server, "other")]
    main_uri, other_uri = reversed(uris) if other == "ordinary" else uris
    with open_uri(main_uri) as connection:
        connection.execute(f"ATTACH '{make_uri(server)}' AS first")
        connection.execute(f"ATTACH '{other_uri}' AS other")
        if other == "wal":
            connection.execute("PRAGMA other.journal_mode = wal")
        for name in ["main", "first"] if other == "empty" else ["main", "first", "other"]:
            create_rows(connection, 10, f"{name}.items")
        connection.executescript("BEGIN IMMEDIATE; UPDATE first.items SET revision = 1")
        with mark_bug_assertion(sqlite3.OperationalError):
            connection.commit()
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.executescript(
                "BEGIN IMMEDIATE; DELETE FROM first.items; DELETE FROM other.items; COMMIT"
            )
        assert get_revisions(connection, "other.items") == {0: 10}
    with open_database(server) as reader:
        assert get_revisions(reader) == {1: 10}


def test_kill_leaves_no_part_of_a_large_commit_beside_an_ordinary_super_journal(server, tmp_path):
    """The commit stores its journal, whose missing super-journal must not prevent the rollback."""
    row_count = 9000

    def commit_after_stop():
        with open_uri(f"file:{tmp_path}/main.db") as connection:
            attach_databases(connection, server, "PRAGMA first.cache_size = 10000")
            create_tables(connection, row_count)
            connection.executescript("BEGIN IMMEDIATE; UPDATE first.items SET revision = 1")
            signal.raise_signal(signal.SIGSTOP)
            connection.commit()
            signal.pause()

    writer = start_child(commit_after_stop)
    os.waitid(os.P_PID, writer.pid, os.WSTOPPED)
    old_page = server.execute_command("GET", "sqlite.first:2")
    [checkpointer_pid] = server.get_pids("checkpointer")
    with pause_processes([checkpointer_pid]):
        os.kill(writer.pid, signal.SIGCONT)
        advance_commit_until(
            lambda: server.execute_command("GET", "sqlite.first:2") != old_page,
            server,
            checkpointer_pid,
        )
        kill_child(writer)
    with open_database(server, "first") as reader:
        assert get_revisions(reader) in ({0: row_count}, {1: row_count})
        assert_integrity(reader)


@pytest.mark.parametrize("change", ["CREATE TABLE items (revision)", "PRAGMA user_version = 1"])
def test_first_change_of_an_empty_ordinary_main_database_is_refused(server, tmp_path, change):
    with open_uri(f"file:{tmp_path}/main.db") as connection:
        attach_databases(connection, server)
        create_tables(connection, 10)
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            connection.executescript(f"BEGIN; {change}; DELETE FROM first.items; COMMIT")
        assert get_common_revisions(connection) == {0: 10}
    assert (tmp_path / "main.db").stat().st_size == 0


def test_failed_commit_of_one_database_is_reported_beside_an_ordinary_super_journal(
    server, tmp_path
):
    """SQLite would ignore the failure in phase two."""
    with open_uri(f"file:{tmp_path}/main.db") as connection:
        attach_databases(connection, server)
        create_tables(connection, 10)
        connection.executescript("BEGIN IMMEDIATE; UPDATE second.items SET revision = 1")
        fail_commit_in_second_database(connection, server)


@contextlib.contextmanager
def open_beside_ordinary_file(server, tmp_path, is_pagepool_main):
    """Yields a connection, and the schema names of its pagepool database and its ordinary file."""
    uris = [f"file:{tmp_path}/plain.db?vfs=unix", make_uri(server)]
    with open_uri(uris[is_pagepool_main]) as connection:
        connection.execute("ATTACH ? AS other", [uris[not is_pagepool_main]])
        yield connection, *(("main", "other") if is_pagepool_main else ("other", "main"))


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="SQLite writes no super-journal")
@pytest.mark.parametrize(
    ("pagepool_mode", "ordinary_mode", "is_pagepool_main"),
    [
        ("wal", "delete", True),
        ("wal", "persist", False),
        ("memory", "truncate", False),
        ("off", "delete", True),
        ("delete", "memory", True),
        ("wal", "wal", False),
    ],
)
def test_commit_is_refused_if_it_also_changes_an_ordinary_file(
    server, tmp_path, pagepool_mode, ordinary_mode, is_pagepool_main
):
    with open_beside_ordinary_file(server, tmp_path, is_pagepool_main) as (connection, *names):
        for name, mode in zip(names, [pagepool_mode, ordinary_mode], strict=True):
            connection.execute(f"PRAGMA {name}.journal_mode = {mode}")
            create_rows(connection, 10, f"{name}.items")
        connection.executescript("BEGIN; DELETE FROM main.items; DELETE FROM other.items")
        with (
            mark_bug_assertion(pytest.fail.Exception),
            pytest.raises(sqlite3.OperationalError, match="disk I/O error"),
        ):
            connection.commit()
        for name in names:
            connection.execute(f"UPDATE {name}.items SET revision = 1 WHERE rowid = 1")
            assert get_revisions(connection, f"{name}.items") == {0: 9, 1: 1}
        assert_integrity(connection)


@pytest.mark.parametrize("is_pagepool_main", [True, False])
@pytest.mark.parametrize("mode", ["wal", "memory"])
def test_write_lock_on_an_unchanged_ordinary_file_refuses_no_commit(
    server, tmp_path, mode, is_pagepool_main
):
    with open_beside_ordinary_file(server, tmp_path, is_pagepool_main) as (connection, own, plain):
        connection.executescript(f"PRAGMA {own}.journal_mode = {mode}; PRAGMA {own}.cache_size = 2")
        create_rows(connection, 100, f"{own}.items")
        update = f"BEGIN IMMEDIATE; UPDATE {own}.items SET revision = revision + 1"
        connection.executescript(f"{update}; COMMIT")  # It initializes the empty file.
        for ordinary_mode in "delete", "persist", "truncate", "memory":
            connection.executescript(
                f"""PRAGMA {plain}.journal_mode = {ordinary_mode}; PRAGMA {plain}.user_version = 1;
                    {update}; COMMIT; {update}; PRAGMA {plain}.user_version = 2; ROLLBACK"""
            )
        undone_change = f"SAVEPOINT undone; PRAGMA {plain}.user_version = 3; ROLLBACK TO undone"
        connection.executescript(f"{update}; {undone_change}; COMMIT; {WAL}; {update}; COMMIT")
        assert get_revisions(connection, f"{own}.items") == {7: 100}
