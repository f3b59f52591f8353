"""A stuck write of the log neither confirms a batch nor delays the end of a log failure."""

import contextlib
import errno
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness.log_file import SMALL_LOG_OPTIONS, log_page
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_page, read_write_ids, write_pages
from harness.wait import wait_until

pytestmark = pytest.mark.both_commit_cycles

STUCK_DURATION_MS = 120_000


@pytest.fixture
def wal_verification():
    return "on"


@pytest.fixture
def server(file_system, start_server, wal_verification):
    server = start_server(
        **SMALL_LOG_OPTIONS,
        data_dir=file_system.mount_directory / "data",
        wal_verification=wal_verification,
    )
    log_page(server, 0, 1)
    return server


def test_writes_resume_beside_a_stuck_write_of_a_published_batch(file_system, server, request):
    stuck_rule = file_system.add_rule("write", "*/wal", "delay", STUCK_DURATION_MS)
    request.addfinalizer(stuck_rule.remove)
    log_page(server, 0, 2)
    failure_rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        log_page(server, 0, 3)
    failure_rule.remove()
    wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume", timeout_s=15)
    log_page(server, 1, 4)
    stuck_rule.remove()
    server.kill_and_discard_pool()
    assert read_write_ids(server.start().connect(), [0, 1]) == [2, 4]


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="it could restore that batch")
def test_writes_resume_beside_a_stuck_write_of_an_abandoned_batch(file_system, server, request):
    stuck_rule = file_system.add_rule("write", "*/wal", "delay", STUCK_DURATION_MS)
    request.addfinalizer(stuck_rule.remove)
    failure_rule = file_system.add_rule("write", "*/wal", "fail", errno.EIO, count=None)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        log_page(server, 0, 2)
    failure_rule.remove()
    with mark_bug_assertion(TimeoutError):
        wait_until(lambda: server.get_status()["write_error"] is None, "writes to resume", 15)


@pytest.mark.parametrize("wal_verification", ["on", "off"])
def test_late_write_before_a_read_back_does_not_confirm_the_batch(file_system, server, request):
    def add_delay(operation, action="delay", duration_ms=STUCK_DURATION_MS, **options):
        rule = file_system.add_rule(operation, "*/wal", action, duration_ms, **options)
        request.addfinalizer(rule.remove)
        return rule

    def has_new_image():
        with (file_system.backing_directory / "data/wal").open("rb") as file:
            return make_page(1, 2) in file.read(1 << 20)

    executor = ThreadPoolExecutor()
    request.addfinalizer(executor.shutdown)
    latency_rule = add_delay("write", duration_ms=5, count=None)  # Allows two batches in flight.
    for _ in range(10):
        log_page(server, 1, 1)
    latency_rule.remove()
    (pid,) = server.get_pids("wal_writer")
    stuck_rules = [add_delay("write"), add_delay("write")]
    repetition_rule = add_delay("write", "delay_reply", count=2)
    for page_number, rule in enumerate(stuck_rules):  # The second write includes no sync.
        write = executor.submit(write_pages, server.connect(), [page_number], 2)
        rule.wait_until_fired()
    os.kill(pid, signal.SIGKILL)
    wait_until(has_new_image, "the successor's write")

    # This sync stands for one of the killed process: it discards data, and nobody gets its result.
    file_system.add_rule("sync", "*/wal", "fail", errno.EIO)
    with (server.data_directory / "wal").open("rb") as file, contextlib.suppress(OSError):
        os.fdatasync(file)
    read_rule = add_delay("read", skip_count=1)
    repetition_rule.remove()
    wait_until(lambda: write.done() or read_rule.get_fire_count(), "the read-back")
    stuck_rules[1].remove()
    wait_until(has_new_image, "the late write")
    add_delay("write", duration_ms=400, count=1)  # The idle log's empty batch would sync the image.
    read_rule.remove()
    write.result(60)

    file_system.cut_power(0)
    stuck_rules[0].remove()
    server.kill()
    file_system.restore_power()
    assert read_write_ids(server.start().connect(), [1]) == [2]
