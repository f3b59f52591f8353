"""Background work follows the delay budget."""

import socketserver
import threading
import time

import pytest
import redis

from e2e.test_metrics import fetch_samples
from harness.binaries import run_cli
from harness.pages import make_page, write_pages
from harness.wait import wait_until

PAGE_COUNT = 16384


@pytest.fixture
def filled_server(start_server):
    server = start_server(volume="main=128MiB", metrics_listen="127.0.0.1:0")
    write_pages(server.connect(), range(PAGE_COUNT), write_id=1)
    server.execute_command("POOL.CHECKPOINT")
    return server


def get_busy_seconds(server, kind):
    return fetch_samples(server)[f'background_work_seconds_total{{kind="{kind}"}}']


def test_fixed_cpu_share_bounds_the_speed_of_a_grow(start_server):
    server = start_server(resize_cpu_percent=20, metrics_listen="127.0.0.1:0", pool_size="64MiB")
    outcome = server.resize_pool("256MiB")
    assert 0 < get_busy_seconds(server, "population") < 0.3 * outcome["duration_ms"] / 1000


def test_disk_work_pauses_only_while_requests_find_the_disk_slow(file_system, start_server):
    def write_and_query_pause():
        client.set("main:1", make_page(1))
        return client.execute_command("POOL.PACE", 1000)

    client = start_server(data_dir=file_system.mount_directory / "data").connect()
    assert client.execute_command("POOL.PACE", 1000) == 0
    for _ in range(1000):
        client.set("main:1", make_page(1))
    file_system.add_rule("write", "*/wal", "delay", 100, count=None)
    wait_until(lambda: write_and_query_pause() > 1000)
    wait_until(lambda: client.execute_command("POOL.PACE", 1000) == 0)
    with pytest.raises(redis.ResponseError, match="invalid busy_microseconds"):
        client.execute_command("POOL.PACE", "-1")


def test_backup_reports_its_reads_to_the_server(filled_server, tmp_path):
    filled_server.run_cli("backup", tmp_path / "backup")
    assert get_busy_seconds(filled_server, "backup") > 0


def test_backup_pauses_as_told_and_continues_without_an_answer(filled_server, tmp_path):
    reply_times = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            if b"POOL.PACE" in self.request.recv(1024):
                reply_times.append(time.monotonic())
                self.request.sendall(b":1500000\r\n")

    filled_server.stop()
    filled_server.socket_path.unlink(missing_ok=True)
    with socketserver.UnixStreamServer(str(filled_server.socket_path), Handler) as mock_server:
        threading.Thread(target=mock_server.handle_request, daemon=True).start()
        run_cli("backup", tmp_path / "backup", "--data-dir", filled_server.data_directory)
    assert time.monotonic() - reply_times[0] >= 1.5
