"""A program that uses libpagepool on behalf of attached_process.py.

The server may kill an attached process, so the test process itself never attaches. Each line of
stdin is a JSON list of a method name and its arguments, and is answered by one line of JSON.
"""

import ctypes
import itertools
import json
import os
import random
import signal
import sys
import time

from harness.binaries import BUILD_DIRECTORY
from harness.pages import PAGE_SIZE_BYTES, make_page, parse_write_id


class Agent:
    def __init__(self, socket_path):
        self._library = ctypes.CDLL(BUILD_DIRECTORY / "libpagepool.so")
        self._library.pagepool_strerror.restype = ctypes.c_char_p
        self._handle = ctypes.c_void_p()
        self._volume_id = ctypes.c_uint32()
        self._call("attach", socket_path.encode(), ctypes.byref(self._handle))
        self._call("open_volume", self._handle, b"main", ctypes.byref(self._volume_id))

    def pin_pages(self, page_numbers):
        for page_number in page_numbers:
            self._call_on_page("pin_page", page_number, ctypes.byref(ctypes.c_void_p()))

    def run_child(self, first_write_id, page_count, lifetime_s):
        """Forks a child that reads and writes until SIGKILL, and returns its records."""
        with os.fdopen(os.memfd_create("records"), "r+", buffering=1) as records:
            if (pid := os.fork()) == 0:
                try:
                    for record in self._access_pages(first_write_id, page_count):
                        records.write(json.dumps(record) + "\n")
                except Exception as error:
                    records.write(json.dumps({type(error).__name__: str(error)}) + "\n")
                os._exit(1)
            time.sleep(lifetime_s)
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
            records.seek(0)
            return [json.loads(line) for line in records if line.endswith("\n")]

    def _access_pages(self, first_write_id, page_count):
        """Yields the fields of each Operation. A write is also yielded before it starts."""
        generator = random.Random(first_write_id)
        buffer = ctypes.create_string_buffer(PAGE_SIZE_BYTES)
        for write_id in itertools.count(first_write_id):
            page_number = int(page_count ** generator.random()) - 1
            start_time = time.monotonic()
            if generator.random() < 0.2:
                yield page_number, write_id, True, start_time, float("inf"), False
                self._call_on_page("write_page", page_number, make_page(page_number, write_id))
                yield page_number, write_id, True, start_time, time.monotonic()
            else:
                self._call_on_page("read_page", page_number, buffer)
                read_id = parse_write_id(page_number, buffer.raw)
                yield page_number, read_id, False, start_time, time.monotonic()

    def _call_on_page(self, name, page_number, buffer):
        self._call(name, self._handle, self._volume_id, ctypes.c_uint64(page_number), buffer)

    def _call(self, name, *arguments):
        if error_code := self._library[f"pagepool_{name}"](*arguments):
            raise OSError(f"pagepool_{name}: {self._library.pagepool_strerror(error_code)}")


if __name__ == "__main__":
    agent = Agent(sys.argv[1])
    for method_name, *method_arguments in map(json.loads, sys.stdin):
        print(json.dumps(getattr(agent, method_name)(*method_arguments)), flush=True)
