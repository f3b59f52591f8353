"""Another program changes the files of a running instance."""

import contextlib
import http.client
import os
import re
import shutil
import signal
import struct
import time

import pytest
import redis

from harness.binaries import REPOSITORY_DIRECTORY
from harness.pages import MIB, make_page, read_write_ids, write_pages
from harness.processes import pause_supervisor
from harness.server import ServerExitedError
from harness.server_log import get_logged_port, wait_for_log
from harness.wait import wait_until

REPORT_TIMEOUT_S = 1.0
PAGE_NUMBERS = range(20)
MAIN_VOLUME_ID = 2**17
REQUIRED_FILES = ["data/manifest", "data/catalog.0", "data/catalog.1", "log/wal"]
VOLUME_FILES = [f"data/volumes/{MAIN_VOLUME_ID}.{suffix}" for suffix in ("pages", "checksums")]


@pytest.fixture
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("files")
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def server(directory, start_server):
    server = start_server(
        data_dir=directory / "data",
        wal_dir=directory / "log",
        witness_file=directory / "witness",
        volume="main=1MiB",
        wal_size="33MiB",
        pool_size="64MiB",
        workers=1,
        metrics_listen="127.0.0.1:0",
    )
    write_pages(server.connect(), PAGE_NUMBERS)
    return server


def restart(server):
    server.stop()
    server.log_path.write_text("")  # The next start has another metrics port.
    server.start()


def fetch_health(server):
    connection = http.client.HTTPConnection("127.0.0.1", get_logged_port(server, "metrics"))
    with contextlib.closing(connection):
        connection.request("GET", "/healthz")
        response = connection.getresponse()
        return response.status, response.read().decode()


def wait_for_report(server, expected_text):
    wait_until(
        lambda: expected_text in (server.get_status()["file_error"] or ""),
        expected_text,
        REPORT_TIMEOUT_S,
    )
    assert fetch_health(server)[0] == 503
    wait_until(lambda: expected_text in server.read_log(), expected_text, REPORT_TIMEOUT_S)
    assert expected_text in server.get_status()["file_error"]


def check_writes_stop(server, expected_text):
    wait_for_report(server, expected_text)
    for command in [("SET", "main:0", make_page(0, 2)), ("VOLUME.CREATE", "new", MIB)]:
        with pytest.raises(redis.ResponseError, match="IOERR") as error:
            server.execute_command(*command)
        assert expected_text in str(error.value)
    with pytest.raises(redis.ResponseError, match="the checkpoint failed"):
        server.execute_command("POOL.CHECKPOINT")


def check_instance_works(server):
    wait_until(lambda: fetch_health(server)[0] == 200, "/healthz", REPORT_TIMEOUT_S)
    assert set(read_write_ids(server.connect(), PAGE_NUMBERS)) == {1}
    write_pages(server.connect(), PAGE_NUMBERS)
    server.execute_command("POOL.CHECKPOINT")


def remove_owner_access(path):
    if os.geteuid() == 0:
        os.chown(path, 65534, -1)
        return f"{path}' was given another owner"
    path.chmod(path.stat().st_mode & ~0o200)
    return f"{path}' is no longer accessible"


@pytest.mark.parametrize("name", ["data", "log", "data/volumes", *REQUIRED_FILES, VOLUME_FILES[0]])
def test_writes_fail_until_a_renamed_file_is_moved_back(server, directory, name):
    moved_path = (directory / name).rename(directory / "moved")
    check_writes_stop(server, f"{name}' was removed or renamed")
    assert server.execute_command("GET", "main:0") == make_page(0)
    moved_path.rename(directory / name)
    check_instance_works(server)


def test_writes_fail_in_a_removed_directory(server):
    shutil.rmtree(server.data_directory)
    check_writes_stop(server, "data' was removed or renamed")


@pytest.mark.parametrize("name", REQUIRED_FILES)
def test_removed_file_is_restored_for_the_next_start(server, directory, name):
    (directory / name).unlink()
    check_writes_stop(server, f"{name}' was re")
    wait_for_log(server, f"restored '.*{name}'")
    check_writes_stop(server, f"{name}' was removed and has been restored; restart the server")
    restart(server)
    check_instance_works(server)


