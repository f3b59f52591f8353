"""/metrics and /healthz, and the alert rules and the dashboard against a real Prometheus."""

import contextlib
import errno
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from urllib.parse import quote

import pytest

from fault.disk_faults import restart_with_empty_pool
from harness.binaries import REPOSITORY_DIRECTORY
from harness.pages import MIB, make_page
from harness.processes import pause_processes, pause_supervisor, start_cli
from harness.server_log import get_logged_port, wait_for_log
from harness.wait import wait_until
from library.binding import Handle

ALERTS_PATH = REPOSITORY_DIRECTORY / "packaging/prometheus/alerts.yml"
DASHBOARD_PATH = REPOSITORY_DIRECTORY / "packaging/grafana/dashboard.json"


@pytest.fixture
def server(start_server):
    server = start_server(metrics_listen="127.0.0.1:0", stall_timeout="1h", workers=2)
    client = server.connect()
    client.set("main:1", make_page(1))
    for _ in range(3):
        client.get("main:1")
    client.execute_command("POOL.RESIZE", "192MiB")
    return server


def fetch_path(port, path, method="GET"):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_samples(server):
    return fetch_port_samples(get_logged_port(server, "metrics"))


def fetch_port_samples(port):
    _, text = fetch_path(port, "/metrics")
    return {name: float(value) for name, value in re.findall(r"^pagepool_(\S+) (.+)", text, re.M)}


@pytest.fixture
def autoscaler_port(server, tmp_path):
    (tmp_path / "hosts.txt").write_text(f"{server.address} hold")
    options = ["--hosts", tmp_path / "hosts.txt", "--metrics-listen=127.0.0.1:0"]
    with start_cli("fleet", "autoscale", *options, stderr=subprocess.PIPE) as autoscaler:
        yield int(re.search(r"metrics on \S+:(\d+)", autoscaler.stderr.readline())[1])
        autoscaler.terminate()
        assert autoscaler.wait(30) == 0


