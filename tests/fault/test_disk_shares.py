"""Clients that compete for a disk with a rate limit."""

import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
import redis

from fault.disk_faults import restart_with_empty_pool
from harness.cgroups import create_cgroup
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.restarts import restart_in_place
from library.binding import Code, Handle, make_page

PAGE_COUNT = 32768
PRIORITY_BACKGROUND = 1
UNSHARED_SMALL_WRITES = pytest.mark.xfail(
    raises=BugAssertionError,
    strict=False,  # The shares hold in some periods.
    reason="a limit on small writes does not shorten the log's delay, so it ends",
)


@contextlib.contextmanager
def enter_disk_cgroup(path):
    """Yields a function that limits this process and its later children on the disk of `path`."""
    number = path.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    disk = device.parent if (device / "partition").exists() else device
    disk_number = (disk / "dev").read_text().strip()

    def set_limit(name, value):
        (cgroup.directory / f"blkio.throttle.{name}_device").write_text(f"{disk_number} {value}")

    with create_cgroup("blkio") as cgroup:
        (cgroup.directory / "cgroup.procs").write_text(str(os.getpid()))
        try:
            yield set_limit
        finally:
            for pid in (cgroup.directory / "cgroup.procs").read_text().split():
                with contextlib.suppress(ProcessLookupError):
                    (cgroup.directory.parent / "cgroup.procs").write_text(pid)


@contextlib.contextmanager
def open_client(server, transport, volume, is_background):
    """Yields a function that reads a page, and one that writes it."""
    if transport == "library":
        with Handle(server.socket_path) as handle:
            handle.open_volume(volume)
            handle.call_function("set_priority", PRIORITY_BACKGROUND if is_background else 0)
            yield handle.read_page, lambda number: handle.write_pages([number], 2)
    else:
        with server.connect(single_connection_client=True) as client:
            client.execute_command(
                "CLIENT", "PRIORITY", "background" if is_background else "normal"
            )
            yield (
                lambda number: client.get(f"{volume}:{number}"),
                lambda number: client.set(f"{volume}:{number}", make_page(number, 2)),
            )


def check_request_ratio(server, transport, is_write, groups, limit_disk, min_ratio):
    """Each of two groups is (volume, is_background, client count), and runs a closed loop.

    After a warm-up, the first must complete `min_ratio` times the requests of the second.
    """
    counts = [[0] * client_count for *_, client_count in groups]
    barrier = threading.Barrier(1 + sum(map(len, counts)), timeout=60)
    is_finished = threading.Event()

    def run_client(group_index, index):
        generator = random.Random(100 * group_index + index)
        with open_client(server, transport, *groups[group_index][:2]) as functions:
            barrier.wait()
            barrier.wait()
            while not is_finished.is_set():
                functions[is_write](generator.randrange(PAGE_COUNT))
                counts[group_index][index] += 1

    with ThreadPoolExecutor(barrier.parties) as executor:
        futures = [
            executor.submit(run_client, group_index, index)
            for group_index, group in enumerate(counts)
            for index in range(len(group))
        ]
        try:
            barrier.wait()
            restart_in_place(server)  # It keeps each priority.
            limit_disk()
            barrier.wait()
            time.sleep(3)
            old_counts = list(map(sum, counts))
            time.sleep(2)
            first, second = (sum(new) - old for new, old in zip(counts, old_counts, strict=True))
        finally:
            is_finished.set()
        for future in futures:
            future.result()
    assert second > 0
    with mark_bug_assertion():
        assert first > min_ratio * second


@pytest.fixture
def check_ratio(tmp_path, start_server):
    with enter_disk_cgroup(tmp_path) as set_limit:
        server = start_server(volume="main=256MiB", workers=2, pool_size="64MiB", wal_size="2GiB")
        client = server.connect()
        client.execute_command("VOLUME.CREATE", "other", PAGE_COUNT * 8192)
        page = random.Random(1).randbytes(8192)
        for volume in ("main", "other"):
            for first in range(0, PAGE_COUNT, 256):
                client.mset({f"{volume}:{number}": page for number in range(first, first + 256)})
        client.execute_command("POOL.CHECKPOINT")
        restart_with_empty_pool(server)

        def check(transport, is_write, groups, min_ratio):
            limit = ("write_bps", 4 << 20) if is_write else ("read_iops", 500)
            limit_disk = partial(set_limit, *limit)
            try:
                check_request_ratio(server, transport, is_write, groups, limit_disk, min_ratio)
            finally:
                set_limit(limit[0], 0)

        yield check


@pytest.mark.parametrize("transport", ["resp", "library"])
@pytest.mark.parametrize("is_write", [False, pytest.param(True, marks=UNSHARED_SMALL_WRITES)])
def test_background_clients_give_way_and_do_not_starve(check_ratio, transport, is_write):
    check_ratio(transport, is_write, [("main", False, 16), ("main", True, 16)], min_ratio=3)


def test_volume_with_few_readers_gets_its_share(check_ratio):
    check_ratio("resp", False, [("main", False, 8), ("other", False, 80)], min_ratio=0.4)


def test_unknown_priority_is_refused(start_server):
    server = start_server()
    for arguments in (["low"], [], ["normal", "background"]):
        with pytest.raises(redis.ResponseError, match="expected CLIENT PRIORITY normal"):
            server.execute_command("CLIENT", "PRIORITY", *arguments)
    with Handle(server.socket_path) as handle:
        assert handle.try_call("set_priority", 2) == Code.INVALID_ARGUMENT