@pytest.mark.parametrize("name", REQUIRED_FILES + VOLUME_FILES)
def test_replacement_is_reported_and_left_unchanged(server, directory, name):
    path = directory / name
    contents = b"x" * path.stat().st_size
    (directory / "other").write_bytes(contents)
    (directory / "other").rename(path)
    check_writes_stop(server, f"{name}' was replaced")
    if name in REQUIRED_FILES:
        wait_for_log(server, "saved the replaced")
    server.stop()
    assert path.read_bytes() == contents
    if name in REQUIRED_FILES:
        (directory / f"{name}.saved").rename(path)
        assert set(read_write_ids(server.start().connect(), PAGE_NUMBERS)) == {1}


def test_replaced_manifest_is_not_written_before_the_change_is_noticed(server, client, directory):
    path = server.data_directory / "manifest"
    contents = path.read_bytes()
    client.ping()
    with pause_supervisor(server):  # It would replace the stopped file_monitor.
        (directory / "other").write_bytes(contents)
        (directory / "other").rename(path)
        with pytest.raises(redis.ResponseError, match="the checkpoint failed"):
            client.execute_command("POOL.CHECKPOINT")
    assert path.read_bytes() == contents


@pytest.mark.parametrize("name", REQUIRED_FILES + VOLUME_FILES)
def test_truncation_outlasts_an_extension_and_the_monitor(server, directory, name):
    size_bytes = (directory / name).stat().st_size
    os.truncate(directory / name, 0)
    check_writes_stop(server, f"{name}' was truncated")
    os.truncate(directory / name, size_bytes)
    os.kill(server.get_pids("file_monitor")[0], signal.SIGKILL)
    wait_for_log(server, r"file_monitor \d+ ended")
    wait_until(
        lambda: len(set(re.findall(r"(\d+)] ERROR writes have stopped", server.read_log()))) == 2
    )
    check_writes_stop(server, f"{name}' was truncated")


def test_resize_is_refused_without_the_manifest(server, directory):
    moved_path = (server.data_directory / "manifest").rename(directory / "moved")
    wait_for_report(server, "manifest' was removed or renamed")
    with pytest.raises(redis.ResponseError, match="reason_code=manifest_lost"):
        server.connect(socket_timeout=10).execute_command("POOL.RESIZE", "128MiB")
    moved_path.rename(server.data_directory / "manifest")
    assert server.resize_pool("128MiB")["outcome"] == "committed"


def test_truncated_manifest_is_saved_for_the_next_start(server):
    server.execute_command("POOL.CHECKPOINT")
    generation = server.resize_pool("128MiB")["generation"]
    os.truncate(server.data_directory / "manifest", 0)
    wait_for_log(server, "saved the overwritten '.*manifest'")
    wait_for_report(server, "rename")
    server.stop()
    assert (server.data_directory / "manifest").stat().st_size == 0
    (server.data_directory / "manifest.saved").rename(server.data_directory / "manifest")
    restart(server)
    assert server.get_status()["generation"] == generation
    check_instance_works(server)


@pytest.mark.parametrize("name", REQUIRED_FILES)
def test_file_that_is_overwritten_between_two_checks_is_reported(server, directory, name):
    contents = (directory / name).read_bytes()
    with pause_supervisor(server):  # It would replace the stopped file_monitor.
        (directory / name).write_bytes(contents)
    check_writes_stop(server, f"{name}' was truncated or overwritten")


@pytest.mark.parametrize(
    "name",
    ["data", "data/volumes", "data/manifest", "log/wal", "data/pagepool.sock", VOLUME_FILES[0]],
)
def test_lost_access_is_reported_and_writes_continue(server, directory, name):
    wait_for_report(server, remove_owner_access(directory / name))
    write_pages(server.connect(), PAGE_NUMBERS)
    os.chown(directory / name, os.geteuid(), -1)
    (directory / name).chmod(0o700)
    check_instance_works(server)


def test_removed_socket_is_reported_and_writes_continue(server):
    server.socket_path.unlink()
    wait_for_report(server, "pagepool.sock' was removed")
    write_pages(server.connect(), PAGE_NUMBERS)


def replace_file(path):
    path.with_name("other").write_text("other contents")
    path.with_name("other").rename(path)


