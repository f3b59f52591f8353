"""The refill after a grow, on a disk whose reads the test counts and delays."""

import re
from concurrent.futures import ThreadPoolExecutor

from harness.failpoints import Action
from harness.pages import PAGE_SIZE_BYTES, read_write_ids, write_pages
from harness.server_log import wait_for_log
from harness.wait import wait_until

PAGE_COUNT = 10_000


def test_refill_shows_its_progress_merges_reads_and_keeps_newer_pages(
    file_system, create_fuse_server
):
    server = create_fuse_server(pool_size="128MiB", volume="main=80MiB").start()
    write_pages(server.connect(), range(PAGE_COUNT))
    server.execute_command("POOL.CHECKPOINT")
    server.resize_pool("64MiB")
    stall = file_system.add_rule("read", "*.pages", "delay_reply", 600_000, count=None)
    server.resize_pool("128MiB")
    wait_until(lambda: stall.get_fire_count() > 0, "a read of the refill")
    progress = server.get_status()["warm_up"]
    assert progress["progress_percent"] < 100
    assert 0 < progress["remaining_bytes"] < PAGE_COUNT * PAGE_SIZE_BYTES / 2
    assert "warm_up.remaining" in server.run_cli("status").stdout

    rewritten_pages = range(0, PAGE_COUNT, 16)
    write_pages(server.connect(), rewritten_pages, write_id=2)
    counter = file_system.add_rule("read", "*.pages", "delay", 0, count=None)
    stall.remove()
    wait_for_log(server, r"warm-up loaded [1-9]")
    assert read_write_ids(server.connect(), range(PAGE_COUNT)) == [
        2 if page in rewritten_pages else 1 for page in range(PAGE_COUNT)
    ]
    assert server.get_status()["miss_count"] == 0
    assert counter.get_fire_count() < progress["remaining_bytes"] / PAGE_SIZE_BYTES / 2


def test_refill_pauses_during_a_shrink_and_continues_after_its_rollback(
    file_system, create_fuse_server
):
    server = create_fuse_server(pool_size="128MiB", volume="main=80MiB", failpoints=True).start()
    write_pages(server.connect(), range(PAGE_COUNT))
    server.execute_command("POOL.CHECKPOINT")
    server.resize_pool("64MiB")
    stall = file_system.add_rule("read", "*.pages", "delay_reply", 600_000, count=None)
    server.resize_pool("128MiB")
    wait_until(lambda: stall.get_fire_count() > 0, "a read of the refill")

    rule = server.failpoints.arm(
        "coordinator.after_lower_limit", Action.SLEEP, sleep_duration_ms=3000
    )
    with ThreadPoolExecutor() as executor:
        shrink = executor.submit(server.resize_pool, "64MiB")
        rule.wait_until_fired()
        stall.remove()
        server.execute_command("POOL.CANCEL")
        assert "cancel" in str(shrink.exception())
    pattern = r"warm-up loaded (\d+) of ([1-9]\d*) listed"
    wait_for_log(server, pattern)
    loaded_count, listed_count = re.search(pattern, server.read_log()).groups()
    assert loaded_count == listed_count
