"""The pool shrinks by itself under memory pressure, and grows back to the requested size."""

import ctypes
import json
import mmap
import os
import signal
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import redis

from fault.process_faults import restart_after_crash, wait_for_stop
from harness.binaries import run_cli
from harness.cgroups import create_cgroup
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.memory_consumer import consume_memory
from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.processes import get_pool_memory_bytes, pause_processes, start_cli
from harness.restarts import restart_in_place
from harness.server import ServerExitedError, reserve_port
from harness.wait import wait_until
from library.binding import Handle, make_page
from library.sqlite_client import start_child

POOL_BYTES = 320 * MIB
MIN_POOL_BYTES = 128 * MIB
# The low limit leaves less than the reserve at every pool size, and is still far from an OOM kill.
RESERVE_BYTES = 1024 * MIB
LOW_LIMIT_BYTES = 1024 * MIB
HIGH_LIMIT_BYTES = 4096 * MIB


@pytest.fixture
def cgroup():
    with create_cgroup("memory") as cgroup:
        cgroup.set_memory_limit(HIGH_LIMIT_BYTES)
        yield cgroup


@pytest.fixture
def start_limited_server(cgroup, start_server):
    defaults = {
        "command_prefix": cgroup.command_prefix,
        "pool_size": POOL_BYTES,
        "min_pool_size": MIN_POOL_BYTES,
        "memory_reserve": RESERVE_BYTES,
    }
    return lambda **options: start_server(**defaults | options)


def read_counters(path):
    return {name: int(value) for name, value in map(str.split, path.read_text().splitlines())}


def get_available_bytes(cgroup):
    limit_bytes, used_bytes = (
        int((cgroup.directory / f"memory.{name}_in_bytes").read_text())
        for name in ("limit", "usage")
    )
    counters = read_counters(cgroup.directory / "memory.stat")
    return limit_bytes - used_bytes + counters["inactive_file"] + counters["active_file"]


def get_sizes(server):
    """Returns the committed and the requested size, or None during a resize."""
    status = server.get_status()
    return None if status["resize"] else (status["pool_bytes"], status["requested_pool_bytes"])


def wait_for_sizes(server, *expected_sizes):
    wait_until(lambda: get_sizes(server) == expected_sizes, f"sizes {expected_sizes}", 90)


def shrink_to_minimum(cgroup, server):
    cgroup.set_memory_limit(LOW_LIMIT_BYTES)
    wait_for_sizes(server, MIN_POOL_BYTES, POOL_BYTES)


def list_outcomes(server):
    entries = (entry for entry in server.get_history() if entry["type"] == "resize")
    return [(entry.get("cause"), entry.get("reason_code", "committed")) for entry in entries]


def test_another_program_gets_the_memory_by_default(cgroup, start_server, sampled_modes):
    cgroup.set_memory_limit(1024 * MIB)
    with reserve_port() as reservation:
        metrics_address = f"127.0.0.1:{reservation.getsockname()[1]}"
        server = start_server(
            command_prefix=cgroup.command_prefix,
            pool_size=640 * MIB,
            metrics_listen=metrics_address,
            **sampled_modes,
        )
    with VerifiedLoad(server):
        with consume_memory(
            512 * MIB, lambda: get_available_bytes(cgroup), command_prefix=cgroup.command_prefix
        ):
            status = server.get_status()
            assert status["pool_bytes"] < 512 * MIB
            assert status["requested_pool_bytes"] == 640 * MIB
            assert status["memory_reserve_bytes"] == 64 * MIB
        wait_for_sizes(server, 640 * MIB, 640 * MIB)
    outcomes = list_outcomes(server)
    assert outcomes[0] == ("memory_pressure", "committed")
    assert outcomes[-1] == ("memory_recovered", "committed")
    with urllib.request.urlopen(f"http://{metrics_address}/metrics") as response:
        metrics = response.read().decode().splitlines()
    shrink_count = outcomes.count(("memory_pressure", "committed"))
    assert f"pagepool_memory_pressure_shrinks_total {shrink_count}" in metrics
    assert f"pagepool_requested_pool_bytes {640 * MIB}" in metrics
    assert "because the cgroup had" in server.read_log()
    assert server.get_status()["last_resize"]["cause"] == "memory_recovered"
    assert read_counters(cgroup.directory / "memory.oom_control")["oom_kill"] == 0


