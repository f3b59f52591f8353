"""An instance with segments serves before its map is loaded, and is read by offline commands."""

import errno
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from fault.disk_faults import flip_bit
from fault.process_faults import wait_for_exit, wait_for_stop
from harness.binaries import run_cli
from harness.failpoints import Action, discover_failpoint_names
from harness.pages import PAGE_SIZE_BYTES, make_key, make_page, read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.store import (
    STORE_ENVIRONMENT,
    STORE_OPTIONS,
    STORE_PAGE_COUNT,
    StoreWriter,
    discard_cached_pages,
)
from harness.wait import wait_until
from library.binding import Handle

ZERO_PAGE = bytes(PAGE_SIZE_BYTES)
LOADER_NAMES = [name for name in discover_failpoint_names() if name.startswith("loader.")]


@pytest.fixture(autouse=True)
def store_environment(monkeypatch):
    for name, value in STORE_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)


@pytest.fixture
def writer(start_server):
    """Every page of its volume is sealed."""
    writer = StoreWriter(start_server(**STORE_OPTIONS, stall_timeout="60s", failpoints=True))
    writer.server.execute_command("POOL.CHECKPOINT")
    return writer


def restart_with_stopped_loader(server):
    """Returns the pid of the checkpointer, which has loaded no leaf."""
    server.kill()
    rule = server.failpoints.arm("loader.after_read", Action.STOP)
    server.start()
    pid = rule.wait_until_fired()
    wait_for_stop(pid)
    return pid


def read_version(client, page_number):
    return client.execute_command("PAGE.GET", make_key(page_number))[1]


def test_only_requests_that_need_a_version_wait_for_its_leaf(writer):
    server = writer.server
    versions = [read_version(server.connect(), number) for number in (1, 2)]
    page = make_page(0, 9)

    def write_if_version(number, version):
        try:
            server.connect().execute_command(
                "PAGE.SET", make_key(number), page, "IFVERSION", version
            )
        except redis.ResponseError as error:
            return str(error).split()[0]
        return "OK"

    def write_if_watched():
        with server.connect().pipeline() as transaction:
            transaction.watch(make_key(4))
            transaction.multi()
            return transaction.set(make_key(4), page).execute()

    checkpointer_pid = restart_with_stopped_loader(server)
    with ThreadPoolExecutor(max_workers=4) as executor:
        try:
            requests = [
                executor.submit(server.connect().get, make_key(3)),
                executor.submit(write_if_version, 1, versions[0]),
                executor.submit(write_if_version, 2, 0),
                executor.submit(write_if_watched),
            ]
            for write_id in range(20):
                write_pages(server.connect(), [5], write_id)
            assert read_write_ids(server.connect(), [5]) == [19]
            assert not any(request.done() for request in requests)
        finally:
            os.kill(checkpointer_pid, signal.SIGCONT)
        results = [request.result() for request in requests]
    assert results == [writer.get_expected_page(3), "OK", "CONFLICT", [True]]
    assert read_version(server.connect(), 2) == versions[1]
    assert read_write_ids(server.connect(), [5]) == [19]


def test_cached_pages_are_hits_once_their_leaf_arrives(writer):
    with Handle(writer.server.socket_path) as handle:  # Its mapping keeps the pool.
        handle.read_page(0)
        os.kill(restart_with_stopped_loader(writer.server), signal.SIGCONT)
    writer.reconnect()
    assert writer.list_wrong_pages() == []
    assert writer.server.get_status()["miss_count"] == 0


@pytest.mark.parametrize("name", LOADER_NAMES)
def test_death_while_a_leaf_is_loaded(writer, name):
    writer.server.kill()
    discard_cached_pages(writer.server)
    rule = writer.server.failpoints.arm(name, Action.KILL, count=2)
    writer.server.start()
    writer.reconnect()
    writer.write_batch()
    wait_for_exit(rule.wait_until_fired())
    writer.write_until_cleaned()
    writer.check_pages_across_restart()


def test_requests_fail_instead_of_waiting_while_the_map_is_unreadable(file_system, start_server):
    directory = file_system.mount_directory / "data"
    writer = StoreWriter(start_server(**STORE_OPTIONS, data_dir=directory, failpoints=True))
    server = writer.server
    server.execute_command("POOL.CHECKPOINT")
    version = read_version(server.connect(), 1)
    discard_cached_pages(server)
    checkpointer_pid = restart_with_stopped_loader(server)
    rule = file_system.add_rule("read", "*/store.0", "fail", errno.EIO, count=None)
    os.kill(checkpointer_pid, signal.SIGKILL)
    client = server.connect()
    with pytest.raises(redis.ResponseError, match="the disk read failed"):
        client.get(make_key(1))
    for expected_version in 0, 1, version:
        with pytest.raises(redis.ResponseError, match="cannot be read from the store's map"):
            client.execute_command(
                "PAGE.SET", make_key(1), ZERO_PAGE, "IFVERSION", expected_version
            )
    rule.remove()
    wait_until(lambda: server.get_status()["checkpoint_error"] is None, "the loader")
    writer.reconnect()
    assert writer.list_wrong_pages() == []


def test_checkpoint_fails_while_no_batch_can_end_its_slot(writer):
    server = writer.server
    writer.write_batch()
    moved_path = (server.data_directory / "manifest").rename(server.data_directory / "moved")
    wait_until(lambda: server.get_status()["write_error"], "the stop of writes")
    with pytest.raises(redis.ResponseError, match="the checkpoint failed"):
        server.execute_command("POOL.CHECKPOINT")
    moved_path.rename(server.data_directory / "manifest")
    wait_until(lambda: server.get_status()["checkpoint_error"] is None, "the next checkpoint")
    writer.write_batch()
    server.execute_command("POOL.CHECKPOINT")
    writer.check_pages_across_restart()


