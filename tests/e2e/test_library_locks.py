"""The locks of pagepool_acquire_locks exclude, end with their process, and fence its writes."""

import contextlib
import ctypes
import gc
import itertools
import os
import random
import shutil
import signal
import struct
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from harness.binaries import BUILD_DIRECTORY, run_cli
from harness.failpoints import Action
from harness.pages import MIB
from harness.restarts import install_binary, restart_in_place
from harness.server import ServerExitedError
from harness.wait import wait_until
from library.binding import Code, Handle, Operation, get_last_error, load_library
from library.forked_call import call_in_child, start_child
from library.lock_owner import LockOwner, Mode
from library.scenario import pause_wal_writer, restore_server

SHARED, EXCLUSIVE = Mode.LOCK_SHARED, Mode.LOCK_EXCLUSIVE
LONG_TIMEOUT_MS = 60_000
GROUP_ID = 60000
CLONE_NEWIPC = 0x08000000
TABLE_MAGIC = b"pagepool lock 1"


@pytest.fixture
def server(create_server):
    server = create_server(stall_timeout="60s")
    install_binary(server, BUILD_DIRECTORY / "pagepool")
    return server.start()


@pytest.fixture
def handle(server):
    with Handle(server.socket_path) as handle:
        yield handle


@pytest.fixture
def owner(handle):
    with LockOwner(handle) as owner:
        yield owner


def try_in_new_process(server, mask, mode=EXCLUSIVE):
    def try_acquire():
        with Handle(server.socket_path) as handle, LockOwner(handle) as owner:
            return owner.try_acquire(handle, mask, mode)

    return call_in_child(try_acquire)


@pytest.mark.parametrize(("held_mode", "requested_mode"), list(itertools.product(Mode, Mode)))
def test_only_shared_locks_are_compatible(server, handle, owner, held_mode, requested_mode):
    has_conflict = EXCLUSIVE in (held_mode, requested_mode)
    expected_code = Code.BUSY if has_conflict else Code.OK
    owner.acquire(handle, 1 << 23, held_mode)
    assert try_in_new_process(server, 1 << 23, requested_mode) == expected_code
    with LockOwner(handle) as other:
        assert other.test_locks(1 << 23, requested_mode) == has_conflict
        assert other.try_acquire(handle, 1 << 23, requested_mode) == expected_code
        other.acquire(handle, (1 << 23) - 1)
        owner.release(handle, 1 << 23)
        other.acquire(handle, 1 << 23)


def test_failed_request_changes_nothing_and_a_lock_changes_its_mode(handle, owner):
    with LockOwner(handle) as other:
        owner.acquire(handle, 0b01, SHARED)
        other.acquire(handle, 0b01, SHARED)
        assert owner.try_acquire(handle, 0b11) == Code.BUSY
        assert [other.test_locks(mask) for mask in (0b01, 0b10)] == [1, 0]
        other.release(handle, 0b01)
        owner.acquire(handle, 0b11)
        assert other.try_acquire(handle, 0b01, SHARED) == Code.BUSY
        owner.acquire(handle, 0b10, SHARED)
        assert [other.test_locks(0b10, mode) for mode in (SHARED, EXCLUSIVE)] == [0, 1]
        owner.close()
        other.acquire(handle, 0b11)


def test_invalid_arguments_are_refused(handle, owner):
    assert owner.try_acquire(handle, 1 << 24) == Code.INVALID_ARGUMENT
    assert "lock_mask=0x1000000" in get_last_error()
    assert owner.try_acquire(handle, 1, mode=2) == Code.INVALID_ARGUMENT
    assert owner.try_map_memory(0)[0] == owner.try_map_memory(2**63)[0] == Code.INVALID_ARGUMENT
    pointer = ctypes.c_void_p()
    assert handle.try_call("open_lock_owner", 12345, ctypes.byref(pointer)) == Code.NOT_FOUND
    assert handle.try_call("open_lock_owner", handle.volume_id, None) == Code.INVALID_ARGUMENT
    assert load_library().pagepool_bind_lock_owner(None, owner.pointer) == Code.INVALID_ARGUMENT
    owner.close()
    assert owner.try_acquire(handle, 1) == owner.test_locks(1) == Code.INVALID_ARGUMENT


