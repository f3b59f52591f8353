"""Attached processes continue when the server changes to a release with another layout."""

import ctypes
import os
import select
import shutil
import subprocess
import tempfile
from functools import partial
from pathlib import Path

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.pages import PAGE_SIZE_BYTES
from harness.processes import list_chunks, start_process
from harness.restarts import install_binary, restart_in_place
from library.binding import Code, Handle, Operation, get_last_error, make_page
from library.sqlite_client import start_child

OTHER_DIRECTORY = BUILD_DIRECTORY / "other-layout"
LIBRARY_NAME = "libpagepool.so.0"


@pytest.fixture
def server(create_server):
    server = create_server()
    install_binary(server, BUILD_DIRECTORY / "pagepool")
    return server.start()


def copy_release(source_directory, directory):
    directory.mkdir(exist_ok=True)
    for name in ("pagepool", LIBRARY_NAME):
        shutil.copy(source_directory / name, directory)
        (directory / name).chmod(0o755)
    return directory / "pagepool"


@pytest.mark.parametrize("is_killed", [False, True])
def test_handle_keeps_its_state_through_an_upgrade_and_a_downgrade(server, is_killed):
    with Handle(server.socket_path) as handle:
        descriptor = handle.query_value("get_poll_descriptor", ctypes.c_int).value
        handle.write_pages(range(1024), 1)
        pins = {}
        for sequence, directory in enumerate([OTHER_DIRECTORY, BUILD_DIRECTORY] * 2, start=1):
            pins[sequence] = handle.pin_page(0)
            write = handle.submit_request(Operation.WRITE, [0], sequence + 1, tag=1)
            read = handle.submit_request(Operation.READ, [1], tag=2)
            server.execute_command("SET", "main:2", make_page(2, 1))  # It follows the write.
            install_binary(server, directory / "pagepool")
            server.restart(kill=True) if is_killed else restart_in_place(server)

            assert handle.read_pages(range(1, 1024)).has_sequence(1)
            assert server.get_status()["miss_count"] == 0
            assert select.select([descriptor], [], [], 10)[0] == [descriptor]
            assert handle.poll_completions(0) == {1: Code.OK, 2: Code.OK}
            assert read.has_sequence(1)
            assert write.get_versions() == handle.read_pages([0]).get_versions()
            assert handle.query_value("get_poll_descriptor", ctypes.c_int).value == descriptor
            assert handle.try_call("delete_volume_by_name", b"x%d" % sequence) == Code.NOT_FOUND
            assert f"x{sequence}" in get_last_error()
        for sequence, address in pins.items():
            assert ctypes.string_at(address, PAGE_SIZE_BYTES) == make_page(0, sequence)
            handle.call_function("unpin_page", address)


def test_unfinished_read_and_restart_timeout_move_to_the_other_release(server):
    server.execute_command("SET", "main:5", make_page(5, 1))
    server.restart()
    with Handle(server.socket_path) as handle:
        handle.call_function("set_restart_timeout", 123)
        read = handle.submit_request(Operation.READ, [5], tag=1)
        server.binary = OTHER_DIRECTORY / "pagepool"
        server.restart()
        assert handle.poll_completions(-1) == {1: Code.OK}
        assert read.has_sequence(1)
        server.stop()
        assert handle.try_call("read_pages", *read.arguments) == Code.UNAVAILABLE
        assert "restart_timeout=123 ms" in get_last_error()


def test_program_of_the_first_release_outlives_many_releases_and_their_files(server, tmp_path):
    with start_process(BUILD_DIRECTORY / "release_0_1_0_driver", server.socket_path) as driver:
        assert driver.stdout.readline() == "ready\n"
        for source_directory in [OTHER_DIRECTORY, BUILD_DIRECTORY] * 6:
            install_binary(server, copy_release(source_directory, tmp_path / "release"))
            restart_in_place(server)
            shutil.rmtree(tmp_path / "release")  # As the next package upgrade does.
            print(file=driver.stdin, flush=True)
            assert driver.stdout.readline() == "ready\n"
        driver.stdin.close()
        assert driver.wait(10) == 0


def test_unflushed_writes_and_forked_children_continue_in_the_other_release(server):
    with Handle(server.socket_path) as handle, Handle(server.socket_path) as deferred_handle:
        deferred_handle.call_function("set_commit_mode", 1)
        deferred_handle.write_pages([1], 1)
        install_binary(server, OTHER_DIRECTORY / "pagepool")
        restart_in_place(server)
        for sequence in (2, 3):  # The first child inherits the old implementation.
            child = start_child(partial(handle.write_pages, [2], sequence))
            child.join()
            assert child.exitcode == 0
            assert handle.read_page(2) == make_page(2, sequence)
        assert deferred_handle.read_page(1) == make_page(1, 1)
        assert deferred_handle.try_call("flush_writes") == Code.OK


@pytest.mark.parametrize("is_killed", [False, True])
def test_process_keeps_the_chunks_attached_that_the_next_start_has(server, is_killed):
    def list_mapped_chunk_ids():
        chunk_ids = {chunk["shmid"] for pid in pids for chunk in list_chunks(pid)}
        rows = [line.split() for line in Path("/proc/self/maps").read_text().splitlines()]
        return {int(row[4]) for row in rows if "SYSV" in "".join(row[5:])} & chunk_ids

    pids = [server.process.pid]
    server.resize_pool("1088MiB")
    with Handle(server.socket_path) as handle:
        handle.write_pages(range(1024), 1)
        first_id, _ = sorted(list_mapped_chunk_ids())
        for directory in (OTHER_DIRECTORY, OTHER_DIRECTORY, BUILD_DIRECTORY):
            install_binary(server, directory / "pagepool")
            server.restart(kill=True) if is_killed else restart_in_place(server)
            assert handle.read_pages(range(1024)).has_sequence(1)
            # It is the process that attached or detached a segment last.
            last_pids = {chunk["shmid"]: chunk["lpid"] for chunk in list_chunks(pids[0])}
            assert [id_ for id_, pid in last_pids.items() if pid != os.getpid()] == [first_id]
        server.restart()
        pids.append(server.process.pid)
        assert handle.read_pages(range(1024)).has_sequence(1)
        assert list_mapped_chunk_ids() == {chunk["shmid"] for chunk in list_chunks(pids[-1])}


def test_restart_into_another_layout_needs_its_library(server, tmp_path):
    install_binary(server, shutil.copy(OTHER_DIRECTORY / "pagepool", tmp_path))
    with Handle(server.socket_path):
        assert "no libpagepool" in server.run_cli("restart", expected_exit_code=3).stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="it starts the server as another user")
@pytest.mark.parametrize("library_owner", ["root", "nobody"])
def test_server_of_another_user_can_send_only_a_library_of_root(create_server, library_owner):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        directory = Path(name)
        shutil.chown(directory, "nobody")
        copy_release(OTHER_DIRECTORY, directory)
        shutil.chown(directory / LIBRARY_NAME, library_owner)
        server = create_server(data_dir=directory / "data")
        server.binary = directory / "pagepool"
        server.start(user="nobody")
        command = [BUILD_DIRECTORY / "release_0_1_0_driver", server.socket_path]
        result = subprocess.run(command, input="", capture_output=True, text=True)
        server.stop()
    assert (result.returncode == 0) == (library_owner == "root"), result.stderr
    assert ("only root can write" in result.stderr) == (library_owner == "nobody")
