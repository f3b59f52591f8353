"""A block device that stops completing requests, so that its queue fills."""

import contextlib
import os
import subprocess
import time

import pytest
import redis

from fault.disk_faults import restart_with_empty_pool
from harness.loop_device import mount_image

PAGE_COUNT = 32768
PAGE = b"p" * 8192


@pytest.fixture
def stall_device(tmp_path):
    """Mounts tmp_path/inner on a device whose backing file system can be frozen."""
    outer_path = tmp_path / "outer"

    @contextlib.contextmanager
    def stall():
        subprocess.run(["fsfreeze", "--freeze", outer_path], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", outer_path], check=True)

    with (
        mount_image(tmp_path / "outer.img", "1G", outer_path),
        mount_image(outer_path / "inner.img", "768M", tmp_path / "inner"),
    ):
        yield stall


def send_commands(server, commands):
    connection = redis.Connection(port=server.port, socket_timeout=30)
    connection.send_packed_command(connection.pack_commands(commands))
    return connection


def test_device_stall_delays_no_hit_and_kills_nobody(tmp_path, stall_device, start_server):
    server = start_server(
        data_dir=tmp_path / "inner/data", volume="main=256MiB", workers=16, io_backend="io_uring"
    )
    client = server.connect()
    for first in range(0, PAGE_COUNT, 256):
        client.mset({f"main:{number}": PAGE for number in range(first, first + 256)})
    client.execute_command("POOL.CHECKPOINT")
    hot_key = f"main:{PAGE_COUNT - 1}"
    hit_clients = [server.connect() for _ in range(32)]
    assert all(hit_client.get(hot_key) == PAGE for hit_client in hit_clients)
    pids = server.get_pids()

    with stall_device():
        # The device serves its requests in order, so this write blocks every later read.
        writer = send_commands(server, [("SET", "main:0", PAGE)])
        time.sleep(0.1)
        readers = [
            send_commands(server, [("GET", f"main:{1 + first + 1000 * n}") for n in range(24)])
            for first in range(0, 96, 3)
        ]
        for hit_client in hit_clients:
            time.sleep(0.1)
            start_time = time.monotonic()
            assert hit_client.get(hot_key) == PAGE
            assert time.monotonic() - start_time < 2
        assert not writer.can_read()
        # With a kernel thread per blocked read, 1,500 workers would exhaust kernel.pid_max.
        assert max(len(os.listdir(f"/proc/{pid}/task")) for pid in server.get_pids("worker")) <= 5

    assert writer.read_response() == b"OK"
    assert all(reader.read_response() == PAGE for reader in readers for _ in range(24))
    assert server.get_pids() == pids


def test_stalled_journal_commit_delays_no_hit(tmp_path, stall_device, start_server):
    server = start_server(data_dir=tmp_path / "inner/data", workers=1, io_backend="io_uring")
    server.connect().set("main:0", PAGE)
    server.execute_command("POOL.CHECKPOINT")
    restart_with_empty_pool(server)
    hit_client = server.connect(socket_timeout=2)
    hit_client.set("main:1", PAGE)
    pids = server.get_pids()
    (pages_path,) = server.data_directory.glob("volumes/*.pages")
    # The inode is now in the running transaction, and its access time is due for an update.
    os.utime(pages_path, ns=(0, pages_path.stat().st_mtime_ns))

    with stall_device():
        commit = subprocess.Popen(["sync", pages_path])
        time.sleep(0.2)
        reader = send_commands(server, [("GET", "main:0")])
        time.sleep(1.5)
        assert hit_client.get("main:1") == PAGE

    assert commit.wait() == 0
    assert reader.read_response() == PAGE
    assert server.get_pids() == pids