def test_wait_ends_at_a_release_a_timeout_or_an_interrupt(server, handle, owner):
    owner.acquire(handle, 1)
    with (
        Handle(server.socket_path) as second,
        LockOwner(second) as waiter,
        ThreadPoolExecutor(1) as executor,
    ):
        start_time = time.monotonic()
        assert waiter.try_acquire(second, 1, timeout_ms=50) == Code.BUSY
        assert time.monotonic() - start_time >= 0.05
        second.call_function("set_call_timeout", 20)
        assert waiter.try_acquire(second, 1, timeout_ms=LONG_TIMEOUT_MS) == Code.TIMEOUT
        second.call_function("set_call_timeout", 0)

        wait = executor.submit(waiter.try_acquire, second, 1, timeout_ms=LONG_TIMEOUT_MS)
        wait_until(lambda: second.call_function("interrupt_call") or wait.done())
        assert wait.result() == Code.INTERRUPTED
        wait = executor.submit(waiter.try_acquire, second, 1, timeout_ms=LONG_TIMEOUT_MS)
        owner.release(handle, 1)
        assert wait.result() == Code.OK


@pytest.mark.parametrize("ending", ["kill", "exec", "thread_exec", "close", "release", "downgrade"])
def test_next_holder_waits_for_the_submitted_write(server, handle, owner, ending):
    def execute_program():
        os.execvp("sleep", ["sleep", "600"])

    def write_under_lock(pipe):
        holder = LockOwner(handle)
        holder.acquire(handle, 1)
        pipe.send(None)
        pipe.recv()
        batch = handle.submit_request(Operation.WRITE, [0], sequence=7)
        endings = {
            "kill": lambda: signal.raise_signal(signal.SIGKILL),
            "exec": execute_program,
            "thread_exec": threading.Thread(target=execute_program).start,
            "close": lambda: (handle.__exit__(), holder.close()),
            "release": lambda: holder.release(handle, 1),
            "downgrade": lambda: holder.acquire(handle, 1, SHARED),
        }
        endings[ending]()
        pipe.recv()
        del batch

    with start_child(write_under_lock) as (_, pipe):
        pipe.recv()
        assert owner.try_acquire(handle, 1, SHARED) == Code.BUSY
        with pause_wal_writer(server):
            pipe.send(None)
            wait_until(lambda: owner.test_locks(1, SHARED) == 0, "the end of the lock")
            handle.call_function("set_call_timeout", 50)
            for _ in range(2):
                assert owner.try_acquire(handle, 1, SHARED) == Code.TIMEOUT
            handle.call_function("set_call_timeout", 0)
        owner.acquire(handle, 1, SHARED)
        assert handle.read_pages([0]).has_sequence(7)


def test_ordinary_release_makes_nobody_wait_for_unrelated_writes(server, handle, owner):
    owner.acquire(handle, 1)
    handle.write_pages([0], sequence=1)
    with Handle(server.socket_path) as writer, pause_wal_writer(server):
        batch = writer.submit_request(Operation.WRITE, [1], sequence=1)
        owner.release(handle, 1)
        assert try_in_new_process(server, 1) == Code.OK
    del batch


def test_lock_outlasts_its_thread_its_handle_and_all_descriptors(server, owner):
    def hold_lock(pipe):
        def acquire_in_thread():
            with Handle(server.socket_path) as handle:
                holder = LockOwner(handle)
                holder.acquire(handle, 1)
                return holder

        with ThreadPoolExecutor() as executor:
            holder = executor.submit(acquire_in_thread).result()
        gc.freeze()  # The finalizer of an inherited socket would close a new descriptor.
        os.closerange(3, pipe.fileno())
        os.closerange(pipe.fileno() + 1, 4096)
        pipe.send(None)
        pipe.recv()
        holder.release(None, 1)
        pipe.send(None)
        pipe.recv()

    with start_child(hold_lock) as (process, pipe):
        pipe.recv()
        os.kill(process.pid, signal.SIGSTOP)
        assert owner.test_locks(1) == 1
        os.kill(process.pid, signal.SIGCONT)
        pipe.send(None)
        pipe.recv()
        assert owner.test_locks(1) == 0


