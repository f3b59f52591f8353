"""The calls of libpagepool against a running server."""

import ctypes
import gc
import os
import re
import select
import signal
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from ctypes import byref, c_int, c_uint32, c_uint64, c_void_p
from pathlib import Path

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.pages import MIB, PAGE_SIZE_BYTES, ZERO_PAGE
from harness.wait import wait_until
from library.binding import (
    HEADER_TEXT,
    Batch,
    Code,
    Handle,
    Info,
    Operation,
    get_last_error,
    load_library,
    make_page,
)
from library.scenario import MAIN_PAGE_COUNT, SERVER_OPTIONS, pause_wal_writer, resize_repeatedly


@pytest.fixture
def server(start_server):
    return start_server(**SERVER_OPTIONS, stall_timeout="60s")


@pytest.fixture
def handle(server):
    with Handle(server.socket_path) as handle:
        yield handle


@pytest.fixture(params=["io_uring", "aio"])
def uncached_handle(request, start_server):
    """Every page has sequence 1, and at most half of them are in the pool."""
    server = start_server(**SERVER_OPTIONS, io_backend=request.param)
    with Handle(server.socket_path) as handle:
        server.resize_pool("64MiB")
        handle.write_pages(range(MAIN_PAGE_COUNT), sequence=1)
        yield handle


def test_exports_are_exactly_the_declared_functions():
    command = ["nm", "--dynamic", "--defined-only", "-j", BUILD_DIRECTORY / "libpagepool.so"]
    exported_names = set(subprocess.check_output(command, text=True).split())
    declared_names = set(re.findall(r"(pagepool_\w+)\(", HEADER_TEXT))
    names_for_other_releases = {"pagepool_get_implementation", "pagepool_descriptor_records"}
    assert exported_names == declared_names | names_for_other_releases


def test_each_error_code_has_its_own_description():
    describe_code = load_library().pagepool_strerror
    assert len({describe_code(code) for code in [*Code, 1]}) == len(Code) + 1
    assert describe_code(-(2**31)) == describe_code(min(Code) - 1) == b"unknown error code"


def test_library_and_resp_see_each_others_writes(server, handle):
    assert handle.read_page(5) == ZERO_PAGE
    handle.call_function("write_page", handle.volume_id, 5, make_page(5, 1))
    assert server.execute_command("GET", "main:5") == make_page(5, 1)
    server.execute_command("SET", "main:5", make_page(5, 2))
    assert handle.read_page(5) == make_page(5, 2)
    generation = server.resize_pool("64MiB")["generation"]
    info = handle.query_value("get_info", Info)
    assert (info.page_size_bytes, info.pool_bytes) == (PAGE_SIZE_BYTES, 64 * MIB)
    assert info.generation == generation


def test_invalid_arguments_give_errors_and_change_nothing(handle, capfd):
    volume_id, buffer, output = handle.volume_id, make_page(0, 1), byref(c_uint64())
    last_page_missing = Batch(volume_id, [0, MAIN_PAGE_COUNT], sequence=1)
    pages = last_page_missing.pages
    cases = [
        (Code.NOT_FOUND, "volume_id=0", "read_page", 0, 0, buffer),
        (Code.NOT_FOUND, "does not exist", "write_page", 2**32 - 1, 0, buffer),
        (Code.OUT_OF_RANGE, "page_number=4294967296", "write_page", volume_id, 2**32, buffer),
        (Code.OUT_OF_RANGE, "past the end", "pin_page", volume_id, 2**32, output),
        (Code.OUT_OF_RANGE, "page_number=16384", "write_pages", pages, 2),
        (Code.OUT_OF_RANGE, "past the end", "scan_pages", volume_id, 2, -1, buffer),
        (Code.OUT_OF_RANGE, "past the end", "prefetch_pages", volume_id, 1, MAIN_PAGE_COUNT),
        (Code.INVALID_ARGUMENT, "NULL", "read_page", volume_id, 0, None),
        (Code.INVALID_ARGUMENT, "NULL", "write_page", volume_id, 0, None),
        (Code.INVALID_ARGUMENT, "NULL", "pin_page", volume_id, 0, None),
        (Code.INVALID_ARGUMENT, "NULL", "open_volume", None, output),
        (Code.INVALID_ARGUMENT, "NULL", "write_pages", None, 1),
        (Code.INVALID_ARGUMENT, "NULL", "poll_completions", None, 1, 0),
        (Code.INVALID_ARGUMENT, "not pinned", "unpin_page", buffer),
        (Code.INVALID_ARGUMENT, "page_count=0", "write_pages", pages, 0),
        (Code.INVALID_ARGUMENT, "page_count=1025", "read_pages", pages, 1025),
        (Code.INVALID_ARGUMENT, "operation=9", "submit_request", 9, pages, 1, 0),
        (Code.INVALID_ARGUMENT, "127 bytes", "create_volume", b"x" * 128, 1, output),
        (Code.INVALID_ARGUMENT, "not a path", "create_volume", b"../x", 1, output),
        (Code.ALREADY_EXISTS, "main", "create_volume", b"main", 1, output),
        (Code.NOT_FOUND, r"'a\x0ab'", "open_volume", b"a\nb", output),
    ]
    for expected_code, expected_text, *call in cases:
        assert handle.try_call(*call) == expected_code, call[0]
        assert expected_text in get_last_error()
    assert load_library().pagepool_read_page(None, 0, 0, buffer) == Code.INVALID_ARGUMENT
    assert handle.read_page(0) == ZERO_PAGE
    assert capfd.readouterr() == ("", "")