def test_metrics_count_the_requests_and_pass_promtool(server):
    samples = fetch_samples(server)
    assert samples["pool_bytes"] == 192 * MIB
    assert samples["hits_total"] == 3
    assert samples['resizes_total{outcome="committed"}'] == 1
    assert samples['resize_phase_seconds_total{phase="prepare"}'] > 0
    assert samples['request_duration_seconds_bucket{operation="read",le="+Inf"}'] == 3
    assert samples['request_duration_seconds_count{operation="write"}'] == 1
    _, text = fetch_path(get_logged_port(server, "metrics"), "/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_transaction_counts_as_one_request(server):
    client = server.connect()
    client.pipeline().get("main:1").set("main:1", make_page(1)).set(
        "main:2", make_page(2)
    ).execute()
    client.pipeline().get("main:1").get("main:2").execute()
    client.pipeline().ping().execute()  # Its reply follows the recording of the other two.
    samples = fetch_samples(server)
    assert samples['request_duration_seconds_count{operation="write"}'] == 1 + 1
    assert samples['request_duration_seconds_count{operation="read"}'] == 3 + 1


def test_sampled_library_calls_count_with_their_weight(server):
    with Handle(server.socket_path) as handle:
        handle.write_pages([2, 3], sequence=1)
        for _ in range(2 * 251):
            handle.read_page(2)
        for _ in range(251):
            handle.call_function("unpin_page", handle.pin_page(3))
    samples = fetch_samples(server)
    assert samples['library_duration_seconds_count{operation="read"}'] == 3 * 251
    assert samples['library_duration_seconds_count{operation="write"}'] == 1


def test_endpoints_answer_while_every_worker_is_stalled(server):
    with pause_processes(server.get_pids("worker")):
        wait_until(lambda: fetch_samples(server)["stalled_processes"] == 2)
        assert fetch_path(get_logged_port(server, "metrics"), "/healthz") == (200, "ok\n")


def test_health_check_fails_during_a_crash_loop(server, tmp_path):
    port = get_logged_port(server, "metrics")
    moved_path = (server.data_directory / "wal").rename(tmp_path / "wal")
    os.kill(server.get_pids("wal_writer")[0], signal.SIGKILL)
    wait_until(lambda: fetch_path(port, "/healthz")[0] == 503)
    moved_path.rename(server.data_directory / "wal")
    wait_until(lambda: fetch_path(port, "/healthz")[0] == 200)


def test_stopped_supervisor_is_unhealthy(server):
    port = get_logged_port(server, "metrics")
    with pause_supervisor(server):
        wait_until(lambda: fetch_samples(server)["supervisor_delay_seconds"] > 2)
        status_code, text = fetch_path(port, "/healthz")
        assert status_code == 503
        assert f"pid {server.process.pid}" in text
    wait_until(lambda: fetch_path(port, "/healthz")[0] == 200)


def test_removed_socket_and_free_space_have_metrics(server):
    samples = fetch_samples(server)
    assert samples["file_error"] == 0
    assert samples['disk_bytes{directory="data"}'] == shutil.disk_usage(server.data_directory).total
    assert (
        0
        < samples['disk_available_bytes{directory="wal"}']
        < samples['disk_bytes{directory="wal"}']
    )
    server.socket_path.unlink()
    wait_until(lambda: fetch_samples(server)["file_error"] == 1)


@pytest.mark.parametrize(
    ("fault", "name"), [(("delay", 200), "slow"), (("fail", errno.EIO), "failing")]
)
def test_faulty_state_directory_has_metrics(file_system, start_server, fault, name):
    server = start_server(state_dir=file_system.mount_directory, metrics_listen="127.0.0.1:0")
    assert fetch_samples(server)[f"host_witness_{name}"] == 0
    file_system.add_rule("sync", "/pagepool-witness-*", *fault, count=None)

    def write_and_fetch():
        server.execute_command("SET", "main:1", make_page(1))
        samples = fetch_samples(server)
        return samples if samples[f"host_witness_{name}"] == 1 else None

    samples = wait_until(write_and_fetch, f"host_witness_{name}")
    assert samples["host_witness_slow"] + samples["host_witness_failing"] == 1
    assert name == "failing" or samples["host_witness_delay_seconds"] > 0


@pytest.mark.parametrize(
    ("operation", "command", "pending_name", "progress_name"),
    [
        ("write", ["SET", "main:1", make_page(1)], "pending_writes", "written_pages_total"),
        ("read", ["PAGE.SCAN", "main", 1, 1], "pending_disk_reads", "misses_total"),
    ],
    ids=["write", "read"],
)
def test_stalled_disk_shows_as_pending_requests_without_progress(
    file_system, start_server, operation, command, pending_name, progress_name
):
    server = start_server(data_dir=file_system.mount_directory / "data")
    server.execute_command("SET", "main:1", make_page(1))
    server.execute_command("POOL.CHECKPOINT")
    server.options["metrics_listen"] = "127.0.0.1:0"
    server.stop()
    (server.data_directory / "hot_pages").unlink(missing_ok=True)
    client = server.start().connect()
    file_system.add_rule(operation, "*", "delay", 4000, count=None)
    client.connection.send_command(*command)
    wait_until(lambda: fetch_samples(server)[pending_name] > 0)
    time.sleep(1)  # The request is issued again meanwhile.
    samples = fetch_samples(server)
    assert samples[pending_name] > 0 == samples[progress_name]


def test_unpolled_reads_of_an_idle_handle_are_not_pending(start_server):
    server = start_server()
    server.execute_command("SET", "main:1", make_page(1))
    server.options["metrics_listen"] = "127.0.0.1:0"
    restart_with_empty_pool(server)
    with Handle(server.socket_path) as handle:
        handle.call_function("prefetch_pages", handle.volume_id, 1, 1)
        wait_until(lambda: fetch_samples(server)["pending_disk_reads"] == 0, timeout_s=2)


def test_refused_clients_are_counted(start_server):
    prefix = ["prlimit", "--nofile=200"]
    server = start_server(metrics_listen="127.0.0.1:0", workers=1, command_prefix=prefix)
    assert fetch_samples(server)["refused_clients_total"] == 0
    with contextlib.ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(socket.create_connection(("127.0.0.1", server.port)))
        wait_until(lambda: fetch_samples(server)["refused_clients_total"] > 0)


def test_autoscaler_metrics_follow_the_hosts_file(server, autoscaler_port, tmp_path):
    def wait_for_sample(name, expected):
        wait_until(
            lambda: fetch_port_samples(autoscaler_port).get(f"autoscaler_{name}") == expected
        )

    label = f'address="{server.address}"'
    wait_for_sample(f'last_event{{{label},event="hold",reason_code="held"}}', 1)
    (tmp_path / "hosts.txt").write_text("no port")
    wait_for_sample("hosts_file_error", 1)
    wait_for_sample(f"pool_bytes{{{label}}}", 192 * MIB)
    missing_path = f'{tmp_path}/"quoted".sock'
    (tmp_path / "hosts.txt").write_text(missing_path)
    wait_for_sample(f"host_up{{address={json.dumps(missing_path)}}}", 0)
    wait_for_sample(f"host_up{{{label}}}", None)
    wait_for_sample("hosts_file_error", 0)
    _, text = fetch_path(autoscaler_port, "/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_counters_outlive_the_metrics_process(server):
    os.kill(server.get_pids("metrics")[0], signal.SIGKILL)
    wait_for_log(server, r"metrics \d+ ended")
    samples = fetch_samples(server)
    assert (samples["hits_total"], samples["restarts_total"]) == (3, 1)


def test_invalid_and_silent_clients_block_no_scrape(server):
    address = ("127.0.0.1", get_logged_port(server, "metrics"))
    silent_connections = [socket.create_connection(address) for _ in range(100)]
    assert fetch_path(address[1], "/other")[0] == 404
    assert fetch_path(address[1], "/metrics", "POST")[0] == 405
    assert fetch_path(address[1], "/metrics?a=1", "HEAD") == (200, "")
    for request in [b"*1\r\n$4\r\nPING\r\n\r\n", b"GET /" + b"a" * 9000]:
        with socket.create_connection(address) as connection:
            connection.sendall(request)
            assert connection.recv(1024).startswith(b"HTTP/1.1 400")
    assert silent_connections[0].recv(1) == b""


def test_alert_rules_pass_their_test_and_have_runbook_entries():
    subprocess.run(["promtool", "test", "rules", ALERTS_PATH.with_stem("alerts_test")], check=True)
    alert_names = re.findall(r"alert: (\w+)", ALERTS_PATH.read_text())
    reason_source = (REPOSITORY_DIRECTORY / "src/resize/outcome.cc").read_text()
    reason_codes = re.findall(r'\{"(\w+)", "(?:busy|refused|rolled_back)"', reason_source)
    assert alert_names and reason_codes
    runbook = (REPOSITORY_DIRECTORY / "docs/runbook.md").read_text()
    assert [name for name in alert_names + reason_codes if f"| `{name}` |" not in runbook] == []


@contextlib.contextmanager
def start_prometheus(directory, ports_by_job):
    config = {
        "global": {"scrape_interval": "1s"},
        "rule_files": [str(ALERTS_PATH)],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": [f"127.0.0.1:{port}"]}]}
            for job, port in ports_by_job.items()
        ],
    }
    (directory / "prometheus.yml").write_text(json.dumps(config))
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
    command.append("--web.listen-address=127.0.0.1:0")
    log_path = directory / "prometheus.log"
    with log_path.open("w") as log, subprocess.Popen(command, cwd=directory, stderr=log) as process:
        try:
            wait_until(
                lambda: all(text in log_path.read_text() for text in ["Listening on", "is ready"])
            )
            yield int(re.search(r'Listening on" address=\S+:(\d+)', log_path.read_text())[1])
        finally:
            process.kill()


def test_prometheus_has_data_for_every_alert_and_panel(
    server, create_member, autoscaler_port, tmp_path
):
    expressions = set(re.findall(r"pagepool_\w+(?:\{.*?\})?", ALERTS_PATH.read_text()))
    if server.get_status()["memory_pressure_percent"] is None:
        expressions.remove("pagepool_memory_pressure_percent")
    for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]:
        for target in panel["targets"]:
            expression = target["expr"].replace("$__rate_interval", "1m")
            expressions.add(expression.replace("$instance", ".*"))
    ports = {"pagepool": get_logged_port(server, "metrics"), "pagepool-autoscaler": autoscaler_port}
    member = create_member(metrics_listen="127.0.0.1:0").start()
    ports["pagepool-member"] = get_logged_port(member, "metrics")
    with start_prometheus(tmp_path, ports) as port:

        def has_data(expression):
            _, body = fetch_path(port, f"/api/v1/query?query={quote(expression)}")
            return json.loads(body)["data"]["result"] != []

        wait_until(lambda: has_data("pagepool_autoscaler_host_up"))
        wait_until(lambda: has_data("rate(pagepool_hits_total[1m])"))
        assert [expression for expression in expressions if not has_data(expression)] == []
        assert not has_data("pagepool_unknown_total")
