"""Writes on a disk that is slow, but working."""

import random
import time

from harness.pages import MIB, write_pages
from harness.spills import SPILLING_OPTIONS, wait_for_empty_log

OPTIONS = {"wal_size": "128MiB", "volume": "main=4GiB"}


def measure_write_durations(file_system, server, write_count=290):
    """The default `write_count` fills the log and one round."""
    client = server.start().connect()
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
    return durations_s


def test_slow_checkpoints_slow_the_writes_without_stopping_them(file_system, create_fuse_server):
    # The cases share a server because of its volume's size. Their writes fill the spare file too.
    server = create_fuse_server(**OPTIONS, spare_size="8MiB")
    for mode, write_count in (("in-place", 290), ("auto", 330), ("sequential", 330)):
        server.options["checkpoint_mode"] = mode
        durations_s = measure_write_durations(file_system, server, write_count)
        assert sum(durations_s) > 3, mode
        assert max(durations_s) < 2, mode
        server.execute_command("POOL.CHECKPOINT")
        server.stop()


def test_checkpoints_that_fall_behind_spill_by_default(file_system, create_fuse_server):
    server = create_fuse_server(**OPTIONS)
    durations_s = measure_write_durations(file_system, server)
    assert server.get_status()["spilled_page_count"] > 0
    assert max(durations_s) < 2


def test_lower_spare_limit_makes_no_round_wait_for_a_whole_cycle(file_system, create_fuse_server):
    options = SPILLING_OPTIONS | {
        "wal_size": "33MiB",
        "volume": "main=2GiB",
        "spare_size": "256MiB",
    }
    server = create_fuse_server(**options).start()
    generator = random.Random(1)
    # Each run has one cell with keys from the whole volume, so only a whole cycle frees the first.
    for _ in range(160):
        write_pages(server.connect(), generator.sample(range(262_144), 128))
        used_bytes = wait_for_empty_log(server)["spare_used_bytes"]
    assert used_bytes == 160 * MIB
    server.stop()
    server.options |= {"spare_size": used_bytes, "checkpoint_start_percent": None}
    client = server.start().connect()
    # That cycle then takes about 15 s, during which the log would admit only four writes.
    rule = file_system.add_rule("write", "*.pages", "delay", 100, count=None)
    durations_s = []
    for _ in range(45):
        start_time = time.monotonic()
        write_pages(client, generator.sample(range(262_144), 128))
        durations_s.append(time.monotonic() - start_time)
    rule.remove()
    assert sum(durations_s) > 3
    assert max(durations_s) < 2