def test_death_before_the_start_has_stored_its_root(writer):
    writer.write_batch()
    writer.server.kill()
    writer.server.failpoints.arm("store_start.before_root_commit", Action.KILL)
    with pytest.raises(ServerExitedError):
        writer.server.start()
    writer.server.start()
    writer.reconnect()
    writer.check_pages_across_restart()


def test_unsealed_truncation_hides_the_pages_of_stored_leaves(writer):
    server = writer.server
    # The checkpointer seals nothing for a truncation of less than a slot.
    for page_count in STORE_PAGE_COUNT - 8, STORE_PAGE_COUNT:
        server.execute_command("VOLUME.RESIZE", "main", page_count * PAGE_SIZE_BYTES)
    write_pages(server.connect(), [STORE_PAGE_COUNT - 1], 7)
    numbers = range(STORE_PAGE_COUNT - 9, STORE_PAGE_COUNT)
    expected_pages = [writer.get_expected_page(numbers[0]), *[ZERO_PAGE] * 7]
    expected_pages.append(make_page(numbers[-1], 7))
    for _ in range(2):
        server.restart(kill=True)
        assert server.connect().mget(map(make_key, numbers)) == expected_pages
        server.execute_command("POOL.CHECKPOINT")


def test_volumes_need_no_file_and_outlast_more_records_than_the_log_may_have(start_server):
    server = start_server(**STORE_OPTIONS | {"wal_size": "64MiB"})
    with server.connect().pipeline(transaction=False) as pipeline:
        for number in range(1400):
            pipeline.execute_command("VOLUME.CREATE", "new", PAGE_SIZE_BYTES)
            pipeline.set(make_key(0, "new"), make_page(0, number))
            pipeline.execute_command("VOLUME.RENAME", "new", f"old{number}")
            if number % 100 != 0:
                pipeline.execute_command("VOLUME.DELETE", f"old{number}")
        pipeline.execute()
    server.kill_and_discard_pool()
    client = server.start().connect()
    for number in range(0, 1400, 100):
        assert read_write_ids(client, [0], f"old{number}") == [number]
    assert len(server.execute_json_command("VOLUME.LIST")) == 15
    assert os.listdir(server.data_directory / "volumes") == ["store.0"]


def test_later_start_logs_a_new_initial_volume(writer):
    server = writer.server
    server.options["volume"] = [STORE_OPTIONS["volume"], "other=1MiB"]
    server.restart(kill=True)
    write_pages(server.connect(), range(128), 3, "other")
    server.options["volume"] = STORE_OPTIONS["volume"]
    writer.restart_with_empty_pool()
    assert read_write_ids(server.connect(), range(128), "other") == [3] * 128
    assert writer.list_wrong_pages() == []


@pytest.mark.parametrize("has_log_directory", [False, True])
def test_verify_and_export_read_moved_sealed_and_logged_pages(
    start_server, tmp_path, has_log_directory
):
    options = {"wal_dir": tmp_path / "log"} if has_log_directory else {}
    writer = StoreWriter(start_server(**STORE_OPTIONS, **options))
    writer.write_until_cleaned(1)
    writer.write_batch()
    writer.server.kill()
    directory = writer.server.data_directory
    assert "damaged_page_count=0" in run_cli("verify", "--data-dir", directory).stdout
    run_cli("volume", "export", "main", tmp_path / "main", "--data-dir", directory)
    expected_pages = map(writer.get_expected_page, range(STORE_PAGE_COUNT))
    assert (tmp_path / "main").read_bytes() == b"".join(expected_pages)


def test_damaged_record_fails_only_its_own_page(writer):
    server = writer.server
    server.kill()
    discard_cached_pages(server)
    number = next(n for n in range(16) if writer.get_expected_page(n)[-8:] != ZERO_PAGE[:8])
    path = server.data_directory / "volumes" / "store.0"
    flip_bit(path, path.read_bytes().index(writer.get_expected_page(number)) + 100)
    report = run_cli("verify", "--data-dir", server.data_directory, expected_exit_code=1).stdout
    assert f"damaged page main:{number}\n" in report
    assert "damaged_page_count=1 " in report
    client = server.start().connect()
    with pytest.raises(redis.ResponseError, match="checksum"):
        client.get(make_key(number))
    assert client.get(make_key(number + 1)) == writer.get_expected_page(number + 1)


def test_what_lacks_support_is_refused_and_changes_nothing(writer, tmp_path):
    server = writer.server
    server.stop()
    (tmp_path / "input").write_bytes(ZERO_PAGE)
    for command in (
        ["backup", tmp_path / "backup"],
        ["salvage"],
        ["volume", "adopt", "new", tmp_path / "input"],
    ):
        result = run_cli(*command, "--data-dir", server.data_directory, expected_exit_code=1)
        assert "does not support an instance with the test feature 'segments'" in result.stderr
    options = server.options
    for change in {"wal_size": "32MiB"}, {"wal_dir": tmp_path / "log"}:
        server.options = options | change
        with pytest.raises(ServerExitedError, match="a change of --wal-.* does not support"):
            server.start()
    server.options = options
    server.start()
    writer.reconnect()
    assert writer.list_wrong_pages() == []


def test_member_of_a_group_is_refused_before_its_creation(create_member):
    member = create_member()
    with pytest.raises(ServerExitedError, match="--group does not support"):
        member.start()
    assert not (member.data_directory / "manifest").exists()
