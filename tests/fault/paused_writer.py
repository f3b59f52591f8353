"""An attached process that pins pages, makes a deferred write without a flush, and then stops
itself inside another write, with frames held.

The second half of its last buffer is inaccessible, so its SIGSEGV handler runs inside the library's
copy into a frame.
"""

import ctypes
import mmap
import os
import signal
import subprocess
import sys
from contextlib import contextmanager

import psutil

from harness.binaries import REPOSITORY_DIRECTORY
from harness.pages import PAGE_SIZE_BYTES
from harness.processes import start_process
from harness.wait import wait_until
from library.binding import Batch, Code, Handle, make_page

PINNED_PAGE_NUMBERS = range(6)  # A shrink by 64 MiB would wait for more than 8 huge pages.
WRITTEN_PAGE_NUMBERS = range(32, 64)
DEFERRED_PAGE_NUMBERS = range(64, 72)


class AttachedWriter:
    def __init__(self, process):
        self.process = process
        assert process.stdout.readline() == "ready\n", process.stderr.read()

    def pause_in_write(self):
        print(file=self.process.stdin, flush=True)
        wait_until(lambda: psutil.Process(self.process.pid).status() == psutil.STATUS_STOPPED)

    def resume_and_verify(self):
        """The process completes its write, and verifies that, its pins and its deferred write."""
        self.process.send_signal(signal.SIGCONT)
        assert self.process.wait(30) == 0, self.process.stderr.read()


@contextmanager
def start_attached_writer(server):
    command = [sys.executable, "-m", "fault.paused_writer", server.socket_path]
    options = {"cwd": REPOSITORY_DIRECTORY / "tests", "stderr": subprocess.PIPE}
    with start_process(*command, **options) as process:
        yield AttachedWriter(process)


@contextmanager
def pause_attached_writer(server):
    with start_attached_writer(server) as writer:
        writer.pause_in_write()
        yield
        writer.resume_and_verify()


def write_with_pause(handle, batch):
    libc = ctypes.CDLL(None)
    memory = mmap.mmap(-1, PAGE_SIZE_BYTES)
    memory.write(batch.buffers[-1].raw)
    batch.pages[-1].buffer = address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    second_half = ctypes.c_void_p(address + PAGE_SIZE_BYTES // 2), PAGE_SIZE_BYTES // 2

    @ctypes.CFUNCTYPE(None, ctypes.c_int)
    def handle_fault(_):
        os.kill(os.getpid(), signal.SIGSTOP)
        libc.mprotect(*second_half, mmap.PROT_READ)

    libc.signal(signal.SIGSEGV, handle_fault)
    libc.mprotect(*second_half, 0)
    handle.call_function("write_pages", *batch.arguments)


def main():
    handle, deferred_handle = (Handle(os.fsencode(sys.argv[1])) for _ in range(2))
    name = f"paused{os.getpid()}".encode()
    handle.volume_id = handle.query_value("create_volume", ctypes.c_uint32, name, 72).value
    deferred_handle.volume_id = handle.volume_id
    deferred_handle.call_function("set_commit_mode", 1)
    handle.write_pages(PINNED_PAGE_NUMBERS, 1)
    pins = {number: handle.pin_page(number) for number in PINNED_PAGE_NUMBERS}
    handle.write_pages(PINNED_PAGE_NUMBERS[::2], 2)
    print("ready", flush=True)
    input()
    deferred_handle.write_pages(DEFERRED_PAGE_NUMBERS, 1)
    pins[DEFERRED_PAGE_NUMBERS[0]] = deferred_handle.pin_page(DEFERRED_PAGE_NUMBERS[0])
    write_with_pause(handle, Batch(handle.volume_id, WRITTEN_PAGE_NUMBERS, 3))

    assert handle.read_pages(WRITTEN_PAGE_NUMBERS).has_sequence(3)
    for number, address in pins.items():
        assert ctypes.string_at(address, PAGE_SIZE_BYTES) == make_page(number, 1)
    flush_code = deferred_handle.try_call("flush_writes")
    pages = handle.read_pages(DEFERRED_PAGE_NUMBERS)
    if pages.has_sequence(1):
        assert flush_code == Code.OK
    else:
        assert (flush_code, set(pages.get_versions())) == (Code.OUTCOME_UNKNOWN, {0})


if __name__ == "__main__":
    main()
