"""The attachment of the SQLite VFS outlives its connections."""

import ctypes
import gc
import os
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.processes import get_pool_memory_bytes
from harness.wait import wait_until
from library.binding import Code, get_last_error, load_library
from library.scenario import SERVER_OPTIONS, restore_server
from library.sqlite_client import (
    create_rows,
    get_revisions,
    make_uri,
    open_database,
    open_uri,
    start_child,
)


@pytest.fixture(params=["delete", "wal"])
def server(start_server, request):
    server = start_server(**SERVER_OPTIONS)
    with open_database(server) as connection:
        connection.execute(f"PRAGMA journal_mode = {request.param}")
        create_rows(connection, 3)
    return server


def increment_revision(server):
    with open_database(server) as connection:
        connection.execute("UPDATE items SET revision = revision + 1")
        [revision] = get_revisions(connection)
        return revision


def count_own_slots(server):
    return sum(process["pid"] == os.getpid() for process in server.get_processes())


def count_resources():
    """Returns the number of descriptors and of mapped System V segments."""
    gc.collect()  # Closes the connections of earlier RESP clients.
    return len(os.listdir("/proc/self/fd")), Path("/proc/self/maps").read_text().count("/SYSV")


def test_connections_share_one_attachment_through_resizes_and_restarts(server):
    events = [
        lambda: server.resize_pool("64MiB"),
        lambda: server.resize_pool("192MiB"),
        server.restart,
        lambda: server.restart(kill=True),
        lambda: server.run_cli("restart"),
    ]
    counts = []
    for index, run_event in enumerate(events * 3):
        run_event()
        assert increment_revision(server) == index + 1
        assert count_own_slots(server) == 1
        counts.append(count_resources())
    assert counts[len(events) : 2 * len(events)] == counts[2 * len(events) :]


def test_children_and_threads_leave_nothing(server):
    initial_counts = count_resources()
    for _ in range(20):
        child = start_child(increment_revision, server)
        threads = [threading.Thread(target=increment_revision, args=[server]) for _ in range(4)]
        for thread in threads:
            thread.start()
        for task in child, *threads:
            task.join()
        child.close()
    wait_until(lambda: len(server.get_pids("attached")) == 1, "the release of the other slots")
    wait_until(lambda: count_resources() == initial_counts, "the release of the descriptors")
    assert increment_revision(server) == 101


def test_stopped_server_has_no_memory_and_fails_an_open_at_once(server):
    supervisor_pid = server.process.pid
    server.stop()
    assert get_pool_memory_bytes(supervisor_pid) == 0
    start_time = time.monotonic()
    with pytest.raises(sqlite3.OperationalError, match="unable to open"):
        increment_revision(server)
    assert time.monotonic() - start_time < 5


def test_next_connection_opens_a_restored_copy(server, tmp_path):
    server.run_cli("backup", tmp_path / "backup")
    assert increment_revision(server) == 1
    restore_server(server, tmp_path / "backup")
    assert increment_revision(server) == 1


def test_next_connection_follows_a_changed_link_and_detaches(server, start_server, tmp_path):
    other_server = start_server(**SERVER_OPTIONS)
    link = tmp_path / "link"
    for target, expected_tables in (server, [("items",)]), (other_server, []):
        link.unlink(missing_ok=True)
        link.symlink_to(target.socket_path)
        with open_uri(f"file:test?vfs=pagepool&socket={link}") as connection:
            assert (
                connection.execute("SELECT name FROM sqlite_master").fetchall() == expected_tables
            )
    wait_until(lambda: count_own_slots(server) == 0, "the detach")


