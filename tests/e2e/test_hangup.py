"""What the long-running commands other than `serve` do when their terminal closes."""

import json
import os
import signal
import subprocess

import pytest

from e2e.local_fleet import start_fleet
from harness.binaries import BUILD_DIRECTORY
from harness.processes import start_cli, start_process
from harness.server import is_process_alive
from harness.wait import wait_until

LOAD_OPTIONS = [
    "--data-size=1MiB",
    "--read-rate=100",
    "--write-rate=10",
    "--processes=1",
    "--warmup=0",
]


def list_volume_names(server):
    return [volume["name"] for volume in server.execute_json_command("VOLUME.LIST")]


@pytest.fixture(autouse=True)
def reset_hangup_action():
    """The commands would inherit SIG_IGN if the tests run under nohup."""
    previous_action = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    yield
    signal.signal(signal.SIGHUP, previous_action)


@pytest.fixture
def hosts_path(server, tmp_path):
    (tmp_path / "hosts").write_text(server.address)
    return tmp_path / "hosts"


@pytest.mark.parametrize("uses_nohup", [False, True])
def test_bench_deletes_its_volume_and_writes_its_report(server, tmp_path, uses_nohup):
    command = ["nohup"] if uses_nohup else []
    command += [BUILD_DIRECTORY / "pagepool", "bench", "--server", server.address, *LOAD_OPTIONS]
    command += ["--duration", "1s" if uses_nohup else "1h", "--report", tmp_path / "report"]
    with start_process(*command, stderr=subprocess.PIPE) as bench:
        next(line for line in bench.stderr if "measurement phase" in line)
        bench.stdout.close()
        bench.stderr.close()
        wait_until(lambda: bench.send_signal(signal.SIGHUP) or bench.poll() is not None)
    assert json.loads((tmp_path / "report").read_text())["passed"] == uses_nohup
    assert list_volume_names(server) == ["main"]


def test_bench_counts_no_failure_for_a_sigterm_to_its_process_group(server, tmp_path):
    command = [BUILD_DIRECTORY / "pagepool", "bench", "--server", server.socket_path, *LOAD_OPTIONS]
    command += ["--transport=library", "--duration=1h", "--report", tmp_path / "report"]
    with start_process(*command, stderr=subprocess.PIPE, start_new_session=True) as bench:
        next(line for line in bench.stderr if "measurement phase" in line)
        os.killpg(bench.pid, signal.SIGTERM)
        bench.communicate()
    assert json.loads((tmp_path / "report").read_text())["failed_request_count"] == 0


def test_fleet_soak_ends_its_runs_and_prints_a_verdict(server, hosts_path, tmp_path):
    options = ["--json", "--hosts", hosts_path, "--output-dir", tmp_path / "soak"]
    with start_cli("fleet", "soak", *options, "--", *LOAD_OPTIONS, "--duration=1h") as soak:
        wait_until(lambda: len(list_volume_names(server)) == 2)
        soak.send_signal(signal.SIGHUP)
        assert not json.load(soak.stdout)["passed"]
    assert list_volume_names(server) == ["main"]


def test_fleet_up_stops_its_instances(tmp_path):
    with start_fleet(tmp_path, 1) as fleet:
        fleet.process.send_signal(signal.SIGHUP)
        assert fleet.process.wait(60) == 0
        assert not is_process_alive(fleet.supervisor_pids[0])
    assert "(Hangup): stopping" in (tmp_path / "up.log").read_text()


def test_autoscaler_continues(server, hosts_path):
    options = ["--hosts", hosts_path, "--interval=100ms", "--dry-run"]
    with start_cli("fleet", "autoscale", *options, stderr=subprocess.PIPE) as autoscaler:
        assert server.address in autoscaler.stdout.readline()
        for signal_number in [signal.SIGHUP, signal.SIGUSR1]:
            autoscaler.send_signal(signal_number)
            assert "ignored" in autoscaler.stderr.readline()
        server.stop()
        assert any("unreachable" in line for line in autoscaler.stdout)
        autoscaler.terminate()
        assert autoscaler.wait(60) == 0
