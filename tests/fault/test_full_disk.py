"""Another program fills a real ext4, XFS or btrfs."""

import random
import shutil
import subprocess

import pytest
import redis

from harness.failpoints import Action
from harness.pages import MIB, PAGE_SIZE_BYTES, read_write_ids, write_pages
from harness.small_disk import get_allocated_bytes
from harness.wait import wait_until

PAGE_COUNT = 48 * MIB // PAGE_SIZE_BYTES


@pytest.fixture
def server(small_disk, start_server):
    return start_server(
        data_dir=small_disk.path / "data",
        volume=["main=48MiB", "other=16MiB"],
        wal_size="33MiB",
        pool_size="64MiB",
        workers=1,
        failpoints=True,
    )


def write_all_pages(server, write_id, expected_ids=None):
    """Writes more than the log holds, in random order."""
    client = server.connect()
    page_numbers = random.Random(write_id).sample(range(PAGE_COUNT), PAGE_COUNT)
    for index in range(0, PAGE_COUNT, 64):
        batch = page_numbers[index : index + 64]
        if expected_ids is not None:
            expected_ids.update(
                {number: {expected_ids[number].pop(), write_id} for number in batch}
            )
        write_pages(client, batch, write_id)
        if expected_ids is not None:
            expected_ids.update({number: {write_id} for number in batch})
    client.execute_command("POOL.CHECKPOINT")


def read_all_write_ids(server):
    return read_write_ids(server.connect(), range(PAGE_COUNT))


def try_command(server, *arguments):
    try:
        return server.execute_command(*arguments)
    except redis.ResponseError:
        return None


def wait_for_writes(server):
    wait_until(lambda: try_command(server, "VOLUME.CREATE", "probe", 0), "a log write")
    wait_until(lambda: try_command(server, "POOL.CHECKPOINT"), "a checkpoint")


def copy_directory(server, *options):
    copy_path = server.data_directory.with_name("copy")
    subprocess.run(["cp", "--archive", *options, server.data_directory, copy_path], check=True)
    return copy_path


def test_full_disk_prevents_only_new_pages(small_disk, server):
    for write_id, is_killed in enumerate([False, True], start=1):
        small_disk.fill_space()
        write_all_pages(server, write_id)
        server.kill() if is_killed else server.stop()
        small_disk.fill_space()
        assert set(read_all_write_ids(server.start())) == {write_id}
    assert "/segment'" not in server.read_log()
    small_disk.fill_space()
    for size in ("128MiB", "64MiB"):
        server.resize_pool(size)
    with pytest.raises(redis.ResponseError, match="No space left"):
        server.execute_command("VOLUME.CREATE", "new", "64MiB")
    server.execute_command("VOLUME.DELETE", "other")
    assert small_disk.get_free_bytes() >= 15 * MIB


def test_start_read_and_deletion_need_no_reserve(small_disk, server):
    for write_id, is_killed in enumerate([False, True], start=1):
        write_pages(server.connect(), range(10), write_id)
        server.kill() if is_killed else server.stop()
        (server.data_directory / "reserve").unlink(missing_ok=True)
        small_disk.fill_space()
        assert read_write_ids(server.start().connect(), range(10)) == [write_id] * 10
    write_all_pages(server, 3)
    server.execute_command("VOLUME.DELETE", "other")
    assert small_disk.get_free_bytes() >= 7 * MIB


def test_start_needs_no_space_for_a_volume_that_only_the_log_has(small_disk, server):
    size_bytes = small_disk.get_free_bytes() * 3 // 4
    failpoint = server.failpoints.arm("volume.before_catalog_update", Action.KILL_INSTANCE)
    server.execute_command("VOLUME.CREATE", "large", size_bytes)
    failpoint.wait_until_fired()
    server.kill()
    small_disk.fill_space()
    client = server.start().connect()
    write_pages(client, range(0, 10000, 10), volume="large")
    client.execute_command("POOL.CHECKPOINT")


def test_start_frees_the_space_of_an_interrupted_extension(server):
    server.failpoints.arm("volume.after_allocation", Action.KILL_INSTANCE)
    with pytest.raises(redis.ConnectionError):
        server.execute_command("VOLUME.RESIZE", "main", "200MiB")
    server.restart(kill=True)
    assert sum(map(get_allocated_bytes, server.data_directory.glob("volumes/*"))) < 65 * MIB


@pytest.mark.parametrize("started", ["original", "copy", "sparse_copy"])
def test_start_reserves_the_space_again_after_a_copy(small_disk, server, started):
    write_pages(server.connect(), range(0, PAGE_COUNT, 8))
    server.execute_command("POOL.CHECKPOINT")
    server.stop()
    options = ["--reflink=never", "--sparse=always"] if started == "sparse_copy" else []
    copy_path = copy_directory(server, *options)
    if started != "original":
        server.options["data_dir"] = copy_path
    server.start()
    small_disk.fill_space()
    assert read_all_write_ids(server) == [int(number % 8 == 0) for number in range(PAGE_COUNT)]
    write_all_pages(server, 2)


def test_sparse_copy_starts_on_a_full_disk_and_resumes_writes(small_disk, server):
    write_pages(server.connect(), range(100))
    server.stop()
    copy_path = copy_directory(server, "--reflink=never", "--sparse=always")
    shutil.rmtree(server.data_directory / "volumes")
    (copy_path / "volumes").rename(server.data_directory / "volumes")
    small_disk.fill_space()
    assert "are holes" in server.start().read_log()
    expected_ids = {number: {int(number < 100)} for number in range(PAGE_COUNT)}
    check_writes_fail_and_resume(small_disk, server, expected_ids)


def check_writes_fail_and_resume(small_disk, server, expected_ids):
    def check_pages():
        for number, write_id in enumerate(read_all_write_ids(server)):
            assert write_id in expected_ids[number]

    with pytest.raises(redis.ResponseError, match="No space left|UNKNOWN"):
        write_all_pages(server, 2, expected_ids)
    check_pages()
    server.resize_pool("128MiB")
    server.execute_command("VOLUME.DELETE", "other")
    small_disk.free_space()
    wait_for_writes(server)
    check_pages()
    write_all_pages(server, 3)
    server.restart(kill=True)
    assert set(read_all_write_ids(server)) == {3}


@pytest.mark.parametrize("small_disk", ["xfs", "btrfs"], indirect=True)
@pytest.mark.parametrize("is_restarted", [False, True])
def test_reflink_of_a_running_instance_stops_writes_only_while_the_disk_is_full(
    small_disk, server, is_restarted
):
    write_all_pages(server, 1)
    # btrfs reflinks only between files with the same attribute C, which XFS does not have.
    subprocess.run(["chattr", "+C", small_disk.path], check=False)
    (copy_directory(server, "--reflink=always") / "reserve").unlink()
    small_disk.fill_space()
    if is_restarted:
        server.restart()
        small_disk.fill_space()
    check_writes_fail_and_resume(small_disk, server, {number: {1} for number in range(PAGE_COUNT)})
