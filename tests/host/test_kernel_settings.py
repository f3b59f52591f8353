"""Swap, strict overcommit, hugetlb pages, the AIO limit and core dumps."""

import os
import signal
import struct
from pathlib import Path

import pytest
import redis

from harness.pages import MIB, PAGE_SIZE_BYTES, make_page, read_write_ids, write_pages
from harness.processes import list_segments
from harness.server import is_process_alive
from harness.wait import wait_until
from host.service import (
    CGROUP_DIRECTORY,
    find_failed_host_checks,
    read_counters,
)
from installation.consumer_project import run_command
from library.binding import Handle

# More than a pool of 64 MiB holds.
PAGE_NUMBERS = range(72 * MIB // PAGE_SIZE_BYTES)


@pytest.fixture
def swap_file(tmp_path):
    path = tmp_path / "swap"
    run_command("fallocate", "--length=2GiB", path)
    run_command("mkswap", path)
    run_command("swapon", path)
    yield
    run_command("swapoff", path)
    path.unlink()


def read_large_file(directory):
    """The file fits into memory only without the pool, so a repeated read makes the kernel swap."""
    path = directory / "large"
    run_command("truncate", "--size=1GiB", path)
    for _ in range(4):
        run_command("dd", f"if={path}", "of=/dev/null", "bs=1M")
    path.unlink()


def read_huge_page_bytes():
    return read_counters(CGROUP_DIRECTORY / "memory.stat")["shmem_thp"]


def test_reading_a_large_file_leaves_the_pool_resident_and_huge(swap_file, service, tmp_path):
    # The server must not depend on the unit's MemorySwapMax=0.
    service.start_new_instance("MemorySwapMax=infinity", pool_size="512MiB")
    service.resize_pool("1280MiB")
    huge_page_bytes = read_huge_page_bytes()
    # The pool fills one NUMA node, whose fragmented remainder gives it only small pages.
    assert huge_page_bytes >= 1024 * MIB
    swapped_page_count = read_counters("/proc/vmstat")["pswpout"]

    read_large_file(tmp_path)

    assert read_counters("/proc/vmstat")["pswpout"] > swapped_page_count
    assert read_huge_page_bytes() >= huge_page_bytes
    assert {segment["swap"] for segment in list_segments(*service.get_pids("supervisor"))} == {0}


def test_pool_that_cannot_be_locked_reports_swap_and_regains_huge_pages(swap_file, service):
    service.start_new_instance("MemorySwapMax=infinity", "LimitMEMLOCK=8M", pool_size="256MiB")
    write_pages(service.connect(), range(256))

    (CGROUP_DIRECTORY / "memory.reclaim").write_text("128M")

    wait_until(lambda: "of the pool is in swap" in service.read_log(), "a warning")
    wait_until(
        lambda: (
            read_huge_page_bytes() >= 256 * MIB and not service.get_status()["small_page_bytes"]
        ),
        "restored huge pages",
        timeout_s=150,
        interval_s=1,
    )
    assert set(read_write_ids(service.connect(), range(256))) == {1}


def test_strict_overcommit_limits_the_pool_as_check_host_reports(set_sysctl, service):
    set_sysctl("vm.overcommit_ratio", 75)
    set_sysctl("vm.overcommit_memory", 2)
    assert find_failed_host_checks("128MiB") == {}
    assert find_failed_host_checks("1472MiB") != {}

    service.start_new_instance()
    pids = service.get_pids()
    with pytest.raises(redis.ResponseError, match="insufficient_memory"):
        service.resize_pool("1472MiB")
    assert service.resize_pool("256MiB")["outcome"] == "committed"
    write_pages(service.connect(), range(256))
    assert service.get_pids() == pids
    with Handle(service.socket_path) as handle:
        assert handle.read_page(255) == make_page(255)


def test_preallocated_hugetlb_pages_can_be_chosen(set_sysctl, service):
    set_sysctl("vm.nr_hugepages", 128)
    set_sysctl("vm.hugetlb_shm_group", run_command("id", "--group", "pagepool").stdout)
    service.start_new_instance(huge_pages="hugetlb")
    assert service.get_status()["page_backing"] == "hugetlb"
    write_pages(service.connect(), range(256))
    for size_mib in (256, 64):
        service.resize_pool(size_mib * MIB)
        assert read_counters("/proc/meminfo")["HugePages_Free"] == 128 - size_mib // 2
    with pytest.raises(redis.ResponseError, match="insufficient_memory.*hugetlb"):
        service.resize_pool("320MiB")
    assert set(read_write_ids(service.connect(), range(256))) == {1}


def test_misses_succeed_without_io_uring_and_with_the_aio_limit_used_up(set_sysctl, service):
    # Linux 6.1 has no kernel.io_uring_disabled.
    unit_settings = ["SystemCallFilter=~io_uring_setup", "SystemCallErrorNumber=EPERM"]
    service.start_new_instance(*unit_settings, pool_size="64MiB")
    client = service.connect()
    write_pages(client, PAGE_NUMBERS)
    set_sysctl("fs.aio-max-nr", Path("/proc/sys/fs/aio-nr").read_text())
    assert set(read_write_ids(client, PAGE_NUMBERS[::8])) == {1}
    status = service.get_status()
    assert status["miss_count"] > 0
    assert status["read_error_count"] == 0


def get_declared_core_size(path):
    """Returns the end of the last segment in the program header table of an ELF file."""
    with path.open("rb") as file:
        table_offset, entry_size, entry_count = struct.unpack("<32xQ14xHH", file.read(58))
        file.seek(table_offset)
        entries = struct.iter_unpack("<8xQ16xQ16x", file.read(entry_size * entry_count))
    return max(offset + size_bytes for offset, size_bytes in entries)


@pytest.mark.parametrize("role", ["worker", "wal_writer"])
def test_core_dump_that_outlasts_the_stall_timeout_is_complete(set_sysctl, service, role):
    collector_path = Path("/run/collect-core")
    collector_path.write_text('sleep 5; cat >"/var/tmp/$1.part"; mv "/var/tmp/$1."{part,core}')
    set_sysctl("kernel.core_pattern", f"|/bin/bash {collector_path} %p")
    service.start_new_instance(workers=1)
    client = service.connect()
    [pid] = service.get_pids(role)

    os.kill(pid, signal.SIGABRT)
    wait_until(lambda: "CoreDumping:\t1" in Path(f"/proc/{pid}/status").read_text())
    assert client.ping()  # The watchdog ignores a worker for which no request waits.

    core_path = Path(f"/var/tmp/{pid}.core")
    wait_until(lambda: core_path.exists() and not is_process_alive(pid), "a core dump", 120)
    assert core_path.stat().st_size == get_declared_core_size(core_path)
    core_path.unlink()
    write_pages(service.connect(), range(256))
