"""volume adopt and volume export, and crashes while the data directory changes."""

import contextlib
import os
import re
import shutil
import signal
import sqlite3
import subprocess

import pytest

from harness.binaries import run_cli
from harness.failpoints import Action
from harness.pages import PAGE_SIZE_BYTES, ZERO_PAGE, make_page, read_write_ids, write_pages
from harness.server import ServerExitedError


def run_volume_command(server, *arguments, **options):
    return run_cli("volume", *arguments, "--data-dir", server.data_directory, **options)


@pytest.fixture
def stopped_server(start_server):
    server = start_server(volume="main=64KiB", failpoints=True)
    server.stop()
    return server


@pytest.fixture
def input_path(tmp_path):
    path = tmp_path / "input"
    path.write_bytes(b"".join(make_page(page_number) for page_number in range(1100)))
    return path


def test_adopted_file_is_moved_served_and_exported_with_its_logged_writes(
    stopped_server, input_path
):
    server, contents, inode = stopped_server, input_path.read_bytes(), input_path.stat().st_ino
    run_volume_command(server, "adopt", "heap", input_path)
    assert not input_path.exists()
    assert inode in [path.stat().st_ino for path in server.data_directory.glob("volumes/*")]

    client = server.start().connect()
    assert read_write_ids(client, range(1100), volume="heap") == [1] * 1100
    write_pages(client, [0], write_id=2, volume="heap")
    client.execute_command("VOLUME.RESIZE", "heap", 1101 * PAGE_SIZE_BYTES)
    server.kill()
    run_volume_command(server, "export", "heap", input_path)
    assert input_path.read_bytes() == make_page(0, 2) + contents[PAGE_SIZE_BYTES:] + ZERO_PAGE


def test_sqlite_database_with_a_partial_last_page_is_exported_identically(stopped_server, tmp_path):
    path = tmp_path / "app.db"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(
            "PRAGMA page_size=1024; CREATE TABLE items(name); INSERT INTO items VALUES ('first')"
        )
    contents = path.read_bytes()
    arguments = ("app.db", path)
    assert (
        "--pad"
        in run_volume_command(stopped_server, "adopt", *arguments, expected_exit_code=1).stderr
    )
    run_volume_command(stopped_server, "adopt", *arguments, "--pad")
    result = run_volume_command(
        stopped_server, "export", *arguments, "--size", 1024, expected_exit_code=1
    )
    assert "has data after that offset" in result.stderr
    run_volume_command(stopped_server, "export", *arguments, "--size", len(contents))
    assert path.read_bytes() == contents


def run_postgres_program(*command, sql=""):
    # PostgreSQL refuses to run as root.
    prefix = ["unshare", "--map-user=1"] if os.geteuid() == 0 else []
    return subprocess.check_output([*prefix, *command], input=sql, text=True)


