"""The spare file borrows its disk space, and gives it back."""

import os
import random
import signal
import subprocess

import psutil
import pytest
import redis

from harness.background import BackgroundLoop
from harness.pages import MIB, PAGE_SIZE_BYTES, read_write_ids, write_pages
from harness.small_disk import get_allocated_bytes
from harness.spills import wait_for_empty_log
from harness.wait import wait_until

VOLUME_BYTES = 128 * MIB
OPTIONS = {
    "volume": f"main={VOLUME_BYTES}",
    "wal_size": "33MiB",
    "pool_size": "64MiB",
    "workers": 1,
    "checkpoint_mode": "sequential",
    "checkpoint_start_percent": 0,
}
PAGE_NUMBERS = random.Random(1).sample(range(VOLUME_BYTES // PAGE_SIZE_BYTES), 4096)


def write_scattered_pages(server, write_id=1, page_numbers=PAGE_NUMBERS):
    client = server.connect()
    for index in range(0, len(page_numbers), 128):
        write_pages(client, page_numbers[index : index + 128], write_id)
    return wait_for_empty_log(server)


def check_pages(server, write_id=1):
    server.restart(kill=True)
    assert set(read_write_ids(server.connect(), PAGE_NUMBERS)) == {write_id}


def get_spare_disk_bytes(server):
    return sum(map(get_allocated_bytes, server.data_directory.glob("spare*")))


@pytest.fixture
def idle_server(small_disk, start_server):
    return start_server(**OPTIONS, data_dir=small_disk.path / "data")


@pytest.fixture
def initial_free_bytes(small_disk, idle_server):
    return small_disk.get_free_bytes()


@pytest.fixture
def server(idle_server, initial_free_bytes):
    assert write_scattered_pages(idle_server)["spare_used_bytes"] >= 16 * MIB
    return idle_server


@pytest.mark.parametrize("operation", ["create", "extend", "start"])
def test_volume_gets_the_space_of_live_runs(server, small_disk, initial_free_bytes, operation):
    size_bytes = (initial_free_bytes // MIB - 8) * MIB
    assert size_bytes > small_disk.get_free_bytes()
    if operation == "create":
        server.execute_command("VOLUME.CREATE", "new", size_bytes)
    elif operation == "extend":
        server.execute_command("VOLUME.RESIZE", "main", VOLUME_BYTES + size_bytes)
    else:
        server.options["volume"] = f"new={size_bytes}"
        server.restart(kill=True)
    check_pages(server)
    write_scattered_pages(server, 2)
    check_pages(server, 2)


def test_volume_that_cannot_fit_leaves_the_runs_alone(server):
    with pytest.raises(redis.ResponseError, match="No space left"):
        server.execute_command("VOLUME.CREATE", "new", "1GiB")
    assert server.get_status()["spare_used_bytes"] >= 16 * MIB


@pytest.mark.parametrize("is_replaced", [False, True])
def test_space_is_returned_when_another_program_fills_the_disk(server, small_disk, is_replaced):
    if is_replaced:
        os.kill(server.get_pids("checkpointer")[0], signal.SIGKILL)
    small_disk.fill_space()
    wait_until(lambda: get_spare_disk_bytes(server) < 32 * MIB, "smaller spare files")
    small_disk.fill_space()
    wait_until(lambda: get_spare_disk_bytes(server) < MIB, "empty spare files")
    write_scattered_pages(server, 2)
    small_disk.free_space()
    wait_until(lambda: server.get_status()["spare_limit_bytes"] == VOLUME_BYTES // 2, "the limit")
    assert write_scattered_pages(server, 3)["spare_used_bytes"] > 0
    check_pages(server, 3)


def test_status_has_the_real_size_also_after_a_restart(server):
    def is_status_current():
        status = server.get_status()
        spare_bytes = get_allocated_bytes(server.data_directory / "spare")
        return (
            status["spare_disk_bytes"] == get_spare_disk_bytes(server)
            and abs(status["spare_bytes"] - spare_bytes) < MIB
            and status["spare_limit_bytes"] == VOLUME_BYTES // 2
            and status["sweep_lag_bytes"] >= 16 * MIB
        )

    wait_until(is_status_current, "the status")
    server.restart(kill=True)
    wait_until(is_status_current, "the status after a restart")
    server.execute_command("POOL.CHECKPOINT")
    assert server.get_status()["sweep_lag_bytes"] == 0


def test_oversized_spare_size_leaves_free_space(idle_server, small_disk):
    idle_server.options["spare_size"] = "1GiB"
    idle_server.restart()
    assert write_scattered_pages(idle_server)["spare_bytes"] >= 100 * MIB
    assert small_disk.get_free_bytes() >= 3 * MIB


def test_spare_file_leaves_the_space_that_holes_need(idle_server, small_disk):
    idle_server.stop()
    (path,) = idle_server.data_directory.glob("volumes/*.pages")
    subprocess.run(["fallocate", "--punch-hole", "--length", str(VOLUME_BYTES), path], check=True)
    other_path = small_disk.path / "other"
    other_bytes = small_disk.get_free_bytes() - VOLUME_BYTES + 4 * MIB
    subprocess.run(["fallocate", "--length", str(other_bytes), other_path], check=True)
    status = write_scattered_pages(idle_server.start())
    assert (status["spilled_page_count"], status["unreserved_bytes"]) == (0, VOLUME_BYTES)


@pytest.mark.parametrize("disk_size", ["1G"])  # On a smaller one, the free space sets the limit.
def test_default_size_follows_the_volumes(idle_server):
    server = idle_server
    server.execute_command("VOLUME.CREATE", "large", VOLUME_BYTES // 2)
    wait_until(lambda: server.get_status()["spare_limit_bytes"] > 80 * MIB, "a higher limit")
    assert write_scattered_pages(server)["spare_bytes"] > 80 * MIB
    server.execute_command("VOLUME.DELETE", "large")
    spare_path = server.data_directory / "spare"
    wait_until(lambda: get_allocated_bytes(spare_path) < 65 * MIB, "a smaller spare file")
    assert server.get_status()["spare_used_bytes"] > 0
    check_pages(server)


def test_volume_gets_all_of_the_space_beside_writers(server, initial_free_bytes):
    client = server.connect()
    generator = random.Random(2)
    with BackgroundLoop(
        lambda: write_pages(client, generator.sample(PAGE_NUMBERS, 128)), 0
    ) as writer:
        writer.wait_for_steps(10)
        server.execute_command("VOLUME.CREATE", "new", (initial_free_bytes // MIB - 8) * MIB)
        writer.wait_for_steps(50)
        wait_until(lambda: get_spare_disk_bytes(server) < MIB, "empty spare files")
    check_pages(server)


def test_sort_buffers_follow_a_shrink(start_server):
    options = {"spare_size": "1GiB", "pool_size": "512MiB", "wal_size": "512MiB"}
    server = start_server(**OPTIONS | options | {"checkpoint_start_percent": 50})
    checkpointer = psutil.Process(server.get_pids("checkpointer")[0])

    def get_private_bytes():
        memory = checkpointer.memory_info()
        return memory.rss - memory.shared

    write_pages(server.connect(), range(0, VOLUME_BYTES // PAGE_SIZE_BYTES, 2))
    server.execute_command("POOL.CHECKPOINT")
    old_bytes = get_private_bytes()
    server.resize_pool("64MiB")
    wait_until(lambda: get_private_bytes() < old_bytes - 16 * MIB, f"less than {old_bytes} bytes")
