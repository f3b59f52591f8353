"""`fleet up`, `fleet status` and `fleet resize` on real instances."""

import json
import os
import signal

import pytest

from e2e.local_fleet import start_fleet
from harness.binaries import query_json, run_cli
from harness.pages import MIB
from harness.processes import pause_processes, start_cli
from harness.server import is_process_alive
from harness.wait import wait_until


@pytest.fixture
def fleet(tmp_path):
    with start_fleet(tmp_path, 3, "--", "--max-pool-size=1GiB", "--stall-timeout=60s") as fleet:
        yield fleet


def get_outcomes(report):
    return [host["outcome"] for host in report["hosts"]]


def test_status_lists_independent_instances_in_file_order(fleet):
    hosts = query_json("fleet", "status", "--hosts", fleet.hosts_path)["hosts"]
    assert [host["address"] for host in hosts] == fleet.addresses
    assert len({host["status"]["instance_id"] for host in hosts}) == 3
    text = run_cli("fleet", "status", "--hosts", fleet.hosts_path).stdout
    assert "3 of 3 hosts answered; their pools total 192 MiB" in text


def test_watch_follows_a_resize(fleet):
    arguments = ("--hosts", fleet.hosts_path, "--watch", "--json", "--interval=20ms")
    with start_cli("fleet", "status", *arguments) as watch:

        def read_generations():
            hosts = json.loads(watch.stdout.readline())["hosts"]
            return [host["status"]["generation"] for host in hosts]

        assert read_generations() == [1, 1, 1]
        run_cli("resize", "128MiB", "--server", fleet.addresses[1])
        wait_until(lambda: read_generations() == [1, 2, 1])


def test_resize_reports_each_host_and_survives_a_restart(tmp_path):
    with start_fleet(tmp_path, 2, keep_data=True) as fleet:
        report = query_json(
            "fleet", "resize", "128M", "--hosts", fleet.hosts_path, "--concurrency=1"
        )
        assert [host["pool_bytes"] for host in report["hosts"]] == [128 * MIB] * 2
    assert fleet.process.returncode == 0
    with start_fleet(tmp_path, 2) as fleet:
        assert fleet.get_pool_sizes_mib() == [128, 128]


def test_refused_resize_has_exit_code_3_and_reason_codes(fleet):
    report = query_json(
        "fleet", "resize", "2GiB", "--hosts", fleet.hosts_path, expected_exit_code=3
    )
    assert [host["reason_code"] for host in report["hosts"]] == ["size_out_of_range"] * 3


def test_paused_and_dead_hosts_are_unreachable_and_the_rest_is_resized(fleet):
    os.kill(fleet.supervisor_pids[1], signal.SIGKILL)
    wait_until(lambda: "exited with code 137" in (fleet.directory / "up.log").read_text())
    options = ["--hosts", fleet.hosts_path, "--timeout=2s"]
    with fleet.pause_host(0):
        status_report = query_json("fleet", "status", *options, expected_exit_code=1)
        resize_report = query_json("fleet", "resize", "128M", *options, expected_exit_code=1)
    assert get_outcomes(status_report) == ["unreachable", "unreachable", "ok"]
    assert get_outcomes(resize_report) == ["unreachable", "unreachable", "committed"]
    status = query_json("status", "--server", fleet.addresses[0])
    assert (status["pool_bytes"], status["resize"]) == (64 * MIB, None)


def test_host_that_pauses_during_a_resize_has_an_unknown_outcome(fleet):
    arguments = ["fleet", "resize", "128M", "--hosts", fleet.hosts_path, "--request-id=a"]
    with (
        pause_processes(fleet.get_pids(0, "checkpointer")),
        start_cli(*arguments, "--resize-timeout=1m") as resize,
    ):
        wait_until(lambda: query_json("status", "--server", fleet.addresses[0])["resize"])
        with fleet.pause_host(0):
            assert "the outcome of POOL.RESIZE is unknown" in resize.stdout.read()
            assert resize.wait() == 1
    assert get_outcomes(query_json(*arguments)) == ["committed"] * 3


def test_no_instance_outlives_a_killed_launcher(fleet):
    pids = [pid for index in range(3) for pid in fleet.get_pids(index)]
    assert all(map(is_process_alive, pids))
    fleet.process.kill()
    wait_until(lambda: not any(map(is_process_alive, pids)))


def test_second_launcher_leaves_the_first_one_working(fleet):
    result = run_cli(
        "fleet", "up", "--count=1", "--data-dir", fleet.directory, expected_exit_code=3
    )
    assert "another fleet runs in" in result.stderr
    assert fleet.get_pool_sizes_mib() == [64] * 3


def test_launcher_does_not_replace_a_users_hosts_file(tmp_path):
    (tmp_path / "hosts.txt").write_text("# production\n")
    run_cli("fleet", "up", "--count=1", "--data-dir", tmp_path, expected_exit_code=1)
    assert (tmp_path / "hosts.txt").read_text() == "# production\n"


def test_launcher_reports_why_an_instance_did_not_start(tmp_path):
    arguments = ["fleet", "up", "--count=2", "--data-dir", tmp_path, "--", "--no-such-option"]
    assert "--no-such-option" in run_cli(*arguments, expected_exit_code=1).stderr
