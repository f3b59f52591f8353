"""An attached process cannot map the memory that a grow adds."""

import ctypes
import errno
import mmap
import os
import re
import resource
from pathlib import Path

import psutil
import pytest

from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import MIB, PAGE_SIZE_BYTES, split_batches
from harness.seccomp import refuse_system_calls
from library import forked_call
from library.binding import Batch, Code, Handle, Operation, get_last_error, make_page
from library.sqlite_client import start_child

PAGE_NUMBERS = range(9000)  # More than the initial pool holds.
SMALL_GROW_SIZE = "192MiB"  # Its frame descriptors are accessible with those of the initial pool.


def exhaust_addresses():
    limit_bytes = psutil.Process().memory_info().vms + 32 * MIB
    resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))


def exhaust_map_count():
    """Splits one mapping until the kernel refuses, and returns it."""
    page_count = int(Path("/proc/sys/vm/max_map_count").read_text())
    memory = mmap.mmap(-1, page_count * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    protect_memory = ctypes.CDLL(None).mprotect
    while protect_memory(ctypes.c_void_p(address), mmap.PAGESIZE, mmap.PROT_READ) == 0:
        address += 2 * mmap.PAGESIZE
    return memory


def change_user():
    if os.geteuid() == 0:
        os.setgid(65534)
        os.setuid(65534)
    else:  # Only root can change its user.
        refuse_system_calls(shmctl=errno.EACCES, shmat=errno.EACCES)


def refuse_mapping_calls():
    refuse_system_calls(**dict.fromkeys(["mremap", "mprotect", "shmat"], errno.ENOMEM))


def access_page(handle, client, number):
    """Returns the results of a read, a pin and a write, which must match their effects."""
    read, pin = Batch(handle.volume_id, [number]), ctypes.c_void_p()
    if (read_result := handle.try_call("read_pages", *read.arguments)) == Code.OK:
        assert read.has_sequence(1)
    else:
        assert re.search("cannot map|Permission denied|Cannot allocate memory", get_last_error())
    pin_result = handle.try_call("pin_page", handle.volume_id, number, ctypes.byref(pin))
    if pin_result == Code.OK:
        assert ctypes.string_at(pin, PAGE_SIZE_BYTES) == make_page(number, 1)
        handle.call_function("unpin_page", pin)
    write_result = handle.try_call("write_page", handle.volume_id, number, make_page(number, 2))
    assert client.get(f"main:{number}") == make_page(number, 2 if write_result == Code.OK else 1)
    return {read_result, pin_result, write_result}


@pytest.mark.parametrize(
    ("restrict_process", "expected_code"),
    [
        (exhaust_addresses, Code.RESOURCE_EXHAUSTED),
        (exhaust_map_count, Code.RESOURCE_EXHAUSTED),
        (change_user, Code.PERMISSION_DENIED),
        (refuse_mapping_calls, Code.RESOURCE_EXHAUSTED),
    ],
)
def test_calls_succeed_or_fail_without_effect(start_server, restrict_process, expected_code):
    server = start_server(pool_size="64MiB", wal_size="256MiB", workers=1)

    def follow_resizes():
        client = server.connect()
        with Handle(server.socket_path) as handle:
            client.execute_command("POOL.RESIZE", "1088MiB")
            for numbers in split_batches(PAGE_NUMBERS):
                client.mset({f"main:{number}": make_page(number, 1) for number in numbers})
            _restriction = restrict_process()  # The handle maps the new memory in its next call.
            results = set().union(
                *(access_page(handle, client, number) for number in PAGE_NUMBERS[::100])
            )
            assert results <= {Code.OK, expected_code}
            assert expected_code in results or restrict_process is not refuse_mapping_calls
            client.execute_command("POOL.RESIZE", "64MiB")
            assert access_page(handle, client, PAGE_NUMBERS[-1]) == {Code.OK}

    child = start_child(follow_resizes)
    child.join()
    assert child.exitcode == 0
    assert server.get_status()["read_error_count"] == 0


def run_after_a_grow(server, pool_size, use_handle):
    """The new memory has the last of PAGE_NUMBERS, and `handle` cannot map it."""

    def run_application():
        client = server.connect()
        with Handle(server.socket_path) as handle:
            client.execute_command("POOL.RESIZE", pool_size)
            for numbers in split_batches(PAGE_NUMBERS):
                client.mset({f"main:{number}": make_page(number, 1) for number in numbers})
            refuse_mapping_calls()
            use_handle(handle, client)

    child = start_child(run_application)
    child.join()
    assert child.exitcode == 0
    assert server.get_status()["read_error_count"] == 0


def test_grow_fails_no_write_of_a_process_that_cannot_map_it(start_server):
    def write_pages(handle, client):
        handle.write_pages(PAGE_NUMBERS[-2048:], 2)
        assert handle.read_page(PAGE_NUMBERS[-1]) == make_page(PAGE_NUMBERS[-1], 2)
        assert client.get(f"main:{PAGE_NUMBERS[-1]}") == make_page(PAGE_NUMBERS[-1], 2)

    server = start_server(pool_size="64MiB", wal_size="256MiB", workers=1)
    run_after_a_grow(server, "1088MiB", write_pages)


def test_grow_fails_no_call_of_a_process_that_cannot_map_its_frames(start_server):
    def access_pages(handle, client):
        for number in PAGE_NUMBERS[::100]:
            assert access_page(handle, client, number) == {Code.OK}
            assert ctypes.string_at(handle.pin_page(number + 1), PAGE_SIZE_BYTES) == make_page(
                number + 1, 1
            )
        assert handle.read_pages(PAGE_NUMBERS[-90:]).has_sequence(1)

    server = start_server(pool_size="64MiB", wal_size="256MiB", workers=1)
    run_after_a_grow(server, SMALL_GROW_SIZE, access_pages)


def test_deferred_read_waits_for_a_write_in_a_frame_that_it_cannot_map(start_server):
    server = start_server(pool_size="64MiB", wal_size="256MiB", workers=1, stall_timeout="60s")
    numbers = PAGE_NUMBERS[-64:]

    def read_pages(pipe):
        with Handle(server.socket_path) as handle:
            handle.call_function("set_commit_mode", 1)
            refuse_mapping_calls()
            pipe.send("attached")
            pipe.recv()
            batch = handle.submit_request(Operation.READ, numbers)
            pipe.send("submitted")
            pipe.send((handle.poll_completions(-1), batch.has_sequence(2)))

    with forked_call.start_child(read_pages) as (_, pipe), Handle(server.socket_path) as writer:
        assert pipe.recv() == "attached"
        server.resize_pool(SMALL_GROW_SIZE)
        writer.write_pages(PAGE_NUMBERS, 1)
        writer.call_function("set_commit_mode", 1)
        writer.write_pages(numbers, 2)
        pipe.send("written")
        assert pipe.recv() == "submitted"
        writer.call_function("flush_writes")
        assert pipe.recv() == ({0: Code.OK}, True)


@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="an eviction needs mprotect")
def test_grow_fails_no_read_of_a_process_that_cannot_change_any_mapping(start_server):
    server = start_server(pool_size="64MiB", wal_size="256MiB", workers=1)

    def read_pages(pipe):
        with Handle(server.socket_path) as handle:
            pipe.send("attached")
            pipe.recv()
            refuse_mapping_calls()
            batches = [Batch(handle.volume_id, numbers) for numbers in split_batches(PAGE_NUMBERS)]
            pipe.send({handle.try_call("read_pages", *batch.arguments) for batch in batches})

    with forked_call.start_child(read_pages) as (_, pipe), Handle(server.socket_path) as writer:
        assert pipe.recv() == "attached"
        server.resize_pool("1088MiB")
        writer.write_pages(PAGE_NUMBERS, 1)
        pipe.send("written")
        results = pipe.recv()
        with mark_bug_assertion():
            assert results == {Code.OK}
