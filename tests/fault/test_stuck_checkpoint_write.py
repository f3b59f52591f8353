"""One stuck call of a checkpoint neither stops the clients' writes nor replaces a newer page."""

import os
import signal

import pytest
import redis

from harness.log_file import SMALL_LOG_OPTIONS
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import read_write_ids, write_pages


@pytest.fixture
def start_stuck_server(file_system, start_server, request):
    """Returns a function that returns the server and the rule that delays one of its calls."""

    def start(operation, **options):
        data_directory = file_system.mount_directory / "data"
        options = SMALL_LOG_OPTIONS | {"volume": "main=32MiB", "spare_size": "64MiB"} | options
        server = start_server(data_dir=data_directory, **options)
        rule = file_system.add_rule(operation, "*.pages", "delay", 120_000)
        request.addfinalizer(rule.remove)
        write_pages(server.connect(), range(3072))
        rule.wait_until_fired()
        return server, rule

    return start


def test_writes_continue_beyond_the_size_of_the_log(file_system, start_server, request):
    data_directory = file_system.mount_directory / "data"
    server = start_server(**SMALL_LOG_OPTIONS, data_dir=data_directory, spare_size="64MiB")
    rule = file_system.add_rule("write", "*.pages", "delay", 120_000)
    request.addfinalizer(rule.remove)
    write_pages(server.connect(), range(1024))
    write_pages(server.connect(), 4 * list(range(512, 768)))
    rule.wait_until_fired()
    write_pages(server.connect(socket_timeout=4), 4 * list(range(1024)))


@pytest.mark.parametrize(
    ("operation", "ending"),
    [("write", "checkpoint"), ("write", "crash"), ("write", "takeover"), ("sync", "checkpoint")],
)
def test_late_call_replaces_no_page_that_bypassed_it(start_stuck_server, operation, ending):
    server, rule = start_stuck_server(operation)
    if ending == "takeover":
        os.kill(server.get_pids("checkpointer")[0], signal.SIGKILL)
    client = server.connect(socket_timeout=20)
    write_pages(client, range(4096), 2)
    write_pages(client, range(2048, 4096), 3)
    rule.remove()  # The late write has version 1 of pages whose version 2 has left the log.
    if ending != "crash":
        server.execute_command("POOL.CHECKPOINT")
    server.kill_and_discard_pool()
    assert read_write_ids(server.start().connect(), range(4096)) == 2048 * [2] + 2048 * [3]


def test_writes_continue_while_a_requested_checkpoint_waits(start_stuck_server):
    server, rule = start_stuck_server("write")
    requester = server.connect()
    requester.connection.send_command("POOL.CHECKPOINT")
    client = server.connect(socket_timeout=20)
    write_pages(client, range(4096), 2)
    write_pages(client, range(2048, 4096), 3)
    assert not requester.connection.can_read()
    rule.remove()
    requester.connection.read_response()
    server.kill_and_discard_pool()
    assert read_write_ids(server.start().connect(), range(4096)) == 2048 * [2] + 2048 * [3]


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="no other space has the pages")
def test_writes_continue_without_spare_space(start_stuck_server):
    server, _ = start_stuck_server("write", spare_size=0)
    with mark_bug_assertion(redis.TimeoutError):
        write_pages(server.connect(socket_timeout=3), range(4096))


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="the tail needs that file")
def test_writes_continue_after_an_extension_of_the_stuck_volume(start_stuck_server):
    server, _ = start_stuck_server("write")
    with mark_bug_assertion(redis.TimeoutError):
        client = server.connect(socket_timeout=3)
        client.execute_command("VOLUME.RESIZE", "main", "40MiB")
        write_pages(client, 2 * list(range(4096)))


def test_writes_continue_beside_a_stuck_allocation_of_spare_space(
    file_system, start_server, request
):
    options = {"spare_size": "64MiB", "checkpoint_mode": "sequential"}
    data_directory = file_system.mount_directory / "data"
    server = start_server(**SMALL_LOG_OPTIONS, data_dir=data_directory, **options)
    rule = file_system.add_rule("allocate", "*/spare", "delay", 120_000)
    request.addfinalizer(rule.remove)
    write_pages(server.connect(socket_timeout=20), 5 * list(range(1024)))
    assert rule.get_fire_count() == 1