def test_lock_holds_after_the_volume_files_are_replaced(server, tmp_path):
    with open_database(server) as old_connection, open_database(server) as idle_connection:
        assert get_revisions(idle_connection) == {0: 3}
        old_connection.executescript("BEGIN; UPDATE items SET revision = 9")
        server.stop()
        for operation in "--create", "--extract":
            command = ["tar", operation, "--file", tmp_path / "volumes.tar", "volumes"]
            subprocess.run(command, cwd=server.data_directory, check=True)
        server.start()
        with (
            open_database(server, timeout_seconds=0) as new_connection,
            pytest.raises(sqlite3.OperationalError, match="database is locked"),
        ):
            new_connection.execute("UPDATE items SET revision = 1")
        old_connection.commit()
        assert increment_revision(server) == 10
        idle_connection.execute("UPDATE items SET revision = revision + 1")
    assert increment_revision(server) == 12


def test_extension_that_locks_volume_files_is_refused(server):
    get_implementation = load_library().pagepool_get_implementation
    get_implementation.restype = ctypes.c_void_p
    extension = ctypes.CDLL(BUILD_DIRECTORY / "release_0_5_0_extension.so")

    def import_handle(omitted_bytes):
        arguments = ctypes.c_void_p(get_implementation()), bytes(server.socket_path), omitted_bytes
        return extension.sqlite3_extension_init(*arguments)

    assert import_handle(omitted_bytes=0) == Code.PERMISSION_DENIED
    assert "restart the application" in get_last_error()
    assert import_handle(omitted_bytes=56) == Code.UNSUPPORTED_VERSION  # As release 0.4.0.
    assert import_handle(omitted_bytes=-8) == Code.OK


def test_transaction_continues_through_a_change_of_the_layout(server):
    with open_database(server) as writer:
        writer.executescript("BEGIN; UPDATE items SET revision = 1")
        server.binary = BUILD_DIRECTORY / "other-layout" / "pagepool"
        server.restart()
        with open_database(server, timeout_seconds=0) as other:
            with pytest.raises(sqlite3.OperationalError, match="database is locked"):
                other.execute("BEGIN IMMEDIATE")
            writer.commit()
            assert get_revisions(other) == {1: 3}


def test_failed_commit_and_close_wait_for_one_restart_timeout(start_server):
    server = start_server(**SERVER_OPTIONS)
    with open_database(server, "third") as other_connection, ThreadPoolExecutor() as executor:
        create_rows(other_connection, 3)
        with open_database(server) as connection:
            connection.executescript(f"ATTACH '{make_uri(server, 'other')}' AS other; BEGIN")
            for table in "main.items", "other.items":
                create_rows(connection, 3, table)
            server.kill()
            start_time = time.monotonic()
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                connection.commit()
        assert 30 <= time.monotonic() - start_time < 50
        query = executor.submit(get_revisions, other_connection)  # That thread has not waited yet.
        server.start()
        assert query.result() == {0: 3}


def roll_back_in_place(server, connection, copy_directory):
    """Commits revisions 1 and 2, and then restores the files that had revision 1."""
    directories = server.data_directory, copy_directory
    for revision, (source, target) in (1, directories), (2, reversed(directories)):
        connection.execute(f"UPDATE items SET revision = {revision}")
        server.stop()
        subprocess.run(["cp", "--archive", "--no-target-directory", source, target], check=True)
        server.remove_host_witness()
        server.start()


def test_connection_detects_a_rollback_in_place_in_a_new_thread(server, tmp_path):
    with open_database(server) as connection, ThreadPoolExecutor() as executor:
        roll_back_in_place(server, connection, tmp_path / "copy")
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            executor.submit(connection.execute, "UPDATE items SET revision = 3").result()
    assert increment_revision(server) == 2


def test_new_connection_uses_no_wal_index_from_before_a_rollback_in_place(server, tmp_path):
    link = tmp_path / "link"  # Like another process, it shares no handle.
    link.symlink_to(server.socket_path)
    with open_database(server) as idle_connection:
        roll_back_in_place(server, idle_connection, tmp_path / "copy")
        with open_uri(f"file:test?vfs=pagepool&socket={link}") as connection:
            connection.execute("UPDATE items SET revision = revision + 10")
    assert increment_revision(server) == 12
