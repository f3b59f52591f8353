"""SQLite reads continue while the log cannot be written."""

import contextlib
import errno
import sqlite3

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from library.binding import Code, Handle, Operation
from library.forked_call import start_child
from library.scenario import pause_wal_writer

NEEDS_WAL_RECOVERY = pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="a new WAL index needs a successful fence"
)


def execute_statements(socket_path, pipe):
    """Sends the rows or the error name of each statement. None opens a new connection."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(BUILD_DIRECTORY / "pagepool_sqlite"))
    while True:
        try:
            if (statement := pipe.recv()) is None:
                connection.close()
                uri = f"file:shop?vfs=pagepool&socket={socket_path}"
                connection = sqlite3.connect(uri, uri=True, isolation_level=None)
            pipe.send(connection.execute(statement or "").fetchall())
        except sqlite3.Error as error:
            pipe.send(error.sqlite_errorname)


@pytest.mark.parametrize("mode", ["delete", pytest.param("wal", marks=NEEDS_WAL_RECOVERY)])
def test_reads_continue_after_a_failed_writer_has_ended(file_system, start_server, mode):
    server = start_server(wal_dir=file_system.mount_directory / "log", stall_timeout="1h")

    def execute_statement(statement):
        pipe.send(statement)
        return pipe.recv()

    with start_child(lambda pipe: execute_statements(server.socket_path, pipe)) as (_, pipe):
        assert execute_statement(None) == []
        assert execute_statement(f"PRAGMA journal_mode = {mode}") == [(mode,)]
        assert execute_statement("CREATE TABLE items AS SELECT 1 AS value") == []
        assert execute_statement(None) == []
        with Handle(server.socket_path) as writer:
            with pause_wal_writer(server):
                rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
                _batch = writer.submit_request(Operation.WRITE, [0])
            assert writer.poll_completions(-1) == {0: Code.OUTCOME_UNKNOWN}
        assert execute_statement("BEGIN") == []
        with mark_bug_assertion():
            assert execute_statement("SELECT value FROM items") == [(1,)]

        server.kill()
        rule.remove()
        server.start()
        assert execute_statement("UPDATE items SET value = 2").startswith("SQLITE_IOERR")
        execute_statement("ROLLBACK")
        assert execute_statement("UPDATE items SET value = 2") == []