def test_two_instances_in_one_cgroup_shrink_and_grow_back(cgroup, start_limited_server):
    servers = [start_limited_server() for _ in range(2)]
    cgroup.set_memory_limit(LOW_LIMIT_BYTES)
    for server in servers:
        wait_for_sizes(server, MIN_POOL_BYTES, POOL_BYTES)
    cgroup.set_memory_limit(2048 * MIB)
    for server in servers:
        wait_for_sizes(server, POOL_BYTES, POOL_BYTES)
    for server in servers:
        assert [cause for cause, _ in list_outcomes(server)] == [
            "memory_pressure",
            "memory_recovered",
        ]


def test_reserve_of_zero_turns_it_off(cgroup, start_limited_server):
    server = start_limited_server(memory_reserve=0)
    cgroup.set_memory_limit(1024 * MIB)
    size_bytes = get_available_bytes(cgroup) - 44 * MIB
    with consume_memory(size_bytes, lambda: 1024 * MIB, MIB, cgroup.command_prefix):
        wait_until(lambda: server.get_status()["available_memory_bytes"] < 64 * MIB)
        assert (get_sizes(server), server.get_history()) == ((POOL_BYTES, POOL_BYTES), [])


def test_file_cache_is_no_pressure(cgroup, start_limited_server, tmp_path):
    cgroup.set_memory_limit(768 * MIB)
    server = start_limited_server(memory_reserve=None)
    path = tmp_path / "sparse"
    path.touch()
    os.truncate(path, 2048 * MIB)
    command = [*cgroup.command_prefix, "cat", path, path]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    assert int((cgroup.directory / "memory.usage_in_bytes").read_text()) > 736 * MIB
    assert (get_sizes(server), server.get_history()) == ((POOL_BYTES, POOL_BYTES), [])


def test_grow_that_would_use_the_reserve_is_refused(start_limited_server):
    server = start_limited_server()
    with pytest.raises(redis.ResponseError, match="insufficient_memory.*a reserve of 1 GiB"):
        server.resize_pool(HIGH_LIMIT_BYTES - RESERVE_BYTES, "DRYRUN")


def test_shrink_does_not_wait_behind_a_grow(cgroup, start_limited_server):
    server = start_limited_server(stall_timeout="1h")
    [wal_writer_pid] = server.get_pids("wal_writer")
    with pause_processes([wal_writer_pid]):
        wait_for_stop(wal_writer_pid)
        server.resize_pool(2 * POOL_BYTES, "NOWAIT", "TIMEOUT", 3_600_000)
        cgroup.set_memory_limit(LOW_LIMIT_BYTES)
        wait_until(lambda: list_outcomes(server) == [(None, "insufficient_memory")])
    wait_for_sizes(server, MIN_POOL_BYTES, POOL_BYTES)


def test_shrink_neither_waits_nor_kills_for_pins(cgroup, start_limited_server):
    server = start_limited_server(pin_timeout_action="kill", volume="main=320MiB")
    page_count = 300 * MIB // PAGE_SIZE_BYTES

    def hold_pins():
        with Handle(server.socket_path) as handle:
            handle.write_pages(range(page_count), 1)
            pins = {number: handle.pin_page(number) for number in range(0, page_count, 256)}
            signal.raise_signal(signal.SIGSTOP)
            for number, pin in pins.items():
                assert ctypes.string_at(pin, PAGE_SIZE_BYTES) == make_page(number, 1)

    child = start_child(hold_pins)
    try:
        wait_until(lambda: psutil.Process(child.pid).status() == psutil.STATUS_STOPPED, "pins", 90)
        server.resize_pool(MIN_POOL_BYTES, "NOWAIT", "TIMEOUT", 3_600_000)
        wait_until(lambda: server.get_status()["resize"]["waiting_pids"] == [child.pid])
        shrink_to_minimum(cgroup, server)
        os.kill(child.pid, signal.SIGCONT)
        child.join()
    finally:
        child.kill()
    assert child.exitcode == 0
    assert list_outcomes(server) == [(None, "memory_pressure"), ("memory_pressure", "committed")]
    wait_until(lambda: get_pool_memory_bytes(server.process.pid) == MIN_POOL_BYTES)


