"""Resizes of a real server, as a client and the kernel see them."""

import os
import random
import re
import signal
import time
from pathlib import Path

import pytest
import redis

from harness.pages import MIB, PAGE_SIZE_BYTES, read_write_ids, write_pages
from harness.processes import get_pool_memory_bytes
from harness.wait import wait_until

EXTENT_PAGE_COUNT = 64 * MIB // PAGE_SIZE_BYTES


def check_pool(server, generation, size_mib):
    status = server.get_status()
    assert (status["generation"], status["pool_bytes"]) == (generation, size_mib * MIB)
    assert (status["resize"], status["release_pending_bytes"]) == (None, 0)
    assert {process["generation"] for process in server.get_processes()} == {generation}
    assert get_pool_memory_bytes(server.process.pid) == size_mib * MIB


def count_misses(server, page_numbers):
    """Reads and checks pages that were written with write_id 1."""
    initial_count = server.get_status()["miss_count"]
    assert set(read_write_ids(server.connect(), page_numbers)) == {1}
    return server.get_status()["miss_count"] - initial_count


def start_blocked_resize(server, size, *arguments):
    """Starts a resize whose first barrier waits for a stopped process. Returns its pid."""
    [pid] = server.get_pids("wal_writer")
    os.kill(pid, signal.SIGSTOP)
    assert server.resize_pool(size, "NOWAIT", *arguments)["outcome"] == "started"
    wait_until(lambda: server.get_status()["resize"]["waiting_pids"] == [pid], "the barrier")
    return pid