@pytest.mark.parametrize(
    ("reply", "expected_code", "expected_text"),
    [
        (b"", Code.UNAVAILABLE, "closed the connection"),
        (b"-ERR unknown command\r\n", Code.PROTOCOL_ERROR, "not from a pagepool server"),
        (struct.pack("B267s", 14, b"version 2"), Code.UNSUPPORTED_VERSION, "version 2"),
    ],
    ids=["closed", "foreign", "other_version"],
)
def test_attach_reports_an_unusable_server(tmp_path, reply, expected_code, expected_text):
    path, pointer = bytes(tmp_path / "mock.sock"), c_void_p()
    assert load_library().pagepool_attach(path, byref(pointer)) == Code.UNAVAILABLE
    with socket.socket(socket.AF_UNIX) as listener, ThreadPoolExecutor() as executor:

        def answer_request():
            with listener.accept()[0] as connection:
                connection.recv(16)
                connection.sendall(reply)

        listener.bind(path)
        listener.listen()
        executor.submit(answer_request)
        assert load_library().pagepool_attach(path, byref(pointer)) == expected_code
    assert expected_text in get_last_error()
    assert pointer.value is None


def test_conditional_batch_writes_all_pages_or_none(handle):
    written = handle.write_pages([1, 2], sequence=1)
    assert handle.read_pages([1, 2, 3]).get_versions() == [*written.get_versions(), 0]
    update = Batch(handle.volume_id, [1, 2, 3], sequence=2)
    update.pages[0].version = written.pages[0].version
    for wrong_version in [0, written.pages[0].version, 2**64 - 1]:
        update.pages[1].version = wrong_version
        assert handle.try_call("write_pages_if_unchanged", *update.arguments) == Code.CONFLICT
        assert f"page_number=2: the page has version {written.pages[1].version}" in get_last_error()
    assert handle.read_pages([1, 2]).has_sequence(1)

    update.pages[1].version = written.pages[1].version
    handle.call_function("write_pages_if_unchanged", *update.arguments)
    result = handle.read_pages([1, 2, 3])
    assert result.has_sequence(2)
    assert result.get_versions() == update.get_versions()


def test_pinned_pages_survive_rewrites_and_eviction(uncached_handle):
    handle = uncached_handle
    pins = {number: handle.pin_page(number) for number in range(0, MAIN_PAGE_COUNT, 64)}
    result = handle.try_call("pin_page", handle.volume_id, 1, byref(c_void_p()))
    assert result == Code.RESOURCE_EXHAUSTED
    handle.write_pages(range(MAIN_PAGE_COUNT), sequence=2)
    for number, pin in pins.items():
        assert ctypes.string_at(pin, PAGE_SIZE_BYTES) == make_page(number, 1)
        handle.call_function("unpin_page", pin)
    assert handle.try_call("unpin_page", pins[0]) == Code.INVALID_ARGUMENT


def test_batches_and_scans_return_uncached_pages(uncached_handle):
    handle = uncached_handle
    for first_number in range(16):
        handle.call_function("prefetch_pages", handle.volume_id, first_number * 1000, 100)
        assert handle.read_pages(range(first_number, MAIN_PAGE_COUNT, 16)).has_sequence(1)
    numbers = range(3, MAIN_PAGE_COUNT)
    buffer_type = ctypes.c_char * (len(numbers) * PAGE_SIZE_BYTES)
    contents = handle.query_value("scan_pages", buffer_type, handle.volume_id, 3, len(numbers)).raw
    assert contents == b"".join(make_page(number, 1) for number in numbers)


def test_prefetch_starts_disk_reads(uncached_handle):
    def get_read_bytes():
        return int(re.search(r"^read_bytes: (\d+)", Path("/proc/self/io").read_text(), re.M)[1])

    initial_bytes = get_read_bytes()
    uncached_handle.call_function("prefetch_pages", uncached_handle.volume_id, 0, MAIN_PAGE_COUNT)
    wait_until(lambda: get_read_bytes() - initial_bytes >= 16 * PAGE_SIZE_BYTES)


