"""A volume whose page table nodes are freed and reused while other processes read it."""

import ctypes
import itertools
import multiprocessing
import random
import time

from fault.recorded_connection import ErrorReply, RecordedConnection
from harness.pages import PAGE_SIZE_BYTES, make_key, make_page, parse_write_id
from harness.recorder import IO_ERRORS
from library.binding import Batch, Code, Handle, get_last_error

# Two adjacent pages in each of eight leaves.
PAGE_NUMBERS = [512 * leaf_index + offset for leaf_index in range(8) for offset in (7, 8)]
FULL_SIZE_BYTES = (PAGE_NUMBERS[-1] + 1) * PAGE_SIZE_BYTES
REPETITION_ERRORS = {"VOLUME.CREATE": "already exists", "VOLUME.DELETE": "unknown volume"}


class SparseVolume:
    """One RESP client changes the volume. Library clients compare it with `write_ids`."""

    def __init__(self, server, volume_index, has_disk_fault):
        self.name = f"sparse{volume_index}"
        self.exchanges = []
        self.write_ids = multiprocessing.RawArray("q", len(PAGE_NUMBERS))  # As acknowledged.
        self.library_read_count = multiprocessing.RawValue("q")
        self._next_write_ids = multiprocessing.RawArray("q", len(PAGE_NUMBERS))
        self._change_count = multiprocessing.RawValue("q")
        self._server = server
        self._has_disk_fault = has_disk_fault
        self._connection = RecordedConnection(server.port, self.exchanges, ("PING",))
        self._keys = [make_key(number, self.name) for number in PAGE_NUMBERS]
        # The numbers inside the pages differ between volumes, so a foreign leaf is detected.
        self._labels = [volume_index << 32 | number for number in PAGE_NUMBERS]
        self._random = random.Random(volume_index)

    def run_cycle(self):
        page_count = len(PAGE_NUMBERS)
        self._change_volume([], "VOLUME.CREATE", self.name, FULL_SIZE_BYTES)
        self._check_pages()
        for _ in range(2):
            write_id = self._change_count.value
            pages = [make_page(label, write_id) for label in self._labels]
            arguments = itertools.chain(*zip(self._keys, pages, strict=True))
            self._change_volume([write_id] * page_count, "MSET", *arguments)
            self._check_pages()
            retained_ids = [write_id] * self._random.randrange(page_count)
            for size_bytes in (PAGE_NUMBERS[len(retained_ids)] * PAGE_SIZE_BYTES, FULL_SIZE_BYTES):
                self._change_volume(retained_ids, "VOLUME.RESIZE", self.name, size_bytes)
            self._check_pages()
        self._change_volume([], "VOLUME.DELETE", self.name)

    def run_client(self, _seed):
        handle = Handle(self._server.socket_path)
        while True:
            time.sleep(0.002)
            self.check_library_read(handle)

    def check_library_read(self, handle):
        start_time = time.monotonic()
        change_count, old_ids = self._change_count.value, list(self.write_ids)
        volume_id = ctypes.c_uint32()
        code = handle.try_call("open_volume", self.name.encode(), ctypes.byref(volume_id))
        batch = Batch(volume_id.value, PAGE_NUMBERS)
        if code := code or handle.try_call("read_pages", *batch.arguments):
            if code not in (Code.NOT_FOUND, Code.OUT_OF_RANGE):
                assert code == Code.IO_ERROR, get_last_error()
                assert self._has_disk_fault(start_time, time.monotonic()), get_last_error()
            return
        write_ids = self._parse_pages(buffer.raw for buffer in batch.buffers)
        next_ids = list(self._next_write_ids)
        has_changed = self._change_count.value != change_count
        for write_id, old_id, next_id in zip(write_ids, old_ids, next_ids, strict=True):
            is_later = has_changed and (write_id == 0 or write_id >= change_count)
            assert write_id in (old_id, next_id) or is_later, f"read {write_ids} after {old_ids}"
        self.library_read_count.value += 1

    def _parse_pages(self, pages):
        return list(itertools.starmap(parse_write_id, zip(self._labels, pages, strict=True)))

    def _execute_until_known(self, *command):
        """Returns the first reply that is neither lost nor a disk error, and its attempt_index."""
        for attempt_index in itertools.count():
            start_time = time.monotonic()
            reply = self._connection.execute_command(*command)
            elements = reply if isinstance(reply, list) else [reply]
            if any(
                isinstance(item, ErrorReply) and item.startswith(IO_ERRORS) for item in elements
            ):
                assert self._has_disk_fault(start_time, time.monotonic()), reply
            elif reply is not None:
                return reply, attempt_index
            time.sleep(0.01)

    def _change_volume(self, first_write_ids, *command):
        write_ids = first_write_ids + [0] * (len(PAGE_NUMBERS) - len(first_write_ids))
        self._next_write_ids[:] = write_ids
        reply, attempt_index = self._execute_until_known(*command)
        if reply != "OK":
            assert attempt_index > 0 and command[0] in REPETITION_ERRORS, f"{command[0]}: {reply}"
            assert REPETITION_ERRORS[command[0]] in reply, reply
        self.write_ids[:] = write_ids
        self._change_count.value += 1

    def _check_pages(self):
        pages, _ = self._execute_until_known("MGET", *self._keys)
        assert isinstance(pages, list), pages
        write_ids = self._parse_pages(pages)
        assert write_ids == list(self.write_ids), f"read {write_ids} after {list(self.write_ids)}"
