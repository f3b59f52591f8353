"""Refusals and rollbacks leave neither memory allocated nor frames unusable (P5)."""

import contextlib
import fcntl
import functools
import mmap
import signal
from pathlib import Path

import psutil
import pytest
import redis

from fault.process_faults import signal_role
from harness.background import BackgroundLoop
from harness.cgroups import create_cgroup
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.pages import MIB, PAGE_SIZE_BYTES, read_write_ids
from harness.processes import disable_transparent_huge_pages, get_segment_memory_bytes
from harness.resizer import Resizer
from harness.server import ServerExitedError
from harness.wait import wait_until


@pytest.fixture
def cgroup():
    with create_cgroup("memory") as cgroup:
        yield cgroup


@contextlib.contextmanager
def expect_memory_refusal(server):
    pids = sorted(server.get_pids())
    generation = server.get_status()["generation"]
    allocated_bytes = get_segment_memory_bytes(server.process.pid)
    with pytest.raises(redis.ResponseError, match="^REFUSED reason_code=insufficient_memory"):
        yield
    # The margin is for the buffers of new connections.
    assert 128 * MIB <= get_segment_memory_bytes(server.process.pid) <= allocated_bytes + 8 * MIB
    assert sorted(server.get_pids()) == pids
    assert server.resize_pool(192 * MIB)["generation"] == generation + 1


def test_grow_beyond_the_cgroup_limit_is_refused(cgroup, start_server, modes):
    cgroup.set_memory_limit(768 * MIB)
    server = start_server(command_prefix=cgroup.command_prefix, **modes)
    with VerifiedLoad(server) as load:
        with expect_memory_refusal(server):
            server.resize_pool(1024 * MIB)
        # The largest size that the server accepts must be safe too.
        with pytest.raises(redis.ResponseError, match="insufficient_memory"):
            for size_mib in range(256, 769, 64):
                server.resize_pool(size_mib * MIB)
        load.write_all_pages()
    assert server.get_status()["restart_count"] == 0


def test_grow_beyond_the_limit_is_refused_in_a_cgroup_namespace(cgroup, start_server):
    cgroup.set_memory_limit(768 * MIB)
    server = start_server(command_prefix=(*cgroup.command_prefix, "unshare", "--cgroup"))
    with expect_memory_refusal(server):
        server.resize_pool(1024 * MIB)


def test_cgroup_limit_lowered_after_admission_refuses_the_grow(cgroup, start_server, modes):
    server = start_server(
        failpoints=True, command_prefix=cgroup.command_prefix, stall_timeout="60s", **modes
    )
    client = server.connect()
    rule = server.failpoints.arm("coordinator.prepare", Action.STOP)
    with VerifiedLoad(server), expect_memory_refusal(server):
        client.connection.send_command("POOL.RESIZE", 1024 * MIB)
        coordinator = psutil.Process(rule.wait_until_fired())
        wait_until(lambda: coordinator.status() == psutil.STATUS_STOPPED, "a stopped coordinator")
        cgroup.set_memory_limit(768 * MIB)
        coordinator.resume()
        client.connection.read_response()


def test_grow_beyond_the_host_memory_is_refused(start_server, modes):
    server = start_server(**modes)
    size_bytes = psutil.virtual_memory().total + 1024 * MIB
    # If the check is broken, the test ends here, before the server exhausts the host's memory.
    with pytest.raises(redis.ResponseError, match="insufficient_memory"):
        server.resize_pool(size_bytes, "DRYRUN")
    with VerifiedLoad(server), expect_memory_refusal(server):
        server.resize_pool(size_bytes)


HUGETLB_DIRECTORY = Path("/sys/kernel/mm/hugepages/hugepages-2048kB")
HUGE_PAGE_BYTES = 2 * MIB


def read_hugetlb_bytes(name):
    return int((HUGETLB_DIRECTORY / name).read_text()) * HUGE_PAGE_BYTES


