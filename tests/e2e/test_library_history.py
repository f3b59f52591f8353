"""A handle without a mapping of its last start learns what became of that start."""

import contextlib
import ctypes
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.failpoints import Action
from harness.processes import pause_processes
from harness.restarts import restart_in_place
from harness.wait import wait_until
from library.binding import Code, Handle, Operation, make_page
from library.forked_call import call_in_child, start_child

STARTS_PER_RECORD = 84


@pytest.fixture
def server(start_server):
    return start_server(volume="main=1MiB", wal_size="33MiB", workers=1, stall_timeout="1h")


@pytest.mark.parametrize("user", ["child", "idle handle", "long idle handle", "other handle"])
def test_rollback_is_detected(server, tmp_path, user):
    with Handle(server.socket_path) as handle:
        with pause_processes(server.get_pids("checkpointer") + server.get_pids("wal_writer")):
            ignored = shutil.ignore_patterns("*.sock")
            shutil.copytree(server.data_directory, tmp_path / "snapshot", ignore=ignored)
        server.execute_command("VOLUME.CREATE", "lost", "1MiB")
        handle.volume_id = handle.open_volume("lost")
        if user == "other handle":
            progress = handle.query_value("get_progress", ctypes.c_uint64 * 6)
            handle.call_function("check_progress", progress)
        server.stop()
        shutil.copytree(tmp_path / "snapshot", server.data_directory, dirs_exist_ok=True)
        server.remove_host_witness()
        server.start().execute_command("VOLUME.CREATE", "new", "1MiB")
        for _ in range(10):  # The log passes its old end.
            server.execute_command("SET", "new:0", make_page(0, 1))

        if user == "child":
            result = call_in_child(lambda: handle.try_write(0, 2))
        elif user == "idle handle":
            server.restart()
            result = handle.try_write(0, 2)
        elif user == "long idle handle":
            with Handle(server.socket_path) as other:
                for _ in range(STARTS_PER_RECORD + 1):
                    server.execute_command("POOL.RESTART")
                result = handle.try_write(0, 2)
                other.write_pages([0], 1)
        else:
            with Handle(server.socket_path) as other:
                result = other.try_call("check_progress", progress)
                other.write_pages([0], 1)
        assert result == Code.PROTOCOL_ERROR
        assert server.execute_command("GET", "new:0") == make_page(0, 1)


@pytest.mark.parametrize("change", ["none", "removed", "damaged"])
def test_idle_handle_continues_after_several_starts(server, change):
    with Handle(server.socket_path) as handle:
        handle.write_pages([0], 1)
        server.restart(kill=True)
        if change == "removed":
            (server.data_directory / "starts").unlink()
        elif change == "damaged":
            (server.data_directory / "starts").write_bytes(b"damaged")
        restart_in_place(server)
        server.restart()
        assert call_in_child(lambda: handle.read_page(0)) == handle.read_page(0) == make_page(0, 1)


@pytest.mark.parametrize("kill", [False, True])
def test_outdated_starts_file_is_not_taken_for_a_rollback(server, kill):
    path = server.data_directory / "starts"
    outdated_bytes = path.read_bytes()
    server.restart()
    with Handle(server.socket_path) as handle:
        path.write_bytes(outdated_bytes)
        server.restart(kill=kill)
        assert handle.try_write(0, 1) == Code.OK


def test_started_copy_does_not_decide_the_writes_of_a_moved_original(start_server, tmp_path):
    options = {"volume": "main=1MiB", "wal_size": "33MiB", "workers": 1, "stall_timeout": "1h"}
    server = start_server(failpoints=True, **options)
    copy_directory = server.data_directory.with_name("copy")
    with Handle(server.socket_path) as handle:
        with pause_processes(server.get_pids("checkpointer") + server.get_pids("wal_writer")):
            ignored = shutil.ignore_patterns("*.sock")
            shutil.copytree(server.data_directory, copy_directory, ignore=ignored)
        rule = server.failpoints.arm("wal_writer.after_write", Action.STOP, count=10**6)
        _batch = handle.submit_request(Operation.WRITE, [0], 1)
        wait_until(lambda: rule.fire_count != 0, "the log write")
        server.kill()
        rule.action = Action.DISARMED
        server.data_directory.rename(tmp_path / "moved")
        start_server(data_dir=copy_directory, **options).stop()
        (tmp_path / "moved").rename(server.data_directory)
        server.start()
        assert server.execute_command("GET", "main:0") == make_page(0, 1)
        assert handle.poll_completions(-1) == {0: Code.OK}


def test_child_confirms_an_inherited_write_although_no_process_maps_its_start(server):
    def flush_writes(pipe):
        pipe.recv()
        pipe.send(handle.try_call("flush_writes"))

    with contextlib.ExitStack() as stack:
        with Handle(server.socket_path) as handle:
            handle.call_function("set_commit_mode", 1)
            handle.write_pages([0], 1)
            _, pipe = stack.enter_context(start_child(flush_writes))
        server.restart()
        pipe.send("restarted")
        assert pipe.recv() == Code.OK


@pytest.mark.parametrize("successor", ["child", "thread"])
def test_inherited_deferred_write_is_confirmed_after_a_restart(
    file_system, start_server, successor
):
    server = start_server(data_dir=file_system.mount_directory / "data")

    def write_and_flush():
        return handle.try_write(1, 1), handle.try_call("flush_writes")

    with (
        ThreadPoolExecutor(1) as executor,
        executor.submit(Handle, server.socket_path).result() as handle,
    ):
        rule = file_system.add_rule("write", "*/wal", "delay", 60_000, count=None)
        executor.submit(handle.call_function, "set_commit_mode", 1).result()
        executor.submit(handle.write_pages, [0], 1).result()
        if successor == "thread":
            executor.shutdown()
            wait_until(lambda: server.get_status()["attached_count"] == 0, "the thread's exit")
        rule.remove()
        assert server.execute_command("GET", "main:0") == make_page(0, 1)
        server.restart()
        results = call_in_child(write_and_flush) if successor == "child" else write_and_flush()
        assert results == (Code.OK, Code.OK)


def test_pin_survives_more_starts_than_a_takeover_tracks(start_server):
    server = start_server(
        volume="main=1MiB",
        wal_size="33MiB",
        pool_size="64MiB",
        max_pool_size="64MiB",
        spare_size="8MiB",
        workers=1,
    )
    with contextlib.ExitStack() as stack:
        handle = stack.enter_context(Handle(server.socket_path))
        handle.write_pages([0], 1)
        address = handle.pin_page(0)
        for _ in range(129):
            server.execute_command("POOL.RESTART")
            stack.enter_context(Handle(server.socket_path))
        server.stop()
        assert ctypes.string_at(address, len(make_page(0, 1))) == make_page(0, 1)
