"""An attached process changes its descriptors, limits, credentials or seccomp filter."""

import contextlib
import errno
import fcntl
import os
import resource
import select
import socket
import struct
import subprocess
from ctypes import CDLL, byref, c_int, c_void_p, string_at

import pytest

from harness.binaries import BUILD_DIRECTORY
from harness.pages import PAGE_SIZE_BYTES
from harness.seccomp import refuse_system_calls
from harness.wait import wait_until
from library.binding import Batch, Code, Handle, Operation, get_last_error, load_library, make_page
from library.sqlite_client import start_child

CLONE_NEWUSER = 0x10000000
FILE_PAGE_NUMBERS = range(512)
LOG_PAGE_NUMBERS = range(512, 1024)
NOBODY_ID = 65534
WRITTEN_PAGE_COUNT = 12288


@pytest.fixture(params=["io_uring", "aio"])
def server(request, start_server):
    """The first pages are only in the volume file, and many later ones only in the log."""
    server = start_server(
        volume="main=128MiB",
        wal_size="256MiB",
        pool_size="64MiB",
        workers=1,
        io_backend=request.param,
    )
    with Handle(server.socket_path) as handle:
        handle.write_pages(FILE_PAGE_NUMBERS, sequence=1)
        server.execute_command("POOL.CHECKPOINT")
        handle.write_pages(range(len(FILE_PAGE_NUMBERS), WRITTEN_PAGE_COUNT), sequence=1)
    yield server
    assert server.get_status()["read_error_count"] == 0


with_one_backend = pytest.mark.parametrize("server", ["io_uring"], indirect=True)


def run_in_child(function):
    child = start_child(function)
    child.join(60)
    child.kill()
    assert child.exitcode == 0


