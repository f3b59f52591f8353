"""One stuck write to a pages file should not stop the clients' writes."""

import pytest
import redis

from harness.log_file import SMALL_LOG_OPTIONS
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import write_pages


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="the tail waits for that write")
def test_writes_continue_beyond_the_size_of_the_log(file_system, start_server, request):
    data_directory = file_system.mount_directory / "data"
    server = start_server(**SMALL_LOG_OPTIONS, data_dir=data_directory, spare_size="64MiB")
    rule = file_system.add_rule("write", "*.pages", "delay", 120_000)
    request.addfinalizer(rule.remove)
    write_pages(server.connect(), range(1024))
    write_pages(server.connect(), 4 * list(range(512, 768)))
    rule.wait_until_fired()
    with mark_bug_assertion(redis.TimeoutError):
        write_pages(server.connect(socket_timeout=4), 4 * list(range(1024)))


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
