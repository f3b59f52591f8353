"""Writes on a disk that is slow, but working."""

import random
import time

import pytest

from harness.pages import write_pages


def measure_write_durations(file_system, create_fuse_server, write_count=290, **options):
    """The default `write_count` fills the log and one round."""
    server = create_fuse_server(wal_size="128MiB", volume="main=4GiB", **options).start()
    client = server.connect()
    # A round of 2,048 pages then takes about 4 s.
    rule = file_system.add_rule("write", "*.pages", "delay", 100, count=None)
    generator = random.Random(1)
    durations_s = []
    for _ in range(write_count):
        start_time = time.monotonic()
        write_pages(client, generator.sample(range(500_000), 64))
        durations_s.append(time.monotonic() - start_time)
        time.sleep(0.005)
    rule.remove()
    return durations_s, server.get_status()


@pytest.mark.parametrize(
    "options",
    [
        {"checkpoint_mode": "in-place"},
        {"spare_size": "8MiB"},
        {"spare_size": "8MiB", "checkpoint_mode": "sequential"},
    ],
    ids=str,
)
def test_slow_checkpoints_slow_the_writes_without_stopping_them(
    file_system, create_fuse_server, options
):
    # With a spare file, the writes fill it too.
    write_count = 330 if "spare_size" in options else 290
    durations_s, _ = measure_write_durations(
        file_system, create_fuse_server, write_count, **options
    )
    assert sum(durations_s) > 3
    assert max(durations_s) < 2


def test_checkpoints_that_fall_behind_spill_by_default(file_system, create_fuse_server):
    durations_s, status = measure_write_durations(file_system, create_fuse_server)
    assert status["spilled_page_count"] > 0
    assert max(durations_s) < 2
