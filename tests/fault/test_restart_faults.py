"""`pagepool restart` under load, during resizes, and with stalled processes."""

import contextlib
import json
import resource
import signal
from functools import partial

import psutil
import pytest
import redis

from fault.process_faults import POOL_ROLES, restart_after_crash, signal_role, wait_for_exit
from fault.raw_connection import RawConnection
from harness.failpoints import Action, discover_failpoint_names
from harness.load import VerifiedLoad
from harness.pages import MIB, make_page
from harness.processes import get_pool_memory_bytes, list_chunks, list_segments
from harness.resizer import Resizer
from harness.restarts import check_for_leaks, restart_in_place
from harness.server import send_signal
from harness.server_log import wait_for_log
from harness.wait import wait_until

RESIZE_FAILPOINTS = [
    "after_accept",
    "prepare",
    "start_barrier",
    "switch_barrier",
    "before_manifest",
    "after_manifest",
    "after_publish",
    "release",
    "before_record",
    "after_reply",
]


def wait_for_exact_pool_memory(server, pool_bytes):
    wait_until(lambda: get_pool_memory_bytes(server.process.pid) == pool_bytes, "the pool's memory")


def test_restarts_under_load_and_resizes_fail_no_request(start_server, modes):
    server = start_server(**modes)
    with VerifiedLoad(server, interval_s=0) as load, Resizer(load, interval_s=0) as resizer:
        for _ in range(12):
            restart_in_place(server)
            load.wait_for_progress()
        resizer.wait_for_steps(2)
    wait_for_exact_pool_memory(server, server.get_status()["pool_bytes"])


@pytest.mark.parametrize(
    ("name", "target_mib"),
    [(name, (64, 192)[index % 2]) for index, name in enumerate(RESIZE_FAILPOINTS)]
    + [("during_drain", 64), ("after_drain", 64), ("after_punch", 64)]
    + [("during_populate", 256), ("after_raise_usable_size", 256)],
)
def test_resize_commits_once_across_a_restart(start_server, sampled_modes, name, target_mib):
    server = start_server(failpoints=True, **sampled_modes)
    with VerifiedLoad(server), RawConnection(server) as connection:
        rule = server.failpoints.arm(f"coordinator.{name}", Action.SLEEP, sleep_duration_ms=400)
        connection.send_commands(("POOL.RESIZE", target_mib * MIB, "IFGENERATION", 1))
        rule.wait_until_fired()
        restart_in_place(server)
        outcome = json.loads(connection.read_reply())
    for document in (outcome, server.get_status()):
        assert (document["generation"], document["pool_bytes"]) == (2, target_mib * MIB)
    assert [entry["outcome"] for entry in server.get_history()] == ["committed"]
    wait_for_exact_pool_memory(server, target_mib * MIB)


def test_resize_without_a_waiting_client_continues(start_server):
    server = start_server(failpoints=True)
    rule = server.failpoints.arm("coordinator.prepare", Action.SLEEP, sleep_duration_ms=800)
    server.resize_pool("256MiB", "ID", "grow", "NOWAIT")
    rule.wait_until_fired()
    restart_in_place(server)
    [entry] = wait_until(server.get_history)
    assert (entry["request_id"], entry["outcome"], entry["generation"]) == ("grow", "committed", 2)
    assert rule.hit_count == 2


def test_rollback_ends_before_the_restart(start_server, sampled_modes):
    server = start_server(failpoints=True, **sampled_modes)
    server.failpoints.arm("coordinator.switch_barrier", Action.SLEEP, sleep_duration_ms=400)
    rule = server.failpoints.arm("coordinator.rollback", Action.SLEEP, sleep_duration_ms=400)
    with VerifiedLoad(server), RawConnection(server) as connection:
        connection.send_commands(("POOL.RESIZE", "64MiB", "TIMEOUT", 400))
        rule.wait_until_fired()
        restart_in_place(server)
        assert connection.read_reply().startswith("ROLLEDBACK reason_code=timeout")
    assert server.get_status()["generation"] == 1


def test_completed_requests_without_a_reply_are_not_repeated(start_server):
    server = start_server(failpoints=True, stall_timeout="1h", workers=3)
    writer, creator, requester = connections = [RawConnection(server) for _ in range(3)]
    assert [connection.execute_command("PING") for connection in connections] == ["PONG"] * 3
    write_rule = server.failpoints.arm("worker.after_write_submit", Action.STOP, skip_count=2)
    control_rule = server.failpoints.arm("worker.after_control_submit", Action.STOP)
    with contextlib.ExitStack() as stack:
        stack.callback(signal_role, server, "wal_writer", signal.SIGCONT)
        signal_role(server, "wal_writer", signal.SIGSTOP)
        writer.send_commands(
            *[
                ("PAGE.SET", f"main:{page}", make_page(page), "IFVERSION", 0)
                for page in (0, 0, 1, 2)
            ]
        )
        write_rule.wait_until_fired()
    creator.send_commands(("VOLUME.CREATE", "other", "1MiB"))
    control_rule.wait_until_fired()

    requester.execute_command("POOL.RESTART")

    first, conflict, second, third = (writer.read_reply() for _ in range(4))
    assert conflict.startswith("CONFLICT")
    versions = [writer.execute_command("PAGE.GET", f"main:{page}")[1] for page in range(3)]
    assert [first, second, third] == versions
    assert creator.read_reply() == "OK"