@pytest.mark.parametrize(
    "options",
    [
        {"barrier_mode": "concurrent", "drain_mode": "log"},
        {"barrier_mode": "blocking", "drain_mode": "checkpoint"},
        {"huge_pages": "off"},
    ],
    ids=lambda options: "-".join(options.values()),
)
def test_grow_and_shrink_keep_every_page_and_return_the_memory(start_server, options):
    server = start_server(pool_size="64MiB", **options)
    generation = server.get_status()["generation"]
    page_numbers = range(EXTENT_PAGE_COUNT * 3 // 2)

    assert "rounded down" in server.resize_pool("210MB")["message"]
    check_pool(server, generation + 1, 192)
    write_pages(server.connect(), page_numbers)
    assert count_misses(server, page_numbers) == 0

    outcome = server.resize_pool("64MiB")
    assert (outcome["outcome"], outcome["killed_pids"]) == ("committed", [])
    assert count_misses(server, page_numbers) >= EXTENT_PAGE_COUNT // 2
    check_pool(server, generation + 2, 64)
    assert {process["mapped_generation"] for process in server.get_processes()} == {generation + 2}

    server.restart(kill=True)
    check_pool(server, generation + 2, 64)


@pytest.mark.parametrize(("drain_mode", "dirty_page_count"), [("log", 256), ("checkpoint", 0)])
def test_only_checkpoint_mode_writes_dirty_pages(start_server, drain_mode, dirty_page_count):
    server = start_server(drain_mode=drain_mode)
    write_pages(server.connect(), range(256))
    server.resize_pool("64MiB")
    assert server.get_status()["dirty_bytes"] == dirty_page_count * PAGE_SIZE_BYTES


def test_worker_maps_a_grown_range_with_the_page_size_in_the_status(start_server):
    server = start_server(pool_size="64MiB", workers=1)
    server.resize_pool("128MiB")
    write_pages(server.connect(), range(2 * EXTENT_PAGE_COUNT))
    [pid] = server.get_pids("worker")
    mappings = Path(f"/proc/{pid}/smaps_rollup").read_text()
    huge_kib = sum(map(int, re.findall(r"(?:ShmemPmdMapped|_Hugetlb): +(\d+)", mappings)))
    assert huge_kib * 1024 >= 128 * MIB - server.get_status()["small_page_bytes"]


def test_shrink_keeps_the_hot_pages_of_the_removed_range(server, client):
    write_pages(client, range(2 * EXTENT_PAGE_COUNT))
    hot_page_numbers = range(0, 2 * EXTENT_PAGE_COUNT, 4)
    assert count_misses(server, hot_page_numbers) == 0
    server.resize_pool("64MiB")
    assert count_misses(server, hot_page_numbers) == 0


@pytest.mark.parametrize(
    ("arguments", "reason_code"),
    [
        (["4TiB"], "insufficient_memory"),
        (["4TiB", "DRYRUN"], "insufficient_memory"),
        (["1MiB"], "size_out_of_range"),
        (["64MiB", "IFGENERATION", 99], "generation_mismatch"),
        (["1GiB", "TIMEOUT", 1], "timeout_too_short"),
    ],
)
def test_refusal_changes_nothing(start_server, arguments, reason_code):
    server = start_server(max_pool_size="4TiB")
    generation = server.get_status()["generation"]
    pattern = rf"^REFUSED reason_code={reason_code} retry_after_ms=\d+ cannot .*128 MiB\)$"
    with pytest.raises(redis.ResponseError, match=pattern):
        server.resize_pool(*arguments)
    check_pool(server, generation, 128)


@pytest.mark.parametrize("size", ["64MiB", "192MiB"])
def test_cancellation_restores_the_size_and_the_cached_pages(start_server, size):
    server = start_server(stall_timeout="60s")
    generation = server.get_status()["generation"]
    page_numbers = range(EXTENT_PAGE_COUNT * 3 // 2)
    write_pages(server.connect(), page_numbers)
    pid = start_blocked_resize(server, size, "ID", "blocked")
    with pytest.raises(redis.ResponseError, match="^BUSY reason_code=resize_in_progress"):
        server.resize_pool("128MiB")

    assert server.execute_json_command("POOL.CANCEL", "ID", "blocked")["outcome"] == "rolled_back"
    check_pool(server, generation, 128)
    assert count_misses(server, page_numbers) == 0
    os.kill(pid, signal.SIGCONT)
    with pytest.raises(redis.ResponseError, match="^ROLLEDBACK reason_code=cancelled"):
        server.resize_pool(size, "ID", "blocked")


def test_resize_outlives_its_coordinator_and_its_id_outlives_the_instance(start_server):
    server = start_server(stall_timeout="60s")
    generation = server.get_status()["generation"]
    stopped_pid = start_blocked_resize(server, "64MiB", "ID", "first")
    [coordinator_pid] = server.get_pids("coordinator")
    os.kill(coordinator_pid, signal.SIGKILL)
    os.kill(stopped_pid, signal.SIGCONT)
    outcome = server.resize_pool("64MiB", "ID", "first")
    assert (outcome["generation"], outcome["killed_pids"]) == (generation + 1, [coordinator_pid])

    server.resize_pool("192MiB")
    history = server.get_history()
    server.restart(kill=True)
    assert server.resize_pool("64MiB", "ID", "first") == outcome
    assert server.get_history() == history
    check_pool(server, generation + 2, 192)


def test_stalled_worker_is_killed_and_named_in_the_outcome(server):
    pid = server.get_pids("worker")[-1]
    os.kill(pid, signal.SIGSTOP)
    assert server.resize_pool("64MiB")["killed_pids"] == [pid]
    assert [entry["type"] for entry in server.get_history()] == ["kill", "resize"]


def test_miss_ratio_curve_predicts_the_ratio_after_a_shrink(start_server):
    server = start_server(pool_size="192MiB")
    page_numbers = range(3 * EXTENT_PAGE_COUNT)
    write_pages(server.connect(), page_numbers)
    generator = random.Random(1)
    weights = [1 / (page_number + 1) for page_number in page_numbers]

    def measure_miss_ratio(read_count):
        return (
            count_misses(server, generator.choices(page_numbers, weights, k=read_count))
            / read_count
        )

    for _ in range(2):  # The first pass warms the simulated caches; a drained pool is warm too.
        assert measure_miss_ratio(150_000) == 0
        time.sleep(1.5)  # The curve is published once a second.
    curve = server.get_status()["miss_ratio_curve"]
    estimates = {point["pool_bytes"] // MIB: point["miss_ratio"] for point in curve}
    assert estimates[192] == pytest.approx(0, abs=0.03)
    server.resize_pool("64MiB")
    assert estimates[64] == pytest.approx(measure_miss_ratio(30_000), abs=0.03)


def test_outcome_that_the_history_lacks_is_rebuilt_with_every_field(server):
    history_path = server.data_directory / "history"
    server.resize_pool("64MiB")
    earlier_history = history_path.read_bytes()
    expected_outcome = server.resize_pool("192MiB", "ID", "grow")
    server.stop()
    history_path.write_bytes(earlier_history)

    outcome = server.start().resize_pool("64MiB", "ID", "grow")

    assert outcome.keys() == expected_outcome.keys()
    assert outcome["requested_bytes"] is None
    for name in ("outcome", "generation", "pool_bytes", "previous_pool_bytes"):
        assert outcome[name] == expected_outcome[name]
    assert "committed" in server.run_cli("resize", "64MiB", "--request-id", "grow").stdout