def test_poll_descriptor_drives_mixed_asynchronous_requests(uncached_handle):
    handle = uncached_handle
    descriptor = handle.query_value("get_poll_descriptor", c_int).value
    reads, writes = [], []
    for index in range(1, 2049):
        operation = Operation.READ if index % 2 else Operation.SCAN
        reads.append(handle.submit_request(operation, [index, index * 7], tag=index))
        writes.append(handle.submit_request(Operation.WRITE, [0], index, tag=10_000 + index))
    assert handle.try_call("submit_request", Operation.READ, *reads[0].arguments, 0) == Code.BUSY
    results = {}
    while len(results) < 4096:
        assert select.select([descriptor], [], [], 60)[0]
        results |= handle.poll_completions(timeout_us=0)
    assert set(results.values()) == {Code.OK}
    assert all(batch.has_sequence(1) for batch in reads)
    assert handle.read_page(0) == make_page(0, 2048)
    assert handle.poll_completions(timeout_us=-1) == {}
    wait_until(
        lambda: not (handle.poll_completions(0) or select.select([descriptor], [], [], 0)[0])
    )


def test_fences_wait_for_the_writes_of_other_handles(server, handle):
    with ThreadPoolExecutor() as executor, Handle(server.socket_path) as second_handle:
        with pause_wal_writer(server):
            with Handle(server.socket_path) as writer:
                batch = writer.submit_request(Operation.WRITE, [1, 2], sequence=1)
                assert writer.poll_completions(timeout_us=1000) == {}
                handle.call_function("wait_for_orphaned_writes")  # The writer is alive.
                fences = [executor.submit(handle.call_function, "wait_for_writes")]
            assert not wait(fences, timeout=0.3).done
            fences.append(executor.submit(second_handle.call_function, "wait_for_orphaned_writes"))
            assert not wait(fences, timeout=0.3).done
        assert [fence.result() for fence in fences] == [Code.OK, Code.OK]
    assert handle.read_page(2) == batch.buffers[1].raw


def test_volume_keeps_its_id_through_resize_and_rename(handle):
    volume_id = handle.query_value("create_volume", c_uint32, b"orders", 10).value
    handle.volume_id = volume_id
    handle.write_pages(range(10), sequence=1)
    handle.call_function("resize_volume", volume_id, 5)
    handle.call_function("resize_volume", volume_id, 20)
    handle.call_function("rename_volume", volume_id, "größe 1".encode())
    assert handle.query_value("open_volume", c_uint32, "größe 1".encode()).value == volume_id
    assert handle.try_call("open_volume", b"orders", byref(c_uint32())) == Code.NOT_FOUND
    assert handle.query_value("get_volume_size", c_uint64, volume_id).value == 20
    assert (handle.read_page(4), handle.read_page(5)) == (make_page(4, 1), ZERO_PAGE)
    handle.call_function("delete_volume", volume_id)
    assert handle.query_value("create_volume", c_uint32, b"orders", 10).value != volume_id
    assert handle.try_call("write_page", volume_id, 0, make_page(0, 1)) == Code.NOT_FOUND


def test_handle_moves_between_threads_unless_it_has_pins(handle):
    def count_descriptors():
        gc.collect()  # Closes the connections of earlier RESP clients.
        return len(os.listdir("/proc/self/fd"))

    initial_count = count_descriptors()
    with ThreadPoolExecutor(max_workers=1) as executor:
        for sequence in range(1, 50):
            executor.submit(handle.write_pages, [0], sequence).result()
            assert handle.read_page(0) == make_page(0, sequence)
        assert count_descriptors() == initial_count + 1  # The socket of the second slot.
        pin = handle.pin_page(0)
        assert executor.submit(handle.try_call, "unpin_page", pin).result() == Code.BUSY
        assert "another thread" in executor.submit(get_last_error).result()
        assert "another thread" not in get_last_error()
    wait_until(lambda: count_descriptors() == initial_count)


def test_detach_in_another_thread_releases_the_pins(server):
    with ThreadPoolExecutor(max_workers=1) as executor:
        with Handle(server.socket_path) as handle:
            handle.write_pages(range(MAIN_PAGE_COUNT), sequence=1)
            list(executor.map(handle.pin_page, range(0, MAIN_PAGE_COUNT, 64)))
        resize_repeatedly(server, 1)


def test_signals_do_not_interrupt_calls(uncached_handle):
    signal_numbers = []
    old_handler = signal.signal(signal.SIGUSR1, lambda number, _: signal_numbers.append(number))
    script = f"while kill -USR1 {os.getpid()}; do sleep 0.001; done"
    with subprocess.Popen(["sh", "-c", script]) as sender:
        try:
            for number in range(0, MAIN_PAGE_COUNT, 16):
                assert uncached_handle.read_page(number) == make_page(number, 1)
                uncached_handle.write_pages([number], sequence=2)
        finally:
            sender.kill()
    signal.signal(signal.SIGUSR1, old_handler)
    assert signal_numbers


def test_process_without_transparent_huge_pages_is_named_in_the_log(server, handle):
    pr_set_thp_disable = 41
    prctl = ctypes.CDLL(None).prctl
    prctl.argtypes = [c_int] + [c_uint64] * 4
    assert "PR_SET_THP_DISABLE" not in server.read_log()
    assert prctl(pr_set_thp_disable, 1, 0, 0, 0) == 0
    try:
        with Handle(server.socket_path):
            wait_until(lambda: f"{os.getpid()} has PR_SET_THP_DISABLE" in server.read_log())
    finally:
        prctl(pr_set_thp_disable, 0, 0, 0, 0)
