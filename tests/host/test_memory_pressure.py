"""Automatic resizes under cgroup v2, and when the whole host runs short of memory."""

import subprocess
import sys

import pytest

from harness.memory_consumer import consume_memory
from harness.pages import MIB, read_write_ids, write_pages
from harness.processes import start_process
from harness.wait import wait_until
from host.service import (
    CGROUP_DIRECTORY,
    DATA_DIRECTORY,
    count_oom_kills,
    read_counters,
    read_meminfo_bytes,
)

PAGE_NUMBERS = range(1024)
IN_UNIT_CGROUP = ("sh", "-c", 'echo $$ > "$0" && exec "$@"', CGROUP_DIRECTORY / "cgroup.procs")
RANDOM_READER = """
import mmap, os, random, sys
memory = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
while True:
    memory[random.randrange(len(memory))]
"""


def get_cgroup_available_bytes(limit_bytes):
    counters = read_counters(CGROUP_DIRECTORY / "memory.stat")
    used_bytes = int((CGROUP_DIRECTORY / "memory.current").read_text())
    return limit_bytes - used_bytes + counters["inactive_file"] + counters["active_file"]


def check_shrink_and_grow_back(service, consumer, scope_name):
    oom_kill_count = count_oom_kills()
    pids = service.get_pids()
    pool_bytes = service.get_status()["pool_bytes"]
    write_pages(service.connect(), PAGE_NUMBERS)
    with consumer:
        assert service.get_status()["pool_bytes"] < pool_bytes
    wait_until(lambda: service.get_status()["pool_bytes"] == pool_bytes, "the grow back", 180, 1)
    print(*(entry["message"] for entry in service.get_history()), sep="\n")
    assert f"because the {scope_name} " in service.get_history()[0]["message"]
    assert set(read_write_ids(service.connect(), PAGE_NUMBERS)) == {1}
    assert (service.get_pids(), count_oom_kills()) == (pids, oom_kill_count)


@pytest.mark.parametrize("setting", ["MemoryMax", "MemoryHigh"])
def test_another_program_in_the_cgroup_gets_the_memory(service, setting):
    service.start_new_instance(f"{setting}=900M", pool_size="576MiB")
    consumer = consume_memory(
        448 * MIB, lambda: get_cgroup_available_bytes(900 * MIB), command_prefix=IN_UNIT_CGROUP
    )
    check_shrink_and_grow_back(service, consumer, "cgroup")


def test_another_program_on_the_host_gets_the_memory(service):
    service.start_new_instance(pool_size="1152MiB")
    consumer = consume_memory(1024 * MIB, lambda: read_meminfo_bytes("MemAvailable"), 32 * MIB)
    check_shrink_and_grow_back(service, consumer, "host")


def create_uncached_file(size_mib):
    path = DATA_DIRECTORY.parent / "other"
    options = [f"of={path}", "bs=1M", f"count={size_mib}", "oflag=direct", "status=none"]
    subprocess.run(["dd", "if=/dev/zero", *options], check=True)
    return path


def test_repeated_scan_of_a_file_is_no_pressure(service):
    service.start_new_instance("MemoryMax=700M", pool_size="512MiB")
    path = create_uncached_file(512)
    subprocess.run([*IN_UNIT_CGROUP, "cat", *[path] * 4], stdout=subprocess.DEVNULL, check=True)
    print((CGROUP_DIRECTORY / "memory.pressure").read_text())
    assert read_counters(CGROUP_DIRECTORY / "memory.events")["max"] > 0
    assert service.get_history() == []


def test_program_that_stalls_on_its_file_cache_gets_memory(service):
    service.start_new_instance("MemoryMax=700M", pool_size="512MiB")
    path = create_uncached_file(224)
    with start_process(*IN_UNIT_CGROUP, sys.executable, "-c", RANDOM_READER, path):
        try:
            history = wait_until(service.get_history, "a shrink", 120, 1)
        finally:
            print((CGROUP_DIRECTORY / "memory.pressure").read_text())
            print(read_counters(CGROUP_DIRECTORY / "memory.stat"))
    assert "because the cgroup waited for memory" in history[0]["message"]