def test_shrink_does_not_kill_a_process_that_waits_for_memory(cgroup, start_server):
    server = start_server()
    oom_control = cgroup.directory / "memory.oom_control"
    oom_control.write_text("1")  # At the limit, a page fault now waits.

    def read_into_new_memory():
        with Handle(server.socket_path) as handle:
            handle.write_pages([0], 1)
            memory = mmap.mmap(-1, 64 * MIB, mmap.MAP_PRIVATE)
            address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
            addresses = list(map(ctypes.c_void_p, range(address, address + 64 * MIB, 8192)))
            (cgroup.directory / "cgroup.procs").write_text(str(os.getpid()))
            for target in addresses:
                handle.call_function("read_page", handle.volume_id, 0, target)

    cgroup.set_memory_limit(32 * MIB)
    child = start_child(read_into_new_memory)
    try:
        wait_until(lambda: read_counters(oom_control)["under_oom"], "a wait for memory")
        with pytest.raises(redis.ResponseError, match=f"=timeout .*waiting for pid {child.pid}"):
            server.resize_pool("64MiB", "TIMEOUT", 4000)
        cgroup.set_memory_limit(HIGH_LIMIT_BYTES)
        child.join()
    finally:
        child.kill()
    assert child.exitcode == 0


@pytest.mark.parametrize("cause", ["memory_pressure", "memory_recovered"])
def test_killed_coordinators_complete_an_automatic_resize(cgroup, start_limited_server, cause):
    server = start_limited_server(failpoints=True)
    names = ["after_accept", "prepare", "switch_barrier", "after_manifest", "after_publish"]
    with VerifiedLoad(server):
        if cause == "memory_recovered":
            shrink_to_minimum(cgroup, server)
        rules = [
            server.failpoints.arm(f"coordinator.{name}", Action.KILL)
            for name in [*names, "after_record"]
        ]
        if cause == "memory_recovered":
            cgroup.set_memory_limit(HIGH_LIMIT_BYTES)
            wait_for_sizes(server, POOL_BYTES, POOL_BYTES)
        else:
            shrink_to_minimum(cgroup, server)
        for rule in rules:
            rule.wait_until_fired()
    assert list_outcomes(server)[-1] == (cause, "committed")
    assert len(list_outcomes(server)) == server.get_status()["generation"] - 1


@pytest.mark.parametrize("name", ["before_manifest", "after_manifest", "after_punch"])
def test_crash_in_an_automatic_shrink_keeps_the_requested_size(cgroup, start_limited_server, name):
    server = start_limited_server(failpoints=True)
    with VerifiedLoad(server) as load:
        rule = server.failpoints.arm(f"coordinator.{name}", Action.KILL_INSTANCE)
        with load.expect_outage():
            cgroup.set_memory_limit(LOW_LIMIT_BYTES)
            restart_after_crash(server, rule)
        wait_for_sizes(server, MIN_POOL_BYTES, POOL_BYTES)
        assert get_pool_memory_bytes(server.process.pid) == MIN_POOL_BYTES


