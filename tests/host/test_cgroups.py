"""Limits of cgroup v2, and NUMA nodes of which only one may be used."""

import psutil
import pytest
import redis

from harness.pages import MIB, read_write_ids, write_pages
from harness.processes import start_process
from harness.wait import wait_until
from host.service import CGROUP_DIRECTORY, count_oom_kills, find_failed_host_checks

PAGE_NUMBERS = range(1024)
# Each allows less than 1 GiB. The values are unit settings, and a part of the error message.
MEMORY_LIMITS = {
    "memory_max": (["MemoryMax=600M"], "the cgroup has"),
    "memory_high": (["MemoryHigh=600M"], "the cgroup has"),
    "cpuset_mems": (["AllowedMemoryNodes=1"], "excludes NUMA node 0"),
    "bind_policy": (["NUMAPolicy=bind", "NUMAMask=0"], "excludes NUMA node 1"),
}
with_each_memory_limit = pytest.mark.parametrize(
    ("unit_settings", "expected_text"), MEMORY_LIMITS.values(), ids=MEMORY_LIMITS
)


@with_each_memory_limit
def test_grow_beyond_the_limit_is_refused(service, unit_settings, expected_text):
    oom_kill_count = count_oom_kills()
    service.start_new_instance(*unit_settings)
    pids = service.get_pids()
    with pytest.raises(redis.ResponseError, match=f"insufficient_memory.*{expected_text}"):
        service.resize_pool("1152MiB")
    # The largest size that the server accepts must be safe too.
    with pytest.raises(redis.ResponseError, match="insufficient_memory"):
        for size_mib in range(384, 1025, 64):
            service.resize_pool(size_mib * MIB)
    assert service.get_status()["pool_bytes"] >= 448 * MIB
    write_pages(service.connect(), PAGE_NUMBERS)
    assert (service.get_pids(), count_oom_kills()) == (pids, oom_kill_count)


@with_each_memory_limit
def test_restart_under_a_new_limit_reduces_the_pool(service, unit_settings, expected_text):
    oom_kill_count = count_oom_kills()
    service.start_new_instance()
    service.resize_pool("1152MiB")
    service.stop()
    service.write_configuration(*unit_settings)
    service.start()
    assert service.get_status()["pool_bytes"] == 128 * MIB
    wait_until(lambda: expected_text in service.read_log(), "a warning that names the limit")
    assert count_oom_kills() == oom_kill_count


def test_preferred_node_does_not_limit_the_pool(service):
    service.start_new_instance("NUMAPolicy=preferred", "NUMAMask=1")
    assert service.resize_pool("1152MiB")["outcome"] == "committed"


def test_check_host_counts_only_the_bound_node(service):
    assert find_failed_host_checks("1152MiB") == {}
    failures = find_failed_host_checks("1152MiB", ["numactl", "--membind=1"])
    assert "excludes NUMA node 0" in failures["memory"]


def test_memory_max_below_the_pool_size_restarts_the_instance_with_all_writes(service):
    service.start_new_instance()
    service.resize_pool("768MiB")
    write_pages(service.connect(), PAGE_NUMBERS)
    service.run_systemctl("set-property", "MemoryMax=400M")
    wait_until(lambda: service.get_property("NRestarts") == "1", "a restart")
    service.wait_until_ready()
    assert service.get_status()["pool_bytes"] == 128 * MIB
    assert set(read_write_ids(service.connect(), PAGE_NUMBERS)) == {1}


def read_background_cpu_time_s(pid):
    """Returns the CPU time of all threads but the main one, including those that have ended."""
    process = psutil.Process(pid)
    [main_thread] = [thread for thread in process.threads() if thread.id == pid]
    return sum(process.cpu_times()[:2]) - main_thread.user_time - main_thread.system_time


def test_grow_leaves_an_exhausted_cpu_quota_to_other_processes(service):
    service.start_new_instance()
    [coordinator_pid] = service.get_pids("coordinator")
    service.run_systemctl("set-property", "CPUQuota=50%")
    with start_process("sh", "-c", "read start; while :; do :; done") as busy_loop:
        (CGROUP_DIRECTORY / "cgroup.procs").write_text(str(busy_loop.pid))
        print(file=busy_loop.stdin, flush=True)
        assert service.resize_pool("256MiB")["outcome"] == "committed"
        busy_loop_time_s = sum(psutil.Process(busy_loop.pid).cpu_times()[:2])
    # Three quarters of the guest's CPU time are idle. Population that used it would get as much of
    # the quota as the loop.
    population_time_s = read_background_cpu_time_s(coordinator_pid)
    print(f"{population_time_s=} {busy_loop_time_s=}")
    assert population_time_s < busy_loop_time_s / 2
    assert service.get_status()["kill_count"] == 0