@pytest.fixture
def preallocated_huge_pages():
    """Other servers ignore these pages, because they prefer transparent huge pages."""
    count_path = HUGETLB_DIRECTORY / "nr_hugepages"
    with count_path.open() as count_file:
        fcntl.flock(count_file, fcntl.LOCK_EX)
        page_count = int(count_file.read())
        count_path.write_text(str(page_count + 256 * MIB // HUGE_PAGE_BYTES))
        yield
        count_path.write_text(str(page_count))


def test_preallocated_hugetlb_pages_can_be_chosen(preallocated_huge_pages, start_server):
    available_bytes = sum(map(read_hugetlb_bytes, ["free_hugepages", "nr_overcommit_hugepages"]))
    with pytest.raises(ServerExitedError, match="--huge-pages hugetlb.*raise vm.nr_hugepages"):
        start_server(huge_pages="hugetlb", pool_size=available_bytes + 64 * MIB)
    server = start_server(huge_pages="hugetlb")
    assert server.get_status()["page_backing"] == "hugetlb"
    with VerifiedLoad(server) as load:
        server.resize_pool(64 * MIB)
        server.resize_pool(192 * MIB)
        load.write_all_pages()


def test_grow_beyond_the_hugetlb_pages_is_refused(preallocated_huge_pages, create_server):
    server = create_server(failpoints=True, stall_timeout="60s")
    server.start(preexec_fn=disable_transparent_huge_pages)
    assert server.get_status()["page_backing"] == "hugetlb"
    available_bytes = sum(map(read_hugetlb_bytes, ["free_hugepages", "nr_overcommit_hugepages"]))
    map_hugetlb = 0x40000

    with VerifiedLoad(server) as load:
        with expect_memory_refusal(server):
            server.resize_pool(128 * MIB + available_bytes + 64 * MIB)
        server.resize_pool(128 * MIB)

        # Another program reserves all but 32 MiB after the grow was admitted.
        client = server.connect()
        rule = server.failpoints.arm("coordinator.prepare", Action.STOP)
        with expect_memory_refusal(server):
            client.connection.send_command("POOL.RESIZE", 256 * MIB)
            coordinator = psutil.Process(rule.wait_until_fired())
            wait_until(lambda: coordinator.status() == psutil.STATUS_STOPPED)
            with mmap.mmap(-1, available_bytes - 32 * MIB, mmap.MAP_PRIVATE | map_hugetlb):
                coordinator.resume()
                client.connection.read_response()
        load.write_all_pages()
    assert server.get_status()["restart_count"] == 0


def count_cacheable_pages(server, page_count):
    """Returns the most hits in one of several passes over `page_count` pages."""
    client = server.connect()
    hit_counts = []
    for _ in range(6):
        miss_count = server.get_status()["miss_count"]
        read_write_ids(client, range(page_count))
        hit_counts.append(page_count - (server.get_status()["miss_count"] - miss_count))
    return max(hit_counts)


def test_hundred_failed_shrinks_leave_the_capacity_unchanged(file_system, create_fuse_server):
    server = create_fuse_server(failpoints=True, wal_size="512MiB").start()
    page_count = int(0.97 * 128 * MIB / PAGE_SIZE_BYTES)
    with VerifiedLoad(server, page_count, interval_s=0.02) as load:
        rule = file_system.add_rule("write", "*.pages", "throttle", 4 * MIB, count=None)
        # A shrink that the slow disk does not stop exceeds its timeout with all frames retired.
        server.failpoints.arm("coordinator.after_drain", Action.SLEEP, 100, sleep_duration_ms=100)
        resizer = Resizer(load, [64 * MIB], requires_commit=False, arguments=("TIMEOUT", 100))
        for _ in range(100):
            resizer.resize_pool()
        assert resizer.error_counts.total() == 100
        rule.remove()
    assert count_cacheable_pages(server, page_count) == page_count


def test_minimum_pool_serves_more_requests_in_flight_than_it_has_frames(start_server, modes):
    server = start_server(pool_size="64MiB", wal_size="256MiB", workers=12, **modes)
    with VerifiedLoad(server, page_count=16384) as load, contextlib.ExitStack() as stack:
        # The offered load exceeds the disk's bandwidth, so the test is about progress, not delay.
        stack.enter_context(load.expect_outage(allows_disconnect=False))
        page_ranges = [range(index * 1024, (index + 1) * 1024) for index in range(12)]
        steps = [
            functools.partial(load.create_client().write_pages, pages) for pages in page_ranges
        ]
        steps += [
            functools.partial(load.create_client().read_pages, pages) for pages in page_ranges[:4]
        ]
        loops = [stack.enter_context(BackgroundLoop(step, interval_s=0)) for step in steps]
        # While the wal_writer is stopped, 12,288 pages wait for 8,192 frames.
        signal_role(server, "wal_writer", signal.SIGSTOP)
        for loop in loops:
            loop.wait_for_steps(1)
        stack.enter_context(Resizer(load)).wait_for_steps(2)