def test_child_neither_has_nor_releases_the_locks_of_its_parent(server, handle, owner):
    def use_inherited_owner():
        codes = [owner.try_acquire(None, 0b10)]
        owner.release(handle, 0b01)
        codes += [owner.try_acquire(handle, mask) for mask in (0b01, 0b10)]
        owner.close()
        return codes

    owner.acquire(handle, 0b01)
    assert call_in_child(use_inherited_owner) == [Code.INVALID_ARGUMENT, Code.BUSY, Code.OK]
    call_in_child(owner.close)
    assert try_in_new_process(server, 0b01) == Code.BUSY


def test_child_does_not_keep_the_lock_of_its_killed_parent(handle, owner):
    def fork_with_lock(pipe):
        LockOwner(handle).acquire(handle, 1)
        if (child_pid := os.fork()) != 0:
            pipe.send(child_pid)
        signal.pause()

    with start_child(fork_with_lock) as (process, pipe):
        child_pid = pipe.recv()
        try:
            assert owner.test_locks(1) == 1
            process.kill()
            owner.acquire(handle, 1, timeout_ms=LONG_TIMEOUT_MS)
        finally:
            os.kill(child_pid, signal.SIGKILL)


def test_locks_and_memory_last_through_every_kind_of_restart(server, handle, owner):
    def restart_with(directory):
        install_binary(server, directory / "pagepool")
        restart_in_place(server)

    def read_memory():
        with Handle(server.socket_path) as new_handle, LockOwner(new_handle) as other:
            return other.try_map_memory(MIB)[1].value

    owner.acquire(handle, 1)
    word = owner.try_map_memory(MIB)[1]
    events = [
        lambda: restart_with(BUILD_DIRECTORY),
        lambda: restart_with(BUILD_DIRECTORY / "other-layout"),
        lambda: server.restart(kill=True),
        lambda: restart_with(BUILD_DIRECTORY),
        server.restart,
    ]
    for sequence, run_event in enumerate(events, start=1):
        word.value = sequence
        run_event()
        assert try_in_new_process(server, 1) == Code.BUSY
        assert call_in_child(read_memory) == sequence
        owner.acquire(handle, 1 << sequence)
        handle.write_pages([0], sequence)
    server.stop()
    owner.release(handle, 1)
    server.start()
    assert try_in_new_process(server, 1) == Code.OK


@pytest.mark.skipif(os.geteuid() != 0, reason="a change of the user needs root")
def test_members_of_the_socket_group_share_locks_and_memory(start_server):
    def hold_lock_as(user_id, pipe):
        os.setgroups([GROUP_ID])
        os.setgid(user_id)
        os.setuid(user_id)
        handle = Handle(socket_path)
        owner = LockOwner(handle)
        word = owner.try_map_memory(MIB)[1]
        word.value += 1
        while True:
            pipe.send((word.value, owner.try_acquire(handle, 1, timeout_ms=pipe.recv())))

    load_library()
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        socket_path = Path(directory, "group.sock")
        start_server(socket_group=GROUP_ID, socket_path=socket_path)
        with start_child(partial(hold_lock_as, 60001)) as (first, first_pipe):
            first_pipe.send(0)
            assert first_pipe.recv() == (1, Code.OK)
            with start_child(partial(hold_lock_as, 60002)) as (_, second_pipe):
                second_pipe.send(0)
                assert second_pipe.recv() == (2, Code.BUSY)
                first.kill()
                second_pipe.send(LONG_TIMEOUT_MS)
                assert second_pipe.recv() == (2, Code.OK)


@pytest.mark.skipif(os.geteuid() != 0, reason="an IPC namespace needs root")
def test_process_that_leaves_the_ipc_namespace_takes_no_holder_for_dead(handle, owner):
    def acquire_in_new_namespace():
        other = LockOwner(handle)
        assert ctypes.CDLL(None).unshare(CLONE_NEWIPC) == 0
        return other.try_acquire(None, 1)

    owner.acquire(handle, 1)
    assert call_in_child(acquire_in_new_namespace) == Code.BUSY


def test_memory_ends_with_its_last_user(handle, owner):
    with LockOwner(handle) as other:
        owner.try_map_memory(MIB)[1].value = 5
        assert owner.try_map_memory(MIB)[0] == Code.ALREADY_EXISTS
        assert other.try_map_memory(3 * MIB)[0] == Code.INVALID_ARGUMENT
        assert other.try_map_memory(MIB)[1].value == 5
        owner.unmap_memory()
    assert owner.try_map_memory(3 * MIB)[1].value == 0