def stop_grow_back(cgroup, server):
    """Returns the coordinator, stopped in the grow back."""
    shrink_to_minimum(cgroup, server)
    rule = server.failpoints.arm("coordinator.during_populate", Action.STOP)
    cgroup.set_memory_limit(HIGH_LIMIT_BYTES)
    coordinator = psutil.Process(rule.wait_until_fired(90))
    wait_for_stop(coordinator.pid)
    assert server.get_status()["resize"]["cause"] == "memory_recovered"
    return coordinator


def test_restarts_keep_the_requested_size_and_the_history(cgroup, start_limited_server):
    server = start_limited_server(failpoints=True, stall_timeout="60s")
    with VerifiedLoad(server) as load:
        coordinator = stop_grow_back(cgroup, server)
        with ThreadPoolExecutor() as executor:
            restart = executor.submit(restart_in_place, server)
            wait_until(
                lambda: "restart requested" in server.read_log(), "the request for the restart"
            )
            coordinator.resume()
            restart.result()
        assert server.get_status()["requested_pool_bytes"] == POOL_BYTES
        cgroup.set_memory_limit(LOW_LIMIT_BYTES)
        wait_for_sizes(server, MIN_POOL_BYTES, POOL_BYTES)
        with load.expect_outage():
            server.restart()
        assert get_sizes(server) == (MIN_POOL_BYTES, POOL_BYTES)
        cgroup.set_memory_limit(HIGH_LIMIT_BYTES)
        wait_for_sizes(server, POOL_BYTES, POOL_BYTES)
    outcomes = list_outcomes(server)
    assert outcomes[0] == ("memory_pressure", "committed")
    assert all(cause for cause, _ in outcomes)


def test_start_without_the_reserve_and_a_restore_use_the_requested_size(
    cgroup, start_limited_server, start_server, tmp_path_factory
):
    server = start_limited_server()
    shrink_to_minimum(cgroup, server)
    server.stop()
    directory = tmp_path_factory.mktemp("copies")
    run_cli("backup", directory / "backup", "--data-dir", server.data_directory)
    run_cli("restore", directory / "backup", "--data-dir", directory / "data")
    server.options["memory_reserve"] = 0
    assert get_sizes(server.start()) == (POOL_BYTES, POOL_BYTES)
    restored = start_server(data_dir=directory / "data", pool_size=None)
    assert get_sizes(restored) == (POOL_BYTES, POOL_BYTES)


def test_start_with_too_little_memory_grows_back_later(cgroup, start_limited_server):
    server = start_limited_server(memory_reserve=None)
    server.stop()
    cgroup.set_memory_limit(POOL_BYTES)
    assert server.start().get_status()["pool_bytes"] < POOL_BYTES
    cgroup.set_memory_limit(HIGH_LIMIT_BYTES)
    wait_for_sizes(server, POOL_BYTES, POOL_BYTES)


def test_grow_back_yields_to_a_request(cgroup, start_limited_server):
    server = start_limited_server(failpoints=True, stall_timeout="60s")
    with VerifiedLoad(server):
        coordinator = stop_grow_back(cgroup, server)
        connection = server.connect().connection
        submission = server.failpoints.arm("worker.after_control_submit", Action.SLEEP)
        connection.send_command("POOL.RESIZE", 192 * MIB, "IFGENERATION", 2)
        submission.wait_until_fired()
        coordinator.resume()
        assert json.loads(connection.read_response())["outcome"] == "committed"
        assert get_sizes(server) == (192 * MIB, 192 * MIB)
    assert list_outcomes(server)[1:] == [("memory_recovered", "cancelled"), (None, "committed")]


