"""The watchdog spares processes whose kill is not needed, and they delay nobody."""

import itertools
import os
import resource
import signal
import time
from pathlib import Path

import pytest
import redis

from fault.process_faults import POOL_ROLES
from harness.load import VerifiedLoad
from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.processes import get_segment_memory_bytes, pause_supervisor
from harness.server import is_process_alive
from harness.wait import wait_until
from library.binding import make_page
from library.scenario import SERVER_OPTIONS, fill_volume, finish_process, start_driver

PAGES_PER_LEAF = 512


def test_process_stalled_in_a_call_survives_and_blocks_only_a_shrink(start_server):
    server = start_server(**SERVER_OPTIONS)
    fill_volume(server)
    client = server.connect()
    page_numbers = range(0, 512 * MIB // PAGE_SIZE_BYTES, PAGES_PER_LEAF)
    with start_driver(server, "stall_in_call") as driver:
        driver.send_signal(signal.SIGSTOP)
        memory_bytes = []
        for _ in range(12):
            client.execute_command("VOLUME.CREATE", "temporary", "512MiB")
            client.mset({f"temporary:{number}": make_page(number, 1) for number in page_numbers})
            client.execute_command("VOLUME.RESIZE", "temporary", "1MiB")
            client.execute_command("VOLUME.DELETE", "temporary")
            memory_bytes.append(get_segment_memory_bytes(server.process.pid))
        assert memory_bytes[-1] - memory_bytes[0] < 3 * MIB  # 8 MiB without the reuse of nodes.
        client.set("main:0", make_page(0, 2))
        client.execute_command("POOL.CHECKPOINT")
        with pytest.raises(redis.ResponseError, match=f"waiting for pid {driver.pid}"):
            server.resize_pool("128MiB", "TIMEOUT", 1000)
        assert server.resize_pool("256MiB")["killed_pids"] == []
        time.sleep(2.5)
        driver.send_signal(signal.SIGCONT)
        assert finish_process(driver) == "sequence=2\n"
    assert server.get_status()["kill_count"] == 0


@pytest.fixture
def dump_delay(file_system):
    """Delays the core dump of a process whose working directory is on the fault file system."""
    pattern = Path("/proc/sys/kernel/core_pattern").read_text()
    assert pattern.startswith("core"), f"kernel.core_pattern={pattern} must be a file in the cwd"
    return file_system.add_rule("write", "/core*", "delay", 120_000)


def allow_core_dump(pid):
    resource.prlimit(pid, resource.RLIMIT_CORE, (MIB, MIB))


def wait_for_replacement(server, role, pid):
    wait_until(lambda: set(server.get_pids(role)) - {pid}, f"the successor of {role} {pid}")


@pytest.mark.parametrize("role", POOL_ROLES)
def test_process_that_dumps_core_is_replaced_and_not_killed(
    file_system, create_server, dump_delay, role
):
    server = create_server(workers=1).start(cwd=file_system.mount_directory)
    [pid] = server.get_pids(role)
    allow_core_dump(pid)
    with VerifiedLoad(server, page_count=64, client_count=0) as load:
        client = load.create_client()
        os.kill(pid, signal.SIGABRT)
        dump_delay.wait_until_fired()
        for _ in range(25):
            client.write_pages([0, 1])
            time.sleep(0.1)
        wait_for_replacement(server, role, pid)
        assert is_process_alive(pid)
        dump_delay.remove()
        wait_until(
            lambda: f"{pid} ended and is replaced: reason_code=signal_6" in server.read_log()
        )
    assert "killed" not in server.read_log()
    [core_path] = file_system.mount_directory.glob("core*")
    assert core_path.stat().st_size > MIB // 2


def test_log_wraps_while_a_wal_writer_dumps_core(file_system, create_server, dump_delay):
    server = create_server().start(cwd=file_system.mount_directory)
    [pid] = server.get_pids("wal_writer")
    allow_core_dump(pid)
    with VerifiedLoad(server, page_count=256, client_count=0) as load:
        client = load.create_client()
        os.kill(pid, signal.SIGABRT)
        dump_delay.wait_until_fired()
        for _ in range(80):  # More than the log holds.
            client.write_pages(range(128))
        assert "killed" not in server.read_log()
        dump_delay.remove()


def test_dump_is_truncated_once_writes_wait_for_its_locks(file_system, create_server):
    slow_writes = file_system.add_rule("write", "/core*", "delay", 100, count=None)
    server = create_server(checkpoint_mode="sequential").start(cwd=file_system.mount_directory)
    server.execute_command("POOL.CHECKPOINT")  # From then on it holds the spare file's lock.
    [pid] = server.get_pids("checkpointer")
    allow_core_dump(pid)
    with VerifiedLoad(server, page_count=256, client_count=0) as load:
        client = load.create_client()
        os.kill(pid, signal.SIGABRT)
        slow_writes.wait_until_fired()
        for _ in range(80):  # More than the log holds.
            client.write_pages(range(128))
    assert f"killed checkpointer {pid}, which truncates its core dump" in server.read_log()


@pytest.mark.parametrize(
    ("scenario", "pin_timeout_action"),
    [("stall_in_call", "refuse"), ("hold_pins", "kill"), ("hold_pins", "refuse")],
)
def test_shrink_passes_an_attached_process_that_dumps_core(
    file_system, start_server, dump_delay, scenario, pin_timeout_action
):
    server = start_server(**SERVER_OPTIONS, pin_timeout_action=pin_timeout_action)
    fill_volume(server)
    with start_driver(server, scenario, cwd=file_system.mount_directory) as driver:
        allow_core_dump(driver.pid)
        driver.send_signal(signal.SIGABRT)
        dump_delay.wait_until_fired()
        try:
            assert server.resize_pool("64MiB")["killed_pids"] == []
        finally:
            dump_delay.remove()
        assert driver.wait(60) == -signal.SIGABRT


def test_wal_writer_that_copies_large_batches_is_not_killed(start_server):
    page_size_bytes, client_count = 32768, 12
    server = start_server(
        page_size=page_size_bytes, pool_size="2GiB", wal_size="768MiB", stall_timeout="100ms"
    )
    pages = {f"main:{number}": bytes(page_size_bytes) for number in range(1024)}
    clients = [server.connect() for _ in range(client_count)]
    for client in clients:
        client.ping()
    # The supervisor is paused too, so that the wal_writer takes all writes in one step.
    with pause_supervisor(server, *server.get_pids("wal_writer")):
        for client in clients:
            client.connection.send_command("MSET", *itertools.chain(*pages.items()))
    assert [client.connection.read_response() for client in clients] == [b"OK"] * client_count
    assert "it is running" not in server.read_log()
