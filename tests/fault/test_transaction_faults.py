"""Transactions while a process dies or pauses at a chosen instruction."""

import contextlib

import pytest

from fault.raw_connection import RawConnection
from harness.background import BackgroundLoop
from harness.failpoints import Action
from harness.pages import make_page, write_pages


@pytest.mark.parametrize(
    ("name", "hit_count"),
    [
        ("worker.before_commit", 10),
        ("worker.after_send", 2),
        ("write.before_submit", 1),
        ("write.after_submit", 1),
        ("worker.after_write_result", 1),
        ("wal_writer.before_record", 1),
        ("wal_writer.during_publish", 1),
    ],
)
def test_transaction_returns_the_pages_that_it_replaced(start_server, name, hit_count):
    server = start_server(failpoints=True)
    write_pages(server.connect(), range(100))
    pages = [make_page(number) for number in range(100)]
    with RawConnection(server) as connection:
        for skip_count in range(hit_count):
            new_page = make_page(99, 2 + skip_count)
            rule = server.failpoints.arm(name, Action.KILL, skip_count=skip_count)
            replies = connection.execute_pipeline(
                ["MULTI"], ["PAGE.SCAN", "main", 0, 100], ["SET", "main:99", new_page], ["EXEC"]
            )
            assert replies == ["OK", "QUEUED", "QUEUED", [pages, "OK"]]
            assert rule.fire_count == 1
            pages[99] = new_page
    assert server.get_status()["written_page_count"] == 100 + hit_count


def test_transaction_does_not_read_a_partly_published_write(start_server):
    server = start_server(failpoints=True)
    pages = [make_page(0), make_page(1)]
    rule = server.failpoints.arm("wal_writer.during_publish", Action.STOP)
    with RawConnection(server) as writer:
        writer.send_commands(["MSET", "main:0", pages[0], "main:1", pages[1]])
        rule.wait_until_fired()
        assert server.connect().pipeline().get("main:0").get("main:1").execute() == pages


def test_multi_that_crashes_two_workers_ends_its_connection(start_server):
    server = start_server(failpoints=True)
    server.failpoints.arm("worker.before_request", Action.SEGFAULT, count=2)
    with RawConnection(server) as connection:
        connection.send_commands(["MULTI"], ["SET", "main:0", make_page(0)], ["DISCARD"])
        assert "crashed 2 workers" in connection.read_reply()
        with pytest.raises(ConnectionError):
            connection.read_reply()
    assert server.get_status()["written_page_count"] == 0


@contextlib.contextmanager
def rewrite_page_continuously(server):
    """Keeps a write to main:0 in flight at all times."""
    server.failpoints.arm("wal_writer.before_record", Action.SLEEP, 10**6, sleep_duration_ms=5)
    commands = [["SET", "main:0", make_page(0)]] * 150
    with contextlib.ExitStack() as stack:
        for _ in range(20):  # Their channels hold more writes than all unpublished batches.
            writer = stack.enter_context(RawConnection(server, "unix"))
            writer.send_commands(*commands)
            stack.enter_context(
                BackgroundLoop(
                    lambda writer=writer: writer.execute_pipeline(*commands), interval_s=0
                )
            )
        yield


@pytest.mark.parametrize("has_watch", [False, True])
def test_transaction_reads_a_continuously_written_page(start_server, has_watch):
    server = start_server(failpoints=True)
    pipeline = server.connect().pipeline()
    with rewrite_page_continuously(server):
        for _ in range(10):
            if has_watch:
                pipeline.watch("main:2")
                pipeline.multi()
            assert pipeline.get("main:0").set("main:1", make_page(1)).execute() == [
                make_page(0),
                True,
            ]
            assert pipeline.get("main:0").execute() == [make_page(0)]
