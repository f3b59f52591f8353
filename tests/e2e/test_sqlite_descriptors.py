"""An application that closes the descriptors of the VFS, as a daemon does."""

import ctypes
import errno
import gc
import os
import signal
import sqlite3
import subprocess
import sys
import threading

import pytest

from harness.seccomp import refuse_system_calls
from harness.wait import wait_until
from library.scenario import pause_wal_writer, wait_for_pending_request
from library.sqlite_client import (
    create_rows,
    get_revisions,
    kill_child,
    make_uri,
    open_database,
    start_child,
)


def replace_all_descriptors(directory):
    """Returns a function that checks that the new descriptors are still open and unlocked."""
    sys.stderr = sys.__stderr__  # The stream of pytest has one of these descriptors.
    gc.freeze()  # The finalizer of an inherited socket or file would close a new descriptor.
    os.closerange(3, 1024)
    paths = [str(directory.resolve() / f"file{index}") for index in range(100)]
    expected_paths = {os.open(path, os.O_RDWR | os.O_CREAT): path for path in paths}

    def verify_descriptors():
        for descriptor, path in expected_paths.items():
            assert os.readlink(f"/proc/self/fd/{descriptor}") == path
            with open(f"/proc/self/fdinfo/{descriptor}") as information:
                assert "lock:" not in information.read()

    return verify_descriptors


@pytest.fixture
def overlay_server(start_server, tmp_path_factory):
    lower, upper, work, merged = (tmp_path_factory.mktemp("layer") for _ in range(4))
    options = f"lowerdir={lower},upperdir={upper},workdir={work}"
    subprocess.run(["mount", "-t", "overlay", "none", "-o", options, merged], check=True)
    try:
        yield start_server(data_dir=merged / "data", stall_timeout="60s")
    finally:
        subprocess.run(["umount", "--lazy", merged], check=True)


def join_child(child):
    child.join()
    assert child.exitcode == 0


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_daemon_keeps_its_descriptors_beside_an_inherited_connection(
    server, tmp_path, journal_mode
):
    def run_daemon():
        verify_descriptors = replace_all_descriptors(tmp_path)
        with open_database(server) as new_connection:
            new_connection.execute("UPDATE items SET revision = 1")
        connection.close()
        verify_descriptors()

    with open_database(server) as connection:
        connection.execute(f"PRAGMA journal_mode = {journal_mode}")
        create_rows(connection, 3)
        join_child(start_child(run_daemon))
        assert get_revisions(connection) == {1: 3}


def test_connection_without_a_lock_keeps_working(server, tmp_path):
    def run_application():
        with open_database(server) as connection:
            create_rows(connection, 3)
            verify_descriptors = replace_all_descriptors(tmp_path)
            connection.executescript("BEGIN; UPDATE items SET revision = 1")
            verify_descriptors()
            connection.commit()
        verify_descriptors()

    join_child(start_child(run_application))
    with open_database(server) as connection:
        assert get_revisions(connection) == {1: 3}


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
@pytest.mark.parametrize("server_fixture", ["server", "overlay_server"])
def test_transaction_keeps_its_lock_after_its_descriptors_are_closed(
    request, server_fixture, tmp_path, journal_mode
):
    server = request.getfixturevalue(server_fixture)

    def run_application():
        refuse_system_calls(close_range=errno.ENOSYS)
        update = "UPDATE items SET revision = revision + 1"
        with open_database(server) as first:
            first.execute(f"PRAGMA journal_mode = {journal_mode}")
            create_rows(first, 3)
            first.executescript(f"BEGIN; {update}")
            verify_descriptors = replace_all_descriptors(tmp_path)
            with open_database(server, timeout_seconds=0) as second:
                with pytest.raises(sqlite3.OperationalError, match="database is locked"):
                    second.execute(update)
                first.commit()
        with open_database(server, timeout_seconds=0) as third:
            third.execute(update)
            assert get_revisions(third) == {2: 3}
        verify_descriptors()

    join_child(start_child(run_application))


