"""Single I/O requests that take 30 s, I/O that outlives its process, and a throttled disk."""

import concurrent.futures
import signal
import time

import pytest

from fault.process_faults import crash_and_restart, signal_role
from fault.target_volume import TargetVolume
from harness.load import VerifiedLoad
from harness.log_file import log_page
from harness.pages import MIB, read_write_ids
from harness.recorder import MAX_REQUEST_DURATION_S
from harness.resizer import Resizer
from harness.wait import wait_until

UNTIL_REMOVED_MS = 250_000


@pytest.mark.parametrize(
    ("operation", "pattern", "count"),
    [
        pytest.param("read", "*.pages", 1, id="read"),
        pytest.param("write", "*/wal", 1, id="log_write"),
        pytest.param("write", "*.pages", 1, id="volume_write"),
        # The coordinator and the checkpointer both write the manifest.
        pytest.param("write", "*/manifest", None, id="manifest_write"),
    ],
)
def test_thirty_second_wait_delays_no_client(
    file_system, create_fuse_server, operation, pattern, count
):
    server = create_fuse_server(wal_size="256MiB").start()  # The load logs about 100 MiB in 30 s.
    with VerifiedLoad(server, interval_s=0.02) as load, Resizer(load, interval_s=0.5) as resizer:
        server.execute_command("POOL.CHECKPOINT")
        rule = file_system.add_rule(operation, pattern, "delay", 30_000, count)
        rule.wait_until_fired()
        time.sleep(30)
        rule.remove()
        resizer.wait_for_steps(2)
        assert server.get_status()["kill_count"] == 0
        crash_and_restart(load)


def start_stuck_read(server, volume, rule):
    """Reads pages until a miss and both of its repetitions are stuck in `rule`.

    Returns a future for the write_id that this read returns.
    """

    def read_until_stuck():
        client = server.connect()
        for page_number in volume.page_numbers:
            [write_id] = read_write_ids(client, [page_number], volume.NAME)
            if rule.get_fire_count() > 0:
                return write_id

    future = concurrent.futures.ThreadPoolExecutor().submit(read_until_stuck)
    wait_until(lambda: rule.get_fire_count() == 3, "a read and its repetitions")
    return future


def test_worker_killed_during_a_stuck_read_hands_over_its_clients(file_system, create_fuse_server):
    server = create_fuse_server(pool_size="64MiB").start()
    volume = TargetVolume(server, page_count=10240)
    volume.write_pages(write_id=1)
    server.execute_command("POOL.CHECKPOINT")
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        pattern = "*/" + volume.get_file_name("pages")
        rule = file_system.add_rule("read", pattern, "delay", UNTIL_REMOVED_MS, count=3)
        stuck_read = start_stuck_read(server, volume, rule)
        signal_role(server, "worker", signal.SIGKILL)
        assert stuck_read.result(MAX_REQUEST_DURATION_S) == 1
        resizer.wait_for_steps(4)
        rule.remove()
        assert volume.find_damaged_pages() == []


@pytest.mark.parametrize("action", ["delay", "delay_reply"])
@pytest.mark.parametrize("source", ["volume", "log"])
def test_slow_read_completes_after_its_page_was_rewritten_and_evicted(
    file_system, create_fuse_server, source, action
):
    server = create_fuse_server(pool_size="64MiB", wal_size="192MiB", checkpoint_start_percent=50)
    volume = TargetVolume(server.start(), page_count=10240)
    volume.write_pages(write_id=1)
    log_page(server, 0, 1)  # No read-back of the log is still to come.
    pattern = "*/wal"
    if source == "volume":
        server.execute_command("POOL.CHECKPOINT")
        pattern = "*/" + volume.get_file_name("pages")
    rule = file_system.add_rule("read", pattern, action, UNTIL_REMOVED_MS, count=3)
    stuck_read = start_stuck_read(server, volume, rule)

    volume.write_pages(write_id=2)
    # The first writes of the load evict the page again and wrap the log.
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        resizer.wait_for_steps(2)
        server.execute_command("POOL.CHECKPOINT")
        rule.remove()
        assert stuck_read.result(30) in (1, 2)
        assert volume.find_damaged_pages() == []


@pytest.mark.parametrize("pattern", ["*/wal", "*.pages", "*.checksums", "*/manifest"])
def test_write_of_a_killed_instance_cannot_overwrite_newer_data(
    file_system, create_fuse_server, pattern
):
    # A late log write is dangerous if the overwrite below wraps the log. A late volume write blocks
    # checkpoints, and P4 then holds only if the log has room for the overwrite.
    server = create_fuse_server(wal_size="256MiB" if pattern.startswith("*.") else "64MiB").start()
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        with load.expect_outage():
            rule = file_system.add_rule("write", pattern, "delay", 5000)
            checkpoint_client = server.connect()
            checkpoint_client.connection.send_command("POOL.CHECKPOINT")
            rule.wait_until_fired()
            completion_time = time.monotonic() + 5
            server.restart(kill=True)
        load.write_all_pages()
        server.execute_command("POOL.CHECKPOINT")
        time.sleep(max(0, completion_time - time.monotonic()))
        resizer.wait_for_steps(1)
        crash_and_restart(load)


@pytest.mark.parametrize(
    ("role", "pattern"),
    [("wal_writer", "*/wal"), ("checkpointer", "*.pages"), ("coordinator", "*/manifest")],
)
def test_process_killed_during_a_stuck_write_delays_no_client(
    file_system, create_fuse_server, role, pattern
):
    server = create_fuse_server(wal_size="256MiB").start()
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        rule = file_system.add_rule("write", pattern, "delay", 4000)
        checkpoint_client = server.connect()
        checkpoint_client.connection.send_command("POOL.CHECKPOINT")
        rule.wait_until_fired()
        signal_role(server, role, signal.SIGKILL)
        time.sleep(4)
        checkpoint_client.connection.read_response()
        resizer.wait_for_steps(2)
        crash_and_restart(load)


def test_shrink_of_a_dirty_pool_on_a_slow_disk_ends_in_time(file_system, create_fuse_server, modes):
    server = create_fuse_server(wal_size="384MiB", checkpoint_start_percent=50).start()
    rule = file_system.add_rule("write", "*.pages", "throttle", 4 * MIB, count=None)
    timeout_s = 3
    with VerifiedLoad(server, page_count=16384) as load:
        assert server.get_status()["dirty_bytes"] >= 0.95 * 128 * MIB
        arguments = "TIMEOUT", timeout_s * 1000
        resizer = Resizer(load, [64 * MIB], requires_commit=False, arguments=arguments)
        start_time = time.monotonic()
        resizer.resize_pool()
        assert time.monotonic() - start_time < timeout_s + MAX_REQUEST_DURATION_S
        # Writing the dirty pages to the volume file would take 32 s.
        assert resizer.commit_count == (1 if modes["drain_mode"] == "log" else 0)
        rule.remove()
