"""A restart is refused exactly if the next start could not serve, and then changes nothing."""

import errno
import json
import signal
import time

import psutil
import pytest
import redis

from e2e.test_local_access import (  # noqa: F401
    PASSWD_TEXT,
    PRIMARY_MEMBER,
    ping_as,
    start_group_server,
)
from e2e.test_restart import assert_restart_is_refused, config_path  # noqa: F401
from fault.process_faults import stop_by_freezer, wait_for_exit, wait_for_spares, wait_for_stop
from fault.raw_connection import RawConnection
from harness.binaries import BUILD_DIRECTORY, run_cli
from harness.cgroups import create_cgroup
from harness.failpoints import Action
from harness.pages import MIB, make_page, read_write_ids, write_pages
from harness.processes import pause_processes, start_process
from harness.restarts import install_binary, restart_in_place
from harness.wait import wait_until

# ruff: noqa: F811


def assert_restart_is_blocked(server):
    with pytest.raises(redis.ResponseError, match="REFUSED reason_code=process_blocked"):
        server.connect(socket_timeout=15).execute_command("POOL.RESTART")
    assert read_write_ids(server.connect(), [0]) == [1]


@pytest.mark.parametrize(("operation", "pattern"), [("sync", "*.pages"), ("write", "*/wal")])
def test_stuck_io_refuses_the_restart(file_system, start_server, operation, pattern):
    server = start_server(data_dir=file_system.mount_directory / "data", io_backend="io_uring")
    rule = file_system.add_rule(operation, pattern, "delay", 60_000)
    write_pages(server.connect(), [0])
    with RawConnection(server) as connection:
        if operation == "sync":
            connection.send_commands(("POOL.CHECKPOINT",))
        rule.wait_until_fired()
        assert_restart_is_blocked(server)
    rule.remove()
    write_pages(server.connect(), [0], 2)
    server.execute_command("POOL.CHECKPOINT")
    restart_in_place(server)
    assert read_write_ids(server.connect(), [0]) == [2]


def test_frozen_spare_refuses_the_restart(server):
    write_pages(server.connect(), [0])
    with stop_by_freezer(wait_for_spares(server)[0]):
        assert_restart_is_blocked(server)
    restart_in_place(server)


def test_option_that_joins_a_group_is_checked(start_server, etcd, config_path):
    config_path.touch()
    server = start_server(config=config_path)
    server.options["init"] = False
    server.restart()
    config_path.write_text(f'group = orders\netcd = "{etcd.url}"\n')
    assert_restart_is_refused(server, "has volumes, which the pages of group orders would replace")


def test_peer_ca_file_is_checked(create_member, config_path, tmp_path):
    config_path.touch()
    server = create_member(config=config_path, init=True, min_copies=1)
    server.options["advertise"] = server.address
    server.start()
    config_path.write_text(f"peer_ca_file = {tmp_path / 'absent.pem'}")
    assert_restart_is_refused(server, "absent.pem")


def test_witness_file_that_cannot_be_written_is_checked(start_server, tmp_path):
    (tmp_path / "mount").mkdir()
    server = start_server(witness_file=tmp_path / "mount/witness")
    (tmp_path / "mount").rename(tmp_path / "moved")
    assert_restart_is_refused(server, "cannot write the witness file")
    (tmp_path / "moved").rename(tmp_path / "mount")
    restart_in_place(server)


def test_directory_stays_locked_during_the_restart(start_server):
    server = start_server(failpoints=True)
    rule = server.failpoints.arm("restart.after_exec", Action.SLEEP, sleep_duration_ms=1000)
    with RawConnection(server) as connection:
        connection.send_commands(("POOL.RESTART",))
        with pause_processes([rule.wait_until_fired()]):
            result = run_cli("verify", "--data-dir", server.data_directory, expected_exit_code=3)
        assert "is locked" in result.stderr
        assert json.loads(connection.read_reply())["outcome"] == "restarted"
    server.stop()
    run_cli("verify", "--data-dir", server.data_directory)


def test_finished_group_lookup_does_not_refuse_the_restart(start_group_server, tmp_path):
    (tmp_path / "passwd").write_text(PASSWD_TEXT)
    server = start_group_server()
    assert ping_as(PRIMARY_MEMBER, server.port) == "+PONG\r\n"
    restart_in_place(server)


def test_explicit_default_socket_path_does_not_refuse_the_restart(create_server):
    server = create_server()
    server.options["socket_path"] = server.socket_path
    restart_in_place(server.start())
    run_cli("status", "--server", server.socket_path)


