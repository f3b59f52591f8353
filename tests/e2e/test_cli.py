"""The client subcommands against one real instance."""

import json
import os
import re
import subprocess

import pytest

from e2e.local_fleet import start_fleet
from harness.binaries import query_json, run_cli
from harness.pages import MIB
from harness.processes import pause_processes, start_cli
from harness.wait import wait_until


@pytest.fixture
def instance(tmp_path):
    with start_fleet(
        tmp_path, 1, "--", "--stall-timeout", "60s", "--max-pool-size", "1GiB"
    ) as fleet:
        yield fleet


@pytest.fixture
def server_option(instance):
    return f"--server={instance.addresses[0]}"


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("", "Subcommands:"),
        ("volume", "Subcommands:"),
        ("stats", "stats"),
        ("resize", "either a size or --cancel"),
        ("resize 1GiB --cancel", "either a size or --cancel"),
        ("resize --cancel --dry-run", "--cancel excludes"),
        ("resize 12XB", "invalid size '12XB'"),
        ("resize 1GiB --timeout soon", "invalid duration 'soon'"),
        ("workers 1.5", "not an unsigned"),
        ("status --server localhost", "the port is missing"),
        ("status --password-file missing.txt", "missing.txt"),
        ("status --tls-ca-file missing.pem", "missing.pem"),
        ("volume create only_a_name", "size is required"),
        ("fleet up --count 0", "--count must be from 1"),
        ("fleet autoscale --hosts h --target-miss-ratio 5", "such as 0.05 or 5%"),
    ],
)
def test_usage_error_has_exit_code_2_and_names_the_cause(arguments, expected_message):
    assert expected_message in run_cli(*arguments.split(), expected_exit_code=2).stderr


def test_missing_server_has_exit_code_1_and_is_named(tmp_path):
    result = run_cli("status", "--server", tmp_path / "a.sock", expected_exit_code=1)
    assert f"cannot connect to {tmp_path}/a.sock" in result.stderr


def test_status_is_the_same_over_tcp_and_the_socket(instance, server_option):
    status = query_json("status", server_option)
    text = run_cli("status", "--server", instance.directory / "host-0/pagepool.sock").stdout
    assert status["pool_bytes"] == 64 * MIB
    assert re.search(r"^pool +64 MiB$", text, re.MULTILINE)
    assert status["instance_id"] in text


def test_resize_rounds_down_and_appears_in_watch_and_history(server_option):
    with start_cli("status", "--watch", "--json", "--interval=20ms", server_option) as watch:
        generation = json.loads(watch.stdout.readline())["generation"]
        assert "rounded down" in run_cli("resize", "200 mb", server_option).stdout
        statuses = map(json.loads, watch.stdout)
        status = next(status for status in statuses if status["generation"] != generation)
    assert (status["generation"], status["pool_bytes"]) == (generation + 1, 128 * MIB)
    assert "from 64 MiB to 128 MiB" in run_cli("history", server_option).stdout


def test_dry_run_and_refusals_change_nothing(instance, server_option):
    assert "estimated duration" in run_cli("resize", "128M", "--dry-run", server_option).stdout
    assert (
        "size_out_of_range" in run_cli("resize", "2GiB", server_option, expected_exit_code=3).stderr
    )
    result = run_cli("resize", "128M", "--if-generation=99", server_option, expected_exit_code=3)
    assert "generation_mismatch" in result.stderr
    run_cli("resize", "--cancel", server_option, expected_exit_code=3)
    assert instance.get_pool_sizes_mib() == [64]


def test_repeated_request_id_returns_the_first_outcome(instance, server_option):
    first_reply = query_json("resize", "128M", "--request-id=first", server_option)
    run_cli("resize", "192M", "--no-wait", server_option)
    wait_until(lambda: len(query_json("history", server_option)) == 2)
    assert query_json("resize", "128M", "--request-id=first", server_option) == first_reply
    assert instance.get_pool_sizes_mib() == [192]


def test_progress_names_a_stalled_process_and_cancel_rolls_back(instance, server_option):
    [pid] = instance.get_pids(0, "checkpointer")
    with (
        pause_processes([pid]),
        start_cli(
            "resize", "128M", "--timeout=1m", server_option, stderr=subprocess.PIPE
        ) as resize,
    ):
        assert any(f"waiting for pids {pid}" in line for line in resize.stderr)
        assert "BUSY" in run_cli("resize", "192M", server_option, expected_exit_code=3).stderr
        run_cli("resize", "--cancel", server_option)
        assert "ROLLEDBACK reason_code=cancelled" in resize.stderr.read()
        assert resize.wait() == 3
    assert instance.get_pool_sizes_mib() == [64]


def test_workers_changes_the_listed_processes(server_option):
    run_cli("workers", 5, server_option)
    assert run_cli("processes", server_option).stdout.count(" worker ") == 5


def test_checkpoint_passes_every_earlier_write(instance, server_option):
    initial_lsn = query_json("status", server_option)["durable_lsn"]
    instance.connect_client(0).set("main:1", os.urandom(8192))
    run_cli("checkpoint", server_option)
    status = query_json("status", server_option)
    assert status["checkpoint_lsn"] > initial_lsn
    assert status["checkpointed_page_count"] == 1


def test_volume_keeps_its_pages_through_resize_and_rename(instance, server_option):
    client = instance.connect_client(0)
    page = os.urandom(8192)
    run_cli("volume", "create", "first", "1MiB", server_option)
    client.set("first:3", page)
    run_cli("volume", "create", "first", "1MiB", server_option, expected_exit_code=1)
    run_cli("volume", "create", "../outside", "1MiB", server_option, expected_exit_code=1)
    run_cli("volume", "resize", "first", "2MiB", server_option)
    run_cli("volume", "rename", "first", "second", server_option)
    assert client.get("second:3") == page
    assert re.search(r"second .* 2 MiB", run_cli("volume", "list", server_option).stdout)
    run_cli("volume", "delete", "second", server_option)
    assert [volume["name"] for volume in query_json("volume", "list", server_option)] == ["main"]


def test_password_file_authenticates_and_is_never_printed(tmp_path):
    (tmp_path / "right").write_bytes(b"\xef\xbb\xbfright secret\r\n")
    (tmp_path / "wrong").write_text("wrong secret")
    with start_fleet(tmp_path, 1, "--", "--password-file", tmp_path / "right") as fleet:
        arguments = ["status", "--server", fleet.addresses[0]]
        assert "NOAUTH" in run_cli(*arguments, expected_exit_code=1).stderr
        result = run_cli(*arguments, "--password-file", tmp_path / "wrong", expected_exit_code=1)
        assert "cannot authenticate" in result.stderr
        assert "secret" not in result.stderr
        run_cli(*arguments, "--password-file", tmp_path / "right")
