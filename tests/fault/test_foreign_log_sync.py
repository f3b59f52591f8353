"""Another program's sync of the log fails, and only that program learns of it."""

import contextlib
import errno
import os

import pytest

from harness.log_file import SMALL_LOG_OPTIONS, log_page
from harness.pages import make_key, make_page, read_write_ids, write_pages
from harness.wait import wait_until

pytestmark = pytest.mark.both_commit_cycles


def test_write_that_the_failed_sync_discards_is_repeated(start_server, file_system):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory)
    rule = file_system.add_rule("write", "/wal", "delay", 5, count=None)  # Allows two in flight.
    for _ in range(10):
        log_page(server, 1, 1)
    rule.remove()
    rule = file_system.add_rule("write", "/wal", "delay", 60_000)
    clients = [server.connect(), server.connect()]
    for page_number, client in enumerate(clients):  # The second write includes no sync.
        client.connection.send_command("SET", make_key(page_number), make_page(page_number, 2))
        rule.wait_until_fired()
    stored_path = file_system.backing_directory / "wal"
    wait_until(lambda: make_page(1, 2) in stored_path.read_bytes(), "the second write")
    file_system.add_rule("sync", "/wal", "fail", errno.EIO)
    with (file_system.mount_directory / "wal").open("rb") as file, contextlib.suppress(OSError):
        os.fdatasync(file)
    rule.remove()
    assert [client.connection.read_response() for client in clients] == [b"OK", b"OK"]
    server.kill_and_discard_pool()
    server.start()
    assert read_write_ids(server.connect(), [0, 1]) == [2, 2]


def test_dropped_write_is_repeated_before_its_reply(start_server, file_system):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory)
    log_page(server, 0, 1)
    rule = file_system.add_rule("write", "/wal", "tear", 4096)
    log_page(server, 0, 2)
    assert rule.get_fire_count() == 1
    server.kill_and_discard_pool()
    assert read_write_ids(server.start().connect(), [0]) == [2]


def test_stuck_read_back_does_not_hold_log_space(start_server, file_system, request):
    server = start_server(**SMALL_LOG_OPTIONS, wal_dir=file_system.mount_directory)
    rule = file_system.add_rule("read", "/wal", "delay", 120_000)
    request.addfinalizer(rule.remove)
    write_pages(server.connect(socket_timeout=30), 5 * list(range(1024)))
    assert rule.get_fire_count() == 1
