"""The slow log names what a request waited for, through RESP and through the library."""

import collections
import concurrent.futures
import json
import os
import re
import subprocess
import time

import pytest
import redis

from harness.failpoints import Action
from harness.pages import make_page
from harness.processes import pause_processes
from harness.wait import wait_until
from library.binding import Handle

DELAY_S = 0.3


@pytest.fixture
def server(start_server):
    return start_server(stall_timeout="1h")


def run_while_paused(server, role, function, is_waiting=lambda: True):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with pause_processes(server.get_pids(role)):
            future = executor.submit(function)
            wait_until(is_waiting)
            time.sleep(4 * DELAY_S)
        future.result()


def list_entries(client, operation):
    entries = json.loads(client.execute_command("POOL.SLOWLOG"))
    return [entry for entry in entries if entry["operation"] == operation]


def select_fields(entry):
    return entry["role"], entry["key"], entry["page_count"], entry["waited_for"]


def test_library_write_waits_for_the_log_and_outlives_its_handle(server, client):
    def write_pages():
        with Handle(server.socket_path) as handle:
            handle.write_pages([7, 8, 9], sequence=1)

    run_while_paused(server, "wal_writer", write_pages)
    [entry] = list_entries(client, "write")
    assert select_fields(entry) == ("attached", "main:7", 3, "log_write")
    assert entry["pid"] == os.getpid()
    assert entry["duration_ms"] >= entry["wait_ms"] >= 1000 * DELAY_S
    assert abs(entry["unix_time_ms"] / 1000 - time.time()) < 60


def test_stock_clients_and_the_command_line_parse_the_entries(server, client):
    run_while_paused(server, "wal_writer", lambda: client.set("main:5", make_page(5)))
    [entry] = client.slowlog_get()
    assert entry["command"].startswith(b"write main:5 page_count=1 waited_for=log_write wait_us=")
    assert entry["duration"] >= 1e6 * DELAY_S
    assert abs(entry["start_time"] - time.time()) < 60
    command = ["redis-cli", "-3", "--json", "-p", str(server.port), "SLOWLOG", "GET", "-1"]
    [[*_, address, role]] = json.loads(subprocess.check_output(command))
    assert int(address.removeprefix("pid:")) in server.get_pids(role)
    header, row = server.run_cli("slowlog").stdout.split("\n\n")[0].splitlines()
    assert "waited_for" in header.lower() and "main:5" in row and "log_write" in row

    assert client.slowlog_get(0) == []
    assert client.slowlog_len() == 1
    client.slowlog_reset()
    assert client.slowlog_get() == []


def test_command_line_ends_with_the_newest_entry_and_a_summary(start_server):
    server = start_server(slowlog_threshold="0")
    assert server.run_cli("slowlog").stdout == "no slow requests\n"
    client = server.connect()
    for page_number in range(3):
        client.set(f"main:{page_number}", make_page(page_number))
    entries = json.loads(client.execute_command("POOL.SLOWLOG"))

    table, summary = server.run_cli("slowlog").stdout.split("\n\n")

    assert re.findall(r"main:\d", table) == ["main:0", "main:1", "main:2"]
    rows = [line.split() for line in summary.splitlines()[1:]]
    expected_counts = collections.Counter(entry["waited_for"] for entry in entries)
    assert {row[0]: int(row[1]) for row in rows} == expected_counts


def test_misses_wait_for_the_disk(file_system, start_server):
    server = start_server(data_dir=file_system.mount_directory / "data", pool_size="64MiB")
    client = server.connect()
    with Handle(server.socket_path) as handle:
        handle.write_pages(range(8), sequence=1)
    client.execute_command("POOL.CHECKPOINT")
    server.stop()
    (server.data_directory / "hot_pages").unlink(missing_ok=True)
    client = server.start().connect()
    file_system.add_rule("read", "*.pages", "delay", int(1000 * DELAY_S), count=None)
    with Handle(server.socket_path) as handle:
        handle.read_page(1)
        handle.pin_page(2)
    client.get("main:3")
    client.execute_command("PAGE.SCAN", "main", 4, 2)
    entries = json.loads(client.execute_command("POOL.SLOWLOG"))
    assert [(entry["operation"], *select_fields(entry)) for entry in entries] == [
        ("scan", "worker", "main:4", 2, "disk_read"),
        ("read", "worker", "main:3", 1, "disk_read"),
        ("pin", "attached", "main:2", 1, "disk_read"),
        ("read", "attached", "main:1", 1, "disk_read"),
    ]


def test_request_that_spans_a_restart_waits_for_the_attach(server):
    def start_later():
        time.sleep(DELAY_S)
        server.start()

    with Handle(server.socket_path) as handle, concurrent.futures.ThreadPoolExecutor() as executor:
        server.stop()
        start = executor.submit(start_later)
        handle.read_page(1)
        start.result()
        [entry] = list_entries(server.connect(), "read")
        assert select_fields(entry) == ("attached", "main:1", 1, "attach")


def test_write_to_a_full_log_waits_for_log_space(start_server):
    def write_pages():
        with Handle(server.socket_path) as handle:
            handle.write_pages(range(6144), sequence=1)

    def has_full_log():
        status = server.get_status()
        return status["log_used_bytes"] > 0.7 * status["log_bytes"]

    server = start_server(stall_timeout="1h", wal_size="33MiB")
    run_while_paused(server, "checkpointer", write_pages, has_full_log)
    entries = list_entries(server.connect(), "write")
    assert max(entries, key=lambda entry: entry["duration_ms"])["waited_for"] == "log_space"


def test_slow_mapping_change_has_its_own_entry_with_the_resize_activity(start_server):
    server = start_server(failpoints=True, stall_timeout="1h")
    server.failpoints.arm(
        "coordinator.after_raise_usable_size", Action.SLEEP, sleep_duration_ms=5000
    )
    server.failpoints.arm(
        "participant.before_mapping_change", Action.SLEEP, role="worker", sleep_duration_ms=100
    )
    client = server.connect()
    client.execute_command("POOL.RESIZE", "256MiB", "NOWAIT")
    wait_until(lambda: list_entries(client, "resize_step"))
    entry = list_entries(client, "resize_step")[-1]
    assert (entry["waited_for"], entry["resize_activity"]) == ("mapping_change", "populate")


@pytest.mark.parametrize(("threshold", "expected_count"), [("0", 2), ("1h", 0)])
def test_threshold_selects_among_the_page_requests(start_server, threshold, expected_count):
    client = start_server(slowlog_threshold=threshold).connect()
    client.set("main:1", make_page(1))
    client.get("main:1")
    client.ping()
    assert client.slowlog_len() == expected_count


@pytest.mark.parametrize("arguments", [["GET", "-2"], ["GET", "many"], ["LEN", "1"], ["CLEAR"], []])
def test_invalid_arguments_are_rejected(client, arguments):
    with pytest.raises(redis.ResponseError, match="expected"):
        client.execute_command("SLOWLOG", *arguments)