def test_postgresql_heap_file_is_served_and_exported_identically(stopped_server, tmp_path):
    cluster_directory = tmp_path / "cluster"

    def query_value(sql):
        output = run_postgres_program(
            "postgres", "--single", "-D", cluster_directory, "postgres", sql=sql
        )
        return re.search(r'value = "(.*)"', output)[1]

    run_postgres_program(
        "initdb", "--no-sync", "--no-locale", "--data-checksums", cluster_directory
    )
    heap_path = cluster_directory / query_value(
        "CREATE TABLE items AS SELECT n, md5(n::text) FROM generate_series(1, 100000) AS n\n"
        "SELECT pg_relation_filepath('items') AS value\n"
    )
    contents = heap_path.read_bytes()
    assert len(contents) > 500 * PAGE_SIZE_BYTES

    run_volume_command(stopped_server, "adopt", "heap", heap_path)
    assert not heap_path.exists()
    keys = [f"heap:{page_number}" for page_number in range(len(contents) // PAGE_SIZE_BYTES)]
    assert b"".join(stopped_server.start().connect().mget(keys)) == contents
    stopped_server.stop()
    run_volume_command(stopped_server, "export", "heap", heap_path)

    assert heap_path.read_bytes() == contents
    assert query_value("SELECT count(*) AS value FROM items WHERE md5 = md5(n::text)\n") == "100000"


def test_invalid_arguments_change_no_file(stopped_server, input_path, tmp_path):
    contents = input_path.read_bytes()
    (tmp_path / "symbolic").symlink_to(input_path)
    (tmp_path / "hard").hardlink_to(input_path)
    (pages_path,) = stopped_server.data_directory.glob("volumes/*.pages")
    for *arguments, expected_text in [
        ("adopt", "main", input_path, "already exists"),
        ("adopt", "main", pages_path, "already exists"),
        ("adopt", "../new", input_path, "invalid volume name"),
        ("adopt", "new", tmp_path / "missing", "No such file"),
        ("adopt", "new", tmp_path / "symbolic", "not a regular file"),
        ("adopt", "new", tmp_path / "hard", "other hard links"),
        ("adopt", "new", pages_path, "a file of this instance"),
        ("adopt", "new", stopped_server.data_directory / "wal", "a file of this instance"),
        ("export", "main", input_path, "the file exists"),
        ("export", "new", tmp_path / "output", "has no volume 'new'"),
    ]:
        assert (
            expected_text
            in run_volume_command(stopped_server, *arguments, expected_exit_code=1).stderr
        )
    assert input_path.read_bytes() == contents
    run_cli("verify", "--data-dir", stopped_server.data_directory)


@pytest.mark.parametrize(
    "failpoint",
    ["volume_store.after_file_creation", "catalog.after_copy_write", "adoption.after_commit"],
)
def test_killed_adoption_keeps_the_file_and_can_be_repeated(stopped_server, input_path, failpoint):
    server, contents = stopped_server, input_path.read_bytes()
    server.failpoints.arm(failpoint, Action.KILL)
    command = [
        server.binary,
        "volume",
        "adopt",
        "heap",
        input_path,
        "--data-dir",
        server.data_directory,
    ]
    environment = os.environ | server.failpoints.environment
    assert subprocess.run(command, env=environment).returncode == -signal.SIGKILL
    server.start().stop()
    assert input_path.read_bytes() == contents
    run_volume_command(server, "adopt", "heap", input_path)
    run_volume_command(server, "export", "heap", input_path)
    assert input_path.read_bytes() == contents


@pytest.mark.parametrize("pattern", ["catalog.?", "*"])
def test_start_refuses_the_files_from_before_an_adoption(stopped_server, input_path, pattern):
    server = stopped_server
    paths = filter(lambda path: path.is_file(), server.data_directory.glob(pattern))
    old_contents = {path: path.read_bytes() for path in paths}
    assert "WARNING" not in run_volume_command(server, "adopt", "heap", input_path).stderr
    for path, contents in old_contents.items():
        path.write_bytes(contents)
    with pytest.raises(ServerExitedError, match="older copy"):
        server.start()
    assert len(list(server.data_directory.glob("volumes/*.pages"))) == 2


def test_backup_is_refused_during_an_adoption(stopped_server, input_path, tmp_path):
    server = stopped_server
    rule = server.failpoints.arm("volume_store.after_file_creation", Action.STOP)
    command = [server.binary, "volume", "adopt", "heap", input_path]
    arguments = ("backup", tmp_path / "backup", "--data-dir", server.data_directory)
    with subprocess.Popen(
        [*command, "--data-dir", server.data_directory],
        env=os.environ | server.failpoints.environment,
    ) as adoption:
        try:
            rule.wait_until_fired()
            assert "in use by an offline" in run_cli(*arguments, expected_exit_code=3).stderr
        finally:
            adoption.kill()
    run_cli(*arguments)


@pytest.mark.parametrize("is_reverted", [False, True])
@pytest.mark.parametrize(
    "failpoint",
    [
        "log_replacement.after_checkpoint",
        "log_replacement.before_commit",
        "log_replacement.after_commit",
        "recovery.before_epoch_commit",
    ],
)
def test_crash_during_a_log_change_loses_nothing(start_server, tmp_path, failpoint, is_reverted):
    server = start_server(volume="main=8MiB", wal_size="34MiB", failpoints=True)
    server.options["wal_dir"] = server.data_directory
    changes = [{"wal_size": "40MiB"}, {"wal_dir": tmp_path / "log"}]
    for write_id, change in enumerate(changes, start=1):
        write_pages(server.connect(), range(500), write_id)
        server.kill()
        old_options, server.options = server.options, server.options | change
        server.failpoints.arm(failpoint, Action.KILL)
        with pytest.raises(ServerExitedError, match="exit code -9"):
            server.start()
        if is_reverted:
            server.options = old_options
        assert read_write_ids(server.start().connect(), range(501)) == [write_id] * 500 + [0]
    expected_size_bytes = ((34 if is_reverted else 40) << 20) + 8192
    assert (server.options["wal_dir"] / "wal").stat().st_size == expected_size_bytes
    shutil.rmtree(tmp_path)