def test_locks_follow_a_rename_and_do_not_pass_to_a_successor(handle, owner):
    owner.acquire(handle, 1)
    handle.call_function("rename_volume", handle.volume_id, b"renamed")
    with LockOwner(handle) as other:
        assert other.test_locks(1) == 1
        handle.call_function("delete_volume", handle.volume_id)
        assert other.test_locks(1) == 1
    handle.volume_id = handle.query_value("create_volume", ctypes.c_uint32, b"renamed", 1).value
    with LockOwner(handle) as successor:
        successor.acquire(handle, 1)


def test_holder_from_before_a_restore_cannot_write(server, handle, owner, tmp_path):
    server.run_cli("backup", tmp_path / "backup")
    owner.acquire(handle, 1)
    restore_server(server, tmp_path / "backup")
    assert try_in_new_process(server, 1) == Code.OK
    assert handle.try_write(0, 1) == Code.PROTOCOL_ERROR
    with Handle(server.socket_path) as new_handle:
        assert new_handle.try_call("bind_lock_owner", owner.pointer) == Code.PROTOCOL_ERROR
        assert owner.try_acquire(new_handle, 2) == Code.PROTOCOL_ERROR


def replace_table_magic(old_magic, new_magic):
    """A start ignores a table with another magic, as it does one of another user or namespace."""
    with open("/proc/self/maps") as mappings:
        ranges = [line.split()[0].split("-") for line in mappings if "/SYSV" in line]
    bounds = [(int(start, 16), int(end, 16)) for start, end in ranges]
    for start in (start for start, end in bounds if end - start == 10 * MIB):
        with open("/proc/self/mem", "r+b", buffering=0) as memory, contextlib.suppress(OSError):
            if os.pread(memory.fileno(), len(old_magic), start) == old_magic:
                os.pwrite(memory.fileno(), new_magic, start)


def test_holder_whose_table_the_next_start_does_not_trust_cannot_write(server, handle, owner):
    owner.acquire(handle, 1)
    replace_table_magic(TABLE_MAGIC, TABLE_MAGIC.upper())
    server.restart()
    assert try_in_new_process(server, 1) == Code.OK
    assert handle.try_write(0, 1) == Code.PROTOCOL_ERROR


def test_table_that_one_start_has_ignored_stays_void(server, handle, owner):
    """Release 0.5.0 is such a start, between a downgrade and the next upgrade."""

    def read_memory():
        with Handle(server.socket_path) as new_handle, LockOwner(new_handle) as other:
            return other.try_map_memory(MIB)[1].value

    owner.acquire(handle, 1)
    owner.try_map_memory(MIB)[1].value = 1
    restart_without_lock_table(server)
    server.restart()
    assert handle.try_write(0, 1) == Code.PROTOCOL_ERROR
    assert call_in_child(read_memory) == 0
    with Handle(server.socket_path) as new_handle, LockOwner(new_handle) as new_owner:
        new_owner.acquire(new_handle, 1)
        server.restart()  # It finds both tables.
        assert try_in_new_process(server, 1) == Code.BUSY
        new_handle.write_pages([0], 2)


def restart_without_lock_table(server):
    replace_table_magic(TABLE_MAGIC, TABLE_MAGIC.upper())
    server.restart()
    assert try_in_new_process(server, 1) == Code.OK
    replace_table_magic(TABLE_MAGIC.upper(), TABLE_MAGIC)


def test_ignored_table_stays_void_without_the_history_of_starts(server, handle, owner):
    owner.acquire(handle, 1)
    restart_without_lock_table(server)
    server.stop()
    (server.data_directory / "starts").unlink()
    assert try_in_new_process(server.start(), 1) == Code.OK