def list_descriptors():
    """Returns the target of each open descriptor, by number."""
    paths = {int(name): f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")}
    return {number: os.readlink(path) for number, path in paths.items() if os.path.lexists(path)}


def use_every_descriptor(handle, has_poll_descriptor=True):
    """Scans do not enter the pool, so each call reads from the volume file and the log."""
    poller = select.poll()
    if has_poll_descriptor:
        os.close(handle.query_value("open_lock_descriptor", c_int).value)
    scan = handle.submit_request(Operation.SCAN, range(0, WRITTEN_PAGE_COUNT, 48), tag=1)
    write = handle.submit_request(Operation.WRITE, [WRITTEN_PAGE_COUNT], sequence=2, tag=2)
    results = {}
    while len(results) < 2:
        if has_poll_descriptor:
            poller.register(handle.query_value("get_poll_descriptor", c_int).value, select.POLLIN)
            assert poller.poll(30_000)
        results |= handle.poll_completions(timeout_us=-1)
    assert results == {1: Code.OK, 2: Code.OK}, get_last_error()
    assert scan.has_sequence(1)
    assert handle.read_pages([WRITTEN_PAGE_COUNT]).get_versions() == write.get_versions()


def try_file_read(handle):
    batch = Batch(handle.volume_id, FILE_PAGE_NUMBERS)
    return handle.try_call("read_pages", *batch.arguments)


class ApplicationSocket:
    """Takes over descriptor numbers, and detects a read, write or close of any of them."""

    def __init__(self):
        self.socket, self.peer = socket.socketpair()
        self.peer.send(b"unread bytes")
        self.numbers = set()

    def replace_descriptors(self, numbers):
        self.numbers |= {os.dup2(self.socket.fileno(), number) for number in numbers}

    def check_untouched(self):
        descriptors = list_descriptors()
        assert {descriptors.get(number) for number in self.numbers} == {
            descriptors[self.socket.fileno()]
        }
        assert self.socket.recv(100, socket.MSG_PEEK | socket.MSG_DONTWAIT) == b"unread bytes"
        with pytest.raises(BlockingIOError):
            self.peer.recv(100, socket.MSG_DONTWAIT)


def test_reused_descriptor_numbers_are_left_alone(server):
    def replace_descriptors(selection):
        application = ApplicationSocket()
        own_numbers = list_descriptors().keys()
        with Handle(server.socket_path) as handle:
            use_every_descriptor(handle)
            handle.call_function("prefetch_pages", handle.volume_id, 1, 40)
            numbers = sorted(list_descriptors().keys() - own_numbers)
            application.replace_descriptors(numbers[selection])
            use_every_descriptor(handle)
        application.check_untouched()
        assert list_descriptors().keys() == own_numbers | application.numbers
        return len(numbers)

    def replace_all_and_then_each():
        descriptor_count = replace_descriptors(slice(None))
        assert descriptor_count == 13
        for index in range(descriptor_count):
            replace_descriptors(slice(index, index + 1))

    run_in_child(replace_all_and_then_each)


def test_handles_pins_and_requests_survive_closing_all_descriptors(server):
    def close_descriptors():
        own_numbers = list_descriptors().keys()
        with Handle(server.socket_path) as first, Handle(server.socket_path) as second:
            pin = first.pin_page(7)
            for sequence in range(2, 5):
                write = first.submit_request(Operation.WRITE, [7], sequence)
                for number in list_descriptors().keys() - own_numbers:
                    os.close(number)
                with Handle(server.socket_path) as new_handle:  # Gets the same numbers.
                    assert first.poll_completions(timeout_us=-1) == {0: Code.OK}
                    for handle in [first, second, new_handle]:
                        use_every_descriptor(handle)
                assert second.read_page(7) == write.buffers[0].raw
            assert string_at(pin, PAGE_SIZE_BYTES) == make_page(7, 1)
            first.call_function("unpin_page", pin)
        assert list_descriptors().keys() == own_numbers

    run_in_child(close_descriptors)


def test_daemonized_child_uses_an_inherited_handle(server):
    application = ApplicationSocket()
    own_numbers = list_descriptors().keys()

    def use_inherited_handle():
        application.replace_descriptors(library_numbers)
        with handle:
            use_every_descriptor(handle)
        application.check_untouched()

    with Handle(server.socket_path) as handle:
        use_every_descriptor(handle)
        library_numbers = list_descriptors().keys() - own_numbers
        run_in_child(use_inherited_handle)


def test_closed_standard_streams_stay_free(server):
    def attach_without_streams():
        os.closerange(0, 2)
        with Handle(server.socket_path) as handle:
            use_every_descriptor(handle)
            assert min(list_descriptors()) == 2

    run_in_child(attach_without_streams)


@pytest.mark.parametrize("has_missed", [False, True])
def test_misses_are_served_without_asynchronous_io(server, has_missed):
    def install_filter():
        with Handle(server.socket_path) as handle:
            if has_missed:
                handle.call_function("prefetch_pages", handle.volume_id, 0, 100)
            names = ["io_uring_setup", "io_uring_enter", "io_uring_register", "io_submit"]
            refuse_system_calls(io_setup=errno.EAGAIN, **dict.fromkeys(names, errno.EPERM))
            use_every_descriptor(handle)
            assert len(os.listdir("/proc/self/task")) == 1

    run_in_child(install_filter)


@with_one_backend
def test_descriptor_limit_gives_an_accurate_error_until_it_is_raised(server):
    def lower_limit():
        with Handle(server.socket_path) as handle:
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            os.close(free_number := os.dup(0))
            resource.setrlimit(resource.RLIMIT_NOFILE, (free_number, limits[1]))
            assert try_file_read(handle) == Code.RESOURCE_EXHAUSTED
            assert "Too many open files" in get_last_error()
            attach = load_library().pagepool_attach_with_timeout
            assert (
                attach(bytes(server.socket_path), 600_000, byref(c_void_p()))
                == Code.RESOURCE_EXHAUSTED
            )

            resource.setrlimit(resource.RLIMIT_NOFILE, (free_number + 1, limits[1]))
            use_every_descriptor(handle, has_poll_descriptor=False)

            def has_io_uring():
                use_every_descriptor(handle)
                return "anon_inode:[io_uring]" in list_descriptors().values()

            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
            wait_until(has_io_uring, interval_s=0.2)

    run_in_child(lower_limit)


@with_one_backend
@pytest.mark.parametrize("can_start_threads", [True, False])
def test_misses_on_a_busy_device_need_no_kernel_thread(server, can_start_threads):
    def read_beside_other_handles():
        with contextlib.ExitStack() as stack:
            handle, *other_handles = [
                stack.enter_context(Handle(server.socket_path)) for _ in range(4)
            ]
            if not can_start_threads:
                if os.geteuid() == 0:  # The limit does not apply to root.
                    os.setuid(NOBODY_ID)
                resource.setrlimit(resource.RLIMIT_NPROC, (0, 0))
            # Their reads count as in flight until their next calls.
            _scans = [
                other.submit_request(Operation.SCAN, LOG_PAGE_NUMBERS[::2])
                for other in other_handles
            ]
            assert handle.read_pages(LOG_PAGE_NUMBERS[::5]).has_sequence(1)
            assert (len(os.listdir("/proc/self/task")) > 1) == can_start_threads

    run_in_child(read_beside_other_handles)


@with_one_backend
def test_scans_on_a_busy_device_complete_with_a_thread_limit_of_zero(server):
    def poll_scans():
        # Root can still start threads, but io_uring copies this value as its own limit.
        resource.setrlimit(resource.RLIMIT_NPROC, (0, 0))
        with contextlib.ExitStack() as stack:
            handles = [stack.enter_context(Handle(server.socket_path)) for _ in range(4)]
            scans = [
                handle.submit_request(Operation.SCAN, LOG_PAGE_NUMBERS[::2]) for handle in handles
            ]
            for handle in reversed(handles):
                assert handle.poll_completions(timeout_us=30_000_000) == {0: Code.OK}
            assert all(scan.has_sequence(1) for scan in scans)

    run_in_child(poll_scans)


def check_attach_is_denied(handle, expected_text):
    """A child of fork attaches again in its first call."""
    if (pid := os.fork()) == 0:
        is_denied = try_file_read(handle) == Code.PERMISSION_DENIED
        os._exit(0 if is_denied and expected_text in get_last_error() else 1)
    assert os.waitpid(pid, 0)[1] == 0


@with_one_backend
def test_other_credentials_give_an_accurate_error(server):
    def change_user():
        with Handle(server.socket_path) as handle:
            if os.geteuid() == 0:
                os.setgroups([])
                os.setgid(NOBODY_ID)
                os.setuid(NOBODY_ID)
            else:  # Only root can change its user.
                refuse_system_calls(openat=errno.EACCES, connect=errno.EACCES)
            assert try_file_read(handle) == Code.PERMISSION_DENIED
            assert "Permission denied" in get_last_error()
            handle.write_pages([0], sequence=2)
            assert handle.read_page(0) == make_page(0, 2)
            check_attach_is_denied(handle, "Permission denied")

    run_in_child(change_user)


@with_one_backend
def test_process_keeps_working_in_another_root_directory(server, tmp_path):
    def change_root():
        with Handle(server.socket_path) as handle:
            if os.geteuid() != 0:
                assert CDLL(None).unshare(CLONE_NEWUSER) == 0
            os.chroot(tmp_path)
            use_every_descriptor(handle)
            check_attach_is_denied(handle, "changed its root directory")

    run_in_child(change_root)


def test_call_without_memory_takes_effect_only_if_it_succeeds(server):
    subprocess.run(
        [BUILD_DIRECTORY / "allocation_driver", server.socket_path], check=True, timeout=120
    )


def test_lock_descriptor_has_no_locks_but_those_of_applications(start_server):
    def has_lock(descriptor, byte_count):
        request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, byte_count, 0)
        reply = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, request)
        return struct.unpack_from("h", reply)[0] != fcntl.F_UNLCK

    with Handle(start_server().socket_path) as handle, contextlib.ExitStack() as stack:
        descriptor = handle.query_value("open_lock_descriptor", c_int).value
        stack.callback(os.close, descriptor)
        assert not has_lock(descriptor, 0)