def test_late_rollback_damages_no_other_commit(overlay_server, tmp_path):
    def run_application():
        refuse_system_calls(close_range=errno.ENOSYS)
        update = "PRAGMA cache_size = 2; BEGIN; UPDATE items SET revision = 1"
        with (
            open_database(overlay_server) as first,
            open_database(overlay_server, timeout_seconds=0) as second,
        ):
            create_rows(first, 100)
            first.executescript(update)
            replace_all_descriptors(tmp_path)
            with pytest.raises(sqlite3.OperationalError, match="database is locked"):
                second.executescript(update)
            first.rollback()
            second.executescript("BEGIN; UPDATE items SET revision = revision + 2; COMMIT")

    with open_database(overlay_server) as reader:  # It keeps the WAL index.
        reader.executescript("PRAGMA journal_mode = wal; PRAGMA user_version")
        join_child(start_child(run_application))
        assert get_revisions(reader) == {2: 100}


def test_commit_over_two_databases_succeeds_after_its_descriptors_are_closed(server, tmp_path):
    def run_application():
        with open_database(server) as connection:
            connection.executescript(
                f"ATTACH '{make_uri(server, 'other')}' AS other; PRAGMA journal_mode = memory"
            )
            for table in "main.items", "other.items":
                create_rows(connection, 3, table)
            connection.executescript(
                "BEGIN EXCLUSIVE; UPDATE main.items SET revision = 1; "
                "UPDATE other.items SET revision = 1"
            )
            replace_all_descriptors(tmp_path)
            connection.commit()

    join_child(start_child(run_application))
    with open_database(server) as first, open_database(server, "other") as second:
        assert get_revisions(first) == get_revisions(second) == {1: 3}


def test_process_ends_with_its_last_thread_in_a_write_transaction(overlay_server):
    def exit_thread_in_transaction():
        with open_database(overlay_server) as connection:
            connection.execute("BEGIN IMMEDIATE")
            signal.raise_signal(signal.SIGSTOP)
            ctypes.CDLL(None).pthread_exit(None)

    child = start_child(exit_thread_in_transaction)
    try:
        assert os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED).si_code == os.CLD_STOPPED
        os.kill(child.pid, signal.SIGCONT)
        with open_database(overlay_server, timeout_seconds=1) as connection:
            connection.execute("BEGIN IMMEDIATE")
        wait_until(lambda: not child.is_alive(), "the end of the process")
    finally:
        child.kill()
        child.join()


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_commit_keeps_its_lock_while_another_thread_closes_the_descriptors(
    overlay_server, tmp_path, journal_mode
):
    def commit_in_a_thread():
        refuse_system_calls(close_range=errno.ENOSYS)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        with open_database(overlay_server) as connection:
            connection.execute(f"PRAGMA journal_mode = {journal_mode}")
            create_rows(connection, 3)
            connection.executescript("BEGIN; UPDATE items SET revision = 1")
            signal.raise_signal(signal.SIGSTOP)
            threading.Thread(target=connection.commit).start()
            signal.sigwait([signal.SIGUSR1])
            replace_all_descriptors(tmp_path)
            signal.raise_signal(signal.SIGSTOP)

    child = start_child(commit_in_a_thread)
    try:
        os.waitid(os.P_PID, child.pid, os.WSTOPPED)
        with (
            open_database(overlay_server, timeout_seconds=0) as second,
            pause_wal_writer(overlay_server),
        ):
            os.kill(child.pid, signal.SIGCONT)
            wait_for_pending_request(overlay_server)
            os.kill(child.pid, signal.SIGUSR1)
            os.waitid(os.P_PID, child.pid, os.WSTOPPED)
            with pytest.raises(sqlite3.OperationalError, match="database is locked"):
                second.execute("BEGIN IMMEDIATE")
    finally:
        kill_child(child)
