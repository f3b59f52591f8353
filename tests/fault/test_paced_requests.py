"""Requests of several steps while the writes of their volume wait for a share of a slow disk.

A round is the time in which each competing client writes once, so no bound depends on the host.
"""

import contextlib
import functools

from harness.background import BackgroundLoop
from harness.pages import MIB, make_key, make_page, write_pages
from harness.wait import wait_until

CLIENT_COUNT = 32
PIPELINE_LENGTH = 32
MAX_ROUND_COUNT = 12


def run_pipeline(client):
    pipeline = client.pipeline(transaction=False)
    for page_number in range(100, 100 + PIPELINE_LENGTH):
        pipeline.set(make_key(page_number), make_page(page_number))
    assert all(pipeline.execute())


def run_transaction(client):
    """The competing clients write the page that it reads."""
    assert client.pipeline().get(make_key(0)).set(make_key(99), make_page(99)).execute()[1]


def test_pipeline_and_transaction_wait_for_few_rounds(file_system, start_server):
    server = start_server(
        data_dir=file_system.mount_directory / "data", volume=["main=8MiB", "other=8MiB"]
    )
    file_system.add_rule("write", "*/wal", "throttle", 8 * MIB, count=None)
    with contextlib.ExitStack() as stack:

        def start_writer(page_numbers, volume):
            step = functools.partial(write_pages, server.connect(), page_numbers, volume=volume)
            return stack.enter_context(BackgroundLoop(step, interval_s=0.001))

        writers = [start_writer(range(4), "main") for _ in range(CLIENT_COUNT)]
        light_writer = start_writer([0], "other")

        def count_rounds():
            return sum(writer.step_count for writer in writers) / CLIENT_COUNT

        # Without shares, it would write once per round too.
        wait_until(lambda: light_writer.step_count > 2 * count_rounds() + 20, "the shares", 60)
        client = server.connect()
        for send_request in [run_pipeline, run_transaction] * 2:
            first_round = count_rounds()
            send_request(client)
            assert count_rounds() - first_round < MAX_ROUND_COUNT, send_request.__name__