@pytest.mark.parametrize("change_file", [os.unlink, replace_file])
def test_loss_of_the_optional_files_is_harmless(server, create_server, change_file):
    server.resize_pool("128MiB")
    for name in ("lock", "history", "hot_pages", "wal_summary", "segment"):
        (server.data_directory / name).touch()
        change_file(server.data_directory / name)
    with pytest.raises(ServerExitedError, match="is locked"):
        create_server(data_dir=server.data_directory).start()
    check_instance_works(server)
    server.resize_pool("64MiB")
    last_entry = server.get_history()[-1]
    restart(server)
    check_instance_works(server)
    wait_until(lambda: server.get_history() == [last_entry])


def test_idle_instance_restores_its_witness_file(server, directory):
    path = directory / "witness"
    time.sleep(0.1)  # The wal_writer appends one more batch once it is idle.
    durable_lsn = server.get_status()["durable_lsn"]
    wait_until(lambda: struct.unpack_from("<Q", path.read_bytes(), 56)[0] >= durable_lsn)
    path.unlink()
    wait_for_log(server, "restored '.*witness'")
    assert struct.unpack_from("<Q", path.read_bytes(), 56)[0] >= durable_lsn


def test_witness_file_of_another_instance_is_reported_and_left_unchanged(server, directory):
    contents = (REPOSITORY_DIRECTORY / "tests/fixtures/format_1/witness").read_bytes()
    (directory / "other").write_bytes(contents)
    (directory / "other").rename(directory / "witness")
    write_pages(server.connect(), PAGE_NUMBERS)
    wait_for_report(server, "belongs to another instance")
    assert (directory / "witness").read_bytes() == contents


def test_change_among_many_volumes_is_reported_until_that_volume_is_deleted(server):
    # More than the checks in turn cover within the timeout.
    volume_count = 700
    server.options["volume"] = [f"v{index}=8KiB" for index in range(1, volume_count)]
    restart(server)
    for index in (600, 500, 400):
        os.truncate(server.data_directory / f"volumes/{MAIN_VOLUME_ID + index}.pages", 0)
        wait_for_report(server, f"volume 'v{index}'")
        server.execute_command("VOLUME.DELETE", f"v{index}")
        check_instance_works(server)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
@pytest.mark.parametrize("has_hard_links", [False, True])
def test_copy_up_by_overlayfs_is_no_change(directory, start_server, has_hard_links):
    lower, upper, work, merged = (directory / name for name in ("lower", "upper", "work", "merged"))
    for path in (upper, work, merged):
        path.mkdir()
    options = {"volume": "main=1MiB", "wal_size": "33MiB", "workers": 1}
    start_server(data_dir=lower / "data", **options).stop()
    if has_hard_links:
        shutil.copytree(lower, directory / "links", copy_function=os.link)
    mount = f"mount -t overlay none -o lowerdir={lower},upperdir={upper},workdir={work},index=off"
    prefix = ("unshare", "--mount", "sh", "-c", f'{mount} {merged} && exec "$@"', "sh")
    server = start_server(data_dir=merged / "data", command_prefix=prefix, **options)
    for write_id in (1, 2):
        write_pages(server.connect(), PAGE_NUMBERS, write_id)
        server.execute_command("POOL.CHECKPOINT")
        time.sleep(0.3)  # Three checks.
    assert server.get_status()["file_error"] is None
    server.stop()


def test_clean_stop_is_no_change(server):
    for _ in range(5):
        server.restart()
    assert "was removed" not in server.read_log()


def test_own_volume_operations_are_no_change(server):
    client = server.connect()
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        client.execute_command("VOLUME.CREATE", "cycled", MIB)
        for size_bytes in (0, MIB, 0):
            client.execute_command("VOLUME.RESIZE", "cycled", size_bytes)
        client.execute_command("VOLUME.DELETE", "cycled")
    assert "volumes/" not in server.read_log()
    check_instance_works(server)


def test_volume_file_that_is_short_at_the_start_allows_writes(server, directory):
    server.stop()
    os.truncate(directory / VOLUME_FILES[0], 0)
    server.log_path.write_text("")
    server.start().socket_path.unlink()
    wait_for_report(server, "pagepool.sock")  # A truncation would take precedence.
    write_pages(server.connect(), PAGE_NUMBERS)
