"""Processes and clients that stall delay no request beyond the bound of P4."""

import fcntl
import os
import signal
import socket
import time

import psutil
import pytest
import redis

from fault.process_faults import POOL_ROLES, signal_role, wait_for_exit, wait_for_spares
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.pages import ZERO_PAGE
from harness.resizer import Resizer
from harness.server import send_signal
from harness.wait import wait_until


def wait_for_process_status(pid, status):
    wait_until(lambda: psutil.Process(pid).status() == status, f"pid {pid} in status {status}")


def test_stopped_process_of_each_role_is_replaced(start_server, modes):
    server = start_server(**modes)
    roles = sorted(entry["role"] for entry in server.get_processes())
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        for role in sorted(set(roles) - {"supervisor"}):
            wait_for_exit(*signal_role(server, role, signal.SIGSTOP))
            load.wait_for_progress()
            resizer.wait_for_steps(2)
    assert sorted(entry["role"] for entry in server.get_processes()) == roles


@pytest.mark.parametrize(
    "names",
    [
        ("worker.before_write_submit", "wal_writer.before_record"),
        ("wal_writer.before_acknowledge", "worker.after_write_result"),
        ("worker.before_write_submit", "worker.after_write_result"),
        ("wal_writer.after_record", "wal_writer.during_publish"),
    ],
    ids="+".join,
)
def test_two_stalls_in_a_row_delay_a_write_by_at_most_two_seconds(start_server, modes, names):
    server = start_server(failpoints=True, **modes)
    # With a single writer, both stalls hit the same request.
    with VerifiedLoad(server, client_count=0) as load, Resizer(load):
        client = load.create_client()
        rules = [server.failpoints.arm(name, Action.STOP) for name in names]
        client.write_pages([0, 1])
        assert [rule.fire_count for rule in rules] == [1, 1]


@pytest.mark.parametrize(
    "name", ["participant.after_join", "participant.before_switch_arrival", "worker.before_send"]
)
def test_worker_in_uninterruptible_sleep_is_replaced(file_system, start_server, modes, name):
    (file_system.backing_directory / "blocker").write_text("x")
    delay = file_system.add_rule("read", "/blocker", "delay", 120_000)
    server = start_server(failpoints=True, **modes)
    file_path = file_system.mount_directory / "blocker"
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        rule = server.failpoints.arm(name, Action.READ_FILE, role="worker", file_path=file_path)
        server.execute_command("POOL.WORKERS", 5)
        pid = rule.wait_until_fired()
        wait_for_process_status(pid, psutil.STATUS_DISK_SLEEP)
        resizer.wait_for_steps(10)
        load.read_all_pages()
        assert psutil.Process(pid).status() == psutil.STATUS_DISK_SLEEP
        assert server.get_status()["kill_count"] == 1
        delay.remove()
        wait_for_exit(pid)
        resizer.wait_for_steps(2)


def test_blocked_stderr_delays_nothing(create_server, modes):
    server = create_server(**modes)
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"), open(write_descriptor, "wb", buffering=0) as pipe:
        server.start(stdout=pipe, stderr=pipe)
        # A second open file description, so that the server's one stays blocking.
        filler = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
        capacity_bytes = fcntl.fcntl(filler, fcntl.F_GETPIPE_SZ)
        assert os.write(filler, bytes(2 * capacity_bytes)) <= capacity_bytes
        os.close(filler)
        with VerifiedLoad(server) as load, Resizer(load, interval_s=0) as resizer:
            for role in POOL_ROLES:
                signal_role(server, role, signal.SIGKILL)
                resizer.wait_for_steps(5)
        assert server.get_status()["kill_count"] == 0
        server.stop()


def test_scans_and_clients_that_never_read_delay_nobody(start_server, modes):
    server = start_server(workers=1, **modes)
    with (
        VerifiedLoad(server, page_count=32768) as load,
        Resizer(load) as resizer,
        socket.create_connection(("127.0.0.1", server.port)) as scan_socket,
        socket.create_connection(("127.0.0.1", server.port)) as pipeline_socket,
    ):
        scan_socket.sendall(b"*4\r\n$9\r\nPAGE.SCAN\r\n$4\r\nmain\r\n$1\r\n0\r\n$5\r\n32768\r\n")
        pipeline_socket.sendall(b"*2\r\n$3\r\nGET\r\n$6\r\nmain:0\r\n" * 20_000)
        load.create_client().scan_pages(range(load.page_count))
        resizer.wait_for_steps(10)
        assert scan_socket.recv(8) == b"*32768\r\n"
        assert pipeline_socket.recv(7) == b"$8192\r\n"
    assert server.get_status()["kill_count"] == 0


@pytest.mark.parametrize("order", [1, -1], ids=["supervisor_first", "supervisor_last"])
def test_pausing_the_instance_for_ten_seconds_kills_nobody(start_server, sampled_modes, order):
    server = start_server(**sampled_modes)
    wait_for_spares(server)
    processes = server.list_process_tree()
    with VerifiedLoad(server) as load, Resizer(load, interval_s=0) as resizer:
        resizer.wait_for_steps(2)
        with load.expect_outage(allows_disconnect=False):
            for process in processes[::order]:
                process.suspend()
            time.sleep(10)
            for process in processes[::order]:
                process.resume()
        time.sleep(2)
        resizer.wait_for_steps(2)
    assert set(server.list_process_tree()) == set(processes)
    assert server.get_status()["kill_count"] == 0


@pytest.mark.parametrize("name", ["process.after_fork", "participant.before_join"])
def test_process_stopped_at_its_start_joins_after_a_shrink(start_server, modes, name):
    server = start_server(failpoints=True, workers=1, stall_timeout="60s", **modes)
    [old_pid] = server.get_pids("worker")
    with VerifiedLoad(server):
        rule = server.failpoints.arm(name, Action.STOP)
        client = server.connect()
        client.connection.send_command("POOL.WORKERS", 2)  # The reply waits for the join.
        new_pid = rule.wait_until_fired()
        wait_for_process_status(new_pid, psutil.STATUS_STOPPED)
        generation = server.resize_pool("64MiB")["generation"]

        send_signal(new_pid, signal.SIGCONT)

        def has_joined():
            entries = server.get_processes()
            return (new_pid, generation) in [
                (row["pid"], row["mapped_generation"]) for row in entries
            ]

        wait_until(has_joined, f"pid {new_pid} on generation {generation}")
        assert client.connection.read_response() == b"OK"
        send_signal(old_pid, signal.SIGKILL)  # Its connections move to the new worker.
    assert new_pid in server.get_pids("worker")


def test_request_that_crashes_two_workers_gets_an_error(start_server, modes):
    server = start_server(failpoints=True, **modes)
    client = server.connect()
    server.failpoints.arm("worker.before_request", Action.SEGFAULT)
    assert client.get("main:0") == ZERO_PAGE

    rule = server.failpoints.arm("worker.before_request", Action.SEGFAULT, count=2)
    with pytest.raises(redis.ResponseError):
        client.get("main:0")
    assert rule.fire_count == 2
    assert client.get("main:0") == ZERO_PAGE
