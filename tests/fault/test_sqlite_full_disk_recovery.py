"""A SQLite connection works again once a full disk has space."""

import os

import pytest

from fault.test_sqlite_log_failure import execute_statements
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from library.forked_call import start_child


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="SQLite never opens the stored spill journal"
)
@pytest.mark.parametrize("small_disk", ["ext4"], indirect=True)
def test_exclusive_connection_with_a_memory_journal_survives_a_full_disk(small_disk, start_server):
    server = start_server(data_dir=small_disk.path / "data", volume="main=1MiB")

    def execute_statement(statement):
        pipe.send(statement)
        return pipe.recv()

    with start_child(lambda pipe: execute_statements(server.socket_path, pipe)) as (_, pipe):
        assert execute_statement(None) == []
        assert execute_statement("PRAGMA locking_mode = EXCLUSIVE") == [("exclusive",)]
        assert execute_statement("PRAGMA journal_mode = MEMORY") == [("memory",)]
        assert execute_statement("CREATE TABLE items AS SELECT 1 AS value") == []
        with (small_disk.path / "remainder").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, 32 << 20)  # Enough for the first spill.
            small_disk.fill_space()
            file.truncate(0)
        assert small_disk.get_free_bytes() >= 24 << 20
        assert execute_statement("INSERT INTO items VALUES (zeroblob(300000000))") == "SQLITE_FULL"
        small_disk.free_space()
        with mark_bug_assertion():
            assert execute_statement("SELECT value FROM items") == [(1,)]