def test_resident_pool_keeps_its_size_without_the_memory_reserve(create_server):
    with create_cgroup("memory") as cgroup:
        server = create_server(command_prefix=cgroup.command_prefix, workers=1)
        try:
            server.start().resize_pool("384MiB")
            cgroup.set_memory_limit(456 * MIB)
            restart_in_place(server)
            status = server.get_status()
        finally:
            server.kill()
    assert (status["generation"], status["pool_bytes"]) == (2, 384 * MIB)


def test_time_without_attempts_does_not_fail_a_transaction(start_server):
    server = start_server(failpoints=True, workers=2, stall_timeout="1h")
    with RawConnection(server) as transaction, RawConnection(server) as writer:
        transaction.execute_pipeline(("MULTI",), ("GET", "main:0"), ("SET", "main:1", make_page(1)))
        assert writer.execute_command("PING") == "PONG"
        rule = server.failpoints.arm("worker.before_write_submit", Action.STOP)
        transaction.send_commands(("EXEC",))
        worker = psutil.Process(rule.wait_until_fired())
        wait_for_stop(worker.pid)
        assert writer.execute_command("SET", "main:0", make_page(0, 1)) == "OK"
        rule = server.failpoints.arm("worker.before_write_submit", Action.STOP)
        worker.resume()
        rule.wait_until_fired()
        assert writer.execute_command("SET", "main:0", make_page(0, 2)) == "OK"
        time.sleep(5.1)
        worker.resume()
        assert transaction.read_reply() == [make_page(0, 2), "OK"]


def test_preflight_check_is_killed_at_its_timeout(create_server, tmp_path):
    server = create_server()
    install_binary(server, BUILD_DIRECTORY / "pagepool")
    server.start()
    script_path = tmp_path / "script"
    script_path.write_text(f"#!/bin/sh\necho $$ > {tmp_path}/pid\nexec sleep 600\n")
    script_path.chmod(0o700)
    install_binary(server, script_path)
    assert_restart_is_refused(server, "has not answered")
    wait_for_exit(int((tmp_path / "pid").read_text()))


def test_added_workers_must_fit_beside_the_descriptors_of_the_clients(start_server, config_path):
    config_path.write_text("workers = 2\n")
    server = start_server(
        config=config_path, workers=None, command_prefix=["prlimit", "--nofile=300"]
    )
    clients = [server.connect(socket_timeout=15) for _ in range(200)]
    assert all(client.ping() for client in clients)
    config_path.write_text("workers = 80\n")
    with pytest.raises(redis.ResponseError, match=r"preflight_failed .*--workers 80"):
        clients[0].execute_command("POOL.RESTART")
    config_path.write_text("workers = 4\n")
    restart_in_place(server)
    assert all(client.ping() for client in clients)


def test_failing_checkpoints_refuse_the_restart(file_system, start_server, tmp_path):
    server = start_server(data_dir=file_system.mount_directory / "data", wal_dir=tmp_path / "log")
    write_pages(server.connect(), [0])
    rule = file_system.add_rule("write", "*", "fail", errno.EIO, count=None)
    with pytest.raises(redis.ResponseError):
        server.execute_command("POOL.CHECKPOINT")
    with pytest.raises(redis.ResponseError, match="REFUSED reason_code=storage_fault"):
        server.execute_command("POOL.RESTART")
    assert read_write_ids(server.connect(), [0]) == [1]
    rule.remove()


@pytest.mark.parametrize("error_count", [1, None])
def test_read_error_does_not_create_a_renamed_volume(file_system, start_server, error_count):
    server = start_server(data_dir=file_system.mount_directory / "data")
    server.execute_command("VOLUME.RENAME", "main", "renamed")
    server.stop()
    rule = file_system.add_rule("read", "*/initial_volumes", "fail", errno.EIO, count=error_count)
    with pytest.raises(redis.ResponseError, match="main"):
        server.start().execute_command("GET", "main:0")
    assert rule.get_fire_count() > 0


def test_waiting_command_is_refused_during_a_restart_without_the_lock_file(start_server):
    server = start_server(failpoints=True)
    lock_path = server.data_directory / "lock"
    lock_path.unlink()
    rule = server.failpoints.arm("restart.after_exec", Action.SLEEP, sleep_duration_ms=1000)
    arguments = "verify", "--data-dir", server.data_directory
    with start_process(server.binary, *arguments) as command, RawConnection(server) as connection:
        wait_until(lock_path.exists, "the command's lock file")
        command.send_signal(signal.SIGSTOP)
        connection.send_commands(("POOL.RESTART",))
        with pause_processes([rule.wait_until_fired()]):
            command.send_signal(signal.SIGCONT)
            assert command.wait() == 3
        assert json.loads(connection.read_reply())["outcome"] == "restarted"