def test_requests_replace_the_requested_size_durably(cgroup, start_limited_server):
    server = start_limited_server()
    shrink_to_minimum(cgroup, server)
    for arguments in ([64 * MIB], [MIN_POOL_BYTES, "IFGENERATION", 1], [256 * MIB, "DRYRUN"]):
        with pytest.raises(redis.ResponseError, match="^REFUSED"):
            server.resize_pool(*arguments)
    assert get_sizes(server) == (MIN_POOL_BYTES, POOL_BYTES)

    with pytest.raises(redis.ResponseError, match="insufficient_memory.*back to only 256 MiB"):
        server.resize_pool(256 * MIB)
    server.restart(kill=True)
    assert get_sizes(server) == (MIN_POOL_BYTES, 256 * MIB)

    assert server.resize_pool(MIN_POOL_BYTES)["generation"] == 2
    assert get_sizes(server) == (MIN_POOL_BYTES, MIN_POOL_BYTES)
    server.restart(kill=True)
    assert get_sizes(server) == (MIN_POOL_BYTES, MIN_POOL_BYTES)


def test_automatic_outcomes_displace_no_request_id(cgroup, start_limited_server):
    server = start_limited_server()
    outcomes = [server.resize_pool(POOL_BYTES, "ID", index) for index in range(500)]
    shrink_to_minimum(cgroup, server)
    server.restart()
    assert server.resize_pool(POOL_BYTES, "ID", 0) == outcomes[0]
    assert list_outcomes(server)[500:] == [("memory_pressure", "committed")]


def test_autoscaler_leaves_the_grow_back_to_the_server(cgroup, start_limited_server, tmp_path):
    server = start_limited_server()
    shrink_to_minimum(cgroup, server)
    hosts_path = tmp_path / "hosts.txt"
    hosts_path.write_text(server.address)
    with start_cli("fleet", "autoscale", "--hosts", hosts_path, "--json") as autoscaler:
        events = map(json.loads, autoscaler.stdout)
        event = next(event for event in events if event["event"] != "unreachable")
    assert (event["event"], event["reason_code"]) == ("hold", "growing_back")


def test_resize_max_takes_the_largest_size_that_fits(cgroup, start_server):
    cgroup.set_memory_limit(1024 * MIB)
    server = start_server(command_prefix=cgroup.command_prefix)
    target_bytes = server.resize_pool("MAX", "DRYRUN")["target_bytes"]
    assert target_bytes >= 768 * MIB
    with pytest.raises(redis.ResponseError, match="insufficient_memory"):
        server.resize_pool(target_bytes + 128 * MIB)
    outcome = json.loads(server.run_cli("resize", "max", "--json").stdout)
    assert outcome["outcome"] == "committed"
    assert abs(outcome["pool_bytes"] - target_bytes) <= 64 * MIB
    assert get_sizes(server) == (outcome["pool_bytes"], outcome["pool_bytes"])


def test_resize_max_stays_within_the_size_limit(start_server, tmp_path):
    server = start_server(max_pool_size="256MiB")
    hosts_path = tmp_path / "hosts.txt"
    hosts_path.write_text(server.address)
    report = json.loads(run_cli("fleet", "resize", "max", "--hosts", hosts_path, "--json").stdout)
    for outcome in (*report["hosts"], server.resize_pool("max")):
        assert (outcome["generation"], outcome["pool_bytes"]) == (2, 256 * MIB)


def test_pool_returns_to_its_starting_size_after_clients_have_taken_memory(cgroup, start_server):
    cgroup.set_memory_limit(512 * MIB)
    server = start_server(
        command_prefix=cgroup.command_prefix, pool_size=320 * MIB, memory_reserve=16 * MIB
    )
    server.resize_pool(64 * MIB)
    # This leaves under 48 MiB beside the starting size, which is less than a first grow must leave.
    size_bytes = get_available_bytes(cgroup) - (256 + 48) * MIB
    with consume_memory(size_bytes, lambda: 512 * MIB, MIB, cgroup.command_prefix):
        assert server.resize_pool(320 * MIB)["outcome"] == "committed"


def test_start_counts_the_memory_beside_the_pool(cgroup, create_server):
    cgroup.set_memory_limit(1152 * MIB)
    server = create_server(
        command_prefix=cgroup.command_prefix, pool_size="1GiB", spare_size="8GiB"
    )
    with pytest.raises(ServerExitedError, match="cannot allocate a pool of 1 GiB"):
        server.start()