def test_ignored_table_stays_void_after_a_rollback_in_place(server, handle, owner, tmp_path):
    server.stop()
    shutil.copytree(
        server.data_directory, tmp_path / "snapshot", ignore=shutil.ignore_patterns("*.sock")
    )
    server.start().restart()
    server.restart()
    owner.acquire(handle, 1)
    restart_without_lock_table(server)
    server.restart()
    with Handle(server.socket_path) as new_handle, LockOwner(new_handle) as new_owner:
        new_owner.acquire(new_handle, 2)
        server.stop()
        shutil.copytree(tmp_path / "snapshot", server.data_directory, dirs_exist_ok=True)
        server.remove_host_witness()
        server.start().restart()
        assert try_in_new_process(server, 1) == Code.OK
        assert try_in_new_process(server, 2) == Code.BUSY


def test_locks_last_through_a_killed_start_and_a_new_log(start_server):
    server = start_server(failpoints=True)
    with Handle(server.socket_path) as handle, LockOwner(handle) as owner:
        owner.acquire(handle, 1)
        server.stop()
        server.options["pool_size"] = 192 * MIB
        server.failpoints.arm("supervisor.before_size_commit", Action.KILL)
        with pytest.raises(ServerExitedError):
            server.start()
        for log_size_bytes in 64 * MIB, 96 * MIB:
            server.options["wal_size"] = log_size_bytes
            server.start()
            assert try_in_new_process(server, 1) == Code.BUSY
            server.stop()
        server.start()
        handle.write_pages([0], 1)


def test_holder_cannot_write_after_a_failover(start_group):
    group = start_group(copies=2)
    first, second = group.wait_until_in_sync()
    with (
        Handle(first.socket_path) as handle,
        Handle(first.socket_path) as bound_handle,
        LockOwner(handle) as owner,
    ):
        owner.acquire(handle, 1)
        bound_handle.call_function("bind_lock_owner", owner.pointer)
        first.run_cli("restart")
        handle.write_pages([0], 1)
        for member in second, first:
            group.wait_until_in_sync()
            member.run_cli("promote")
        assert handle.try_write(0, 2) == bound_handle.try_write(0, 2) == Code.PROTOCOL_ERROR
        handle.call_function("set_lock_epoch", 0)
        assert owner.try_acquire(handle, 2) == Code.PROTOCOL_ERROR
        owner.close()
        handle.call_function("set_lock_epoch", 0)
        with LockOwner(handle) as new_owner:
            new_owner.acquire(handle, 0b11)
            assert handle.read_pages([0]).has_sequence(1)


def test_salvage_is_refused_while_a_process_has_a_lock(server, handle, owner):
    arguments = "salvage", "--data-dir", server.data_directory
    owner.acquire(handle, 1, SHARED)
    server.stop()
    (server.data_directory / "wal").unlink()
    assert "volume 'main' is locked" in run_cli(*arguments, expected_exit_code=None).stderr
    owner.release(None, 1)
    assert "locked" not in run_cli(*arguments, expected_exit_code=None).stderr
    server.start()
    assert handle.try_write(0, 1) == Code.PROTOCOL_ERROR


def test_counter_loses_no_increment_under_kills_and_crashes(server, handle, owner):
    """A lost increment shows as a value that was acknowledged twice."""

    def read_counter():
        return struct.unpack_from("<I", handle.read_page(0))[0]

    def increment_counter(pipe):
        while True:
            owner.acquire(handle, 1, timeout_ms=LONG_TIMEOUT_MS)
            value = read_counter() + 1
            batch = handle.submit_request(Operation.WRITE, [0], sequence=value)
            owner.release(handle, 1)
            if handle.poll_completions(-1) == {0: Code.OK}:
                os.write(descriptor, struct.pack("<I", value))
            del batch

    descriptor = os.memfd_create("acknowledged")
    generator = random.Random(1)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor)
        processes = [stack.enter_context(start_child(increment_counter))[0] for _ in range(4)]
        for round_index in range(40):
            size_bytes = os.fstat(descriptor).st_size
            wait_until(lambda size=size_bytes: os.fstat(descriptor).st_size > size + 20)
            victim = processes.pop(generator.randrange(len(processes)))
            assert victim.is_alive()
            victim.kill()
            processes.append(stack.enter_context(start_child(increment_counter))[0])
            if round_index % 20 == 10:
                server.restart(kill=True)
        owner.acquire(handle, 1, timeout_ms=LONG_TIMEOUT_MS)
        contents = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
        values = [value for (value,) in struct.iter_unpack("<I", contents)]
        assert len(set(values)) == len(values) > 200
        assert read_counter() >= max(values)