def test_requested_checkpoint_completes_after_the_restart(start_server):
    server = start_server(stall_timeout="1h")
    with RawConnection(server) as connection:
        signal_role(server, "checkpointer", signal.SIGSTOP)
        connection.send_commands(("SET", "main:0", make_page(0)), ("POOL.CHECKPOINT",))
        assert connection.read_reply() == "OK"
        restart_in_place(server)
        connection.socket.settimeout(10)
        assert connection.read_reply() == "OK"
    assert server.get_status()["dirty_bytes"] == 0


def test_stopped_children_do_not_delay_a_restart(start_server, modes):
    server = start_server(failpoints=True, metrics_listen="127.0.0.1:0", **modes)
    with VerifiedLoad(server) as load, RawConnection(server) as connection:
        for role in (*POOL_ROLES, "logger", "file_monitor", "metrics"):
            pids = server.get_pids(role)
            rule = server.failpoints.arm(
                "restart.before_drain", Action.SLEEP, sleep_duration_ms=100
            )
            connection.send_commands(("POOL.RESTART",))
            rule.wait_until_fired()
            for pid in pids:
                send_signal(pid, signal.SIGSTOP)
            assert json.loads(connection.read_reply())["outcome"] == "restarted"
            wait_for_exit(*pids)
            load.wait_for_progress()


@pytest.mark.parametrize("role", ["worker", "checkpointer"])
def test_process_in_uninterruptible_sleep_causes_no_outage(file_system, start_server, role):
    (file_system.backing_directory / "blocker").write_text("x")
    delay = file_system.add_rule("read", "/blocker", "delay", 120_000)
    server = start_server(failpoints=True)
    file_path = file_system.mount_directory / "blocker"
    with VerifiedLoad(server) as load:
        rule = server.failpoints.arm(
            "participant.after_join", Action.READ_FILE, role=role, file_path=file_path
        )
        send_signal(server.get_pids(role)[0], signal.SIGKILL)
        pid = rule.wait_until_fired()
        wait_for_log(server, f"killed {role} {pid}")
        if role == "worker":
            restart_in_place(server)
        else:
            with pytest.raises(redis.ResponseError, match="REFUSED reason_code=process_blocked"):
                restart_in_place(server)
        load.wait_for_progress()
        delay.remove()
        wait_for_exit(pid)
        restart_in_place(server)


def test_stalled_log_refuses_the_restart_and_loses_no_write(file_system, create_fuse_server):
    server = create_fuse_server().start()
    with check_for_leaks(server), RawConnection(server) as connection:
        delay = file_system.add_rule("write", "*/wal", "delay", 120_000, count=None)
        connection.send_commands(("PAGE.SET", "main:0", make_page(0), "IFVERSION", 0))
        delay.wait_until_fired()
        with pytest.raises(redis.ResponseError, match="REFUSED reason_code=writes_pending"):
            restart_in_place(server)
        assert server.execute_command("PING")
        delay.remove()
        version = connection.read_reply()
        restart_in_place(server)
        assert connection.execute_command("PAGE.GET", "main:0") == [make_page(0), version]


@pytest.mark.parametrize(
    "name", [name for name in discover_failpoint_names() if name.startswith("restart.")]
)
def test_crash_or_stop_during_a_restart(start_server, sampled_modes, name):
    def has_only_used_segments(old_pid):
        """The one chunk stays if a child that was still exiting has kept it for the next start."""
        used_chunks = [] if list_chunks(server.process.pid) else list_chunks(old_pid)[:1]
        return len(list_segments(old_pid)) == len(used_chunks)

    server = start_server(failpoints=True, **sampled_modes)
    with VerifiedLoad(server) as load, Resizer(load):
        for action in (Action.KILL_INSTANCE, Action.SLEEP):
            supervisor_pid = server.process.pid
            with load.expect_outage(), RawConnection(server) as connection:
                rule = server.failpoints.arm(name, action, sleep_duration_ms=300)
                connection.send_commands(("POOL.RESTART",))
                if action == Action.KILL_INSTANCE:
                    restart_after_crash(server, rule)
                else:
                    rule.wait_until_fired()
                    server.restart()
            load.wait_for_progress()
            wait_until(partial(has_only_used_segments, supervisor_pid), "the old segments")


def test_restart_that_cannot_allocate_loses_no_page(start_server):
    server = start_server(failpoints=True)
    with VerifiedLoad(server) as load:
        with load.expect_outage(), RawConnection(server) as connection:
            rule = server.failpoints.arm("restart.after_exec", Action.STOP)
            connection.send_commands(("POOL.RESTART",))
            supervisor = psutil.Process(rule.wait_until_fired())
            wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
            limit_bytes = supervisor.memory_info().vms + 32 * MIB
            supervisor.rlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
            supervisor.resume()
            assert server.process.wait(30) == 1
            server.start()
        load.wait_for_progress()
