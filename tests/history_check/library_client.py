"""A client that attaches to one node through libpagepool."""

import ctypes
import os
import time

from harness.pages import PAGE_SIZE_BYTES
from history_check.record import Outcome
from history_check.workload import (
    ATOMIC_SETS,
    LOCKED_PAGE,
    add_read,
    choose_shared_pages,
    get_private_pages,
    make_page,
)
from library.binding import (
    Batch,
    Code,
    Completion,
    Handle,
    Info,
    Operation,
    get_last_error,
    load_library,
)
from library.lock_owner import LockOwner

_MAX_PIN_COUNT = 12


def classify_code(code):
    """Returns the outcome and the error."""
    if code >= 0:
        return Outcome.OK, None
    outcome = Outcome.UNKNOWN if code == Code.OUTCOME_UNKNOWN else Outcome.REJECTED
    return outcome, f"{Code(code).name} {get_last_error()}"


class _UnopenedHandle(Handle):
    """A failed attach leaves `pointer` null."""

    def __init__(self, socket_path):
        self.pointer = ctypes.c_void_p()
        load_library().pagepool_attach(os.fsencode(socket_path), ctypes.byref(self.pointer))


class LibraryClient:
    """After a failure it flushes and fences. A deferred sequence ends with each flush."""

    interval_s = 0.004

    def __init__(self, writer, generator, client_index, socket_path, port, timeout_s, is_deferred):
        self._writer = writer
        self._random = generator
        self._private_pages = get_private_pages(client_index)
        self._socket_path = socket_path
        self._port = port
        self._timeout_ms = int(timeout_s * 1000)
        self._is_deferred = is_deferred
        self._handle = None
        self._needs_fence = True
        self._sequence_id = None
        self._pins = []  # Pairs of an address and the bytes that it had at first.

    def run_step(self):
        self._check_pins()
        if self._needs_fence and not self._fence_requests():
            self._unpin_pages(max_count=len(self._pins) // 2)
            time.sleep(0.02)
            return
        self._send_requests()

    def _send_requests(self):
        draw = self._random.random()
        if draw < 0.25:
            self._read_pages(choose_shared_pages(self._random, self._random.choice([1, 1, 8])))
        elif draw < 0.35:
            self._pin_page(*choose_shared_pages(self._random, 1))
        elif draw < 0.55:
            self._write_pages(choose_shared_pages(self._random, self._random.choice([1, 1, 6])))
        elif draw < 0.7:
            self._update_pages(choose_shared_pages(self._random, self._random.choice([1, 2])))
        elif draw < 0.8:
            self._update_pages([self._random.choice(self._private_pages)])
        elif draw < 0.9:
            self._write_pages(self._random.choice(ATOMIC_SETS))
        elif draw < 0.93:
            self._get_size()
        elif self._is_deferred:
            self._flush_writes()
        else:
            self._submit_writes()

    def _begin_request(self, operation, **fields):
        if self._is_deferred:
            fields |= {"is_deferred": True, "sequence_id": self._sequence_id}
        return self._writer.begin_request(operation, **fields)

    def _end_request(self, request, code):
        self._writer.end_request(request, *classify_code(code))
        self._needs_fence |= code not in (Code.OK, Code.CONFLICT)
        return code == Code.OK

    def _fence_requests(self):
        if self._handle is None and not self._attach():
            return False
        if self._is_deferred and not self._flush_writes():
            return False
        request = self._writer.begin_request("fence")
        volume_id = ctypes.c_uint32()
        code = self._handle.try_call("open_volume", b"main", ctypes.byref(volume_id))
        self._handle.volume_id = volume_id.value
        code = code or self._handle.try_call("wait_for_writes")
        batch = Batch(volume_id.value, [0])
        code = code or self._handle.try_call("read_pages", *batch.arguments)
        self._needs_fence = not self._end_request(request, code)
        if code == Code.PROTOCOL_ERROR:
            self._detach()
        return code == Code.OK and self._read_pages(self._private_pages).outcome == Outcome.OK

    def _attach(self):
        handle = _UnopenedHandle(self._socket_path)
        if not handle.pointer:
            return False
        self._handle, self._sequence_id = handle, self._writer.allocate_id()
        handle.call_function("set_restart_timeout", self._timeout_ms)
        if self._is_deferred and handle.try_call("set_commit_mode", 1) != Code.OK:
            self._detach()
        return self._handle is not None

    def _detach(self):
        self._handle.__exit__()
        self._handle, self._pins = None, []

    def _flush_writes(self):
        request = self._writer.begin_request("flush", sequence_id=self._sequence_id)
        code = self._handle.try_call("flush_writes")
        self._end_request(request, code)
        if code in (Code.OK, Code.OUTCOME_UNKNOWN):
            self._sequence_id = self._writer.allocate_id()
        elif code == Code.PROTOCOL_ERROR:
            self._detach()
        return code == Code.OK

    def _read_pages(self, page_numbers):
        request = self._begin_request("read", reads=[])
        batch = Batch(self._handle.volume_id, page_numbers)
        code = self._handle.try_call("read_pages", *batch.arguments)
        if code == Code.OK:
            for page, buffer in zip(batch.pages, batch.buffers, strict=True):
                add_read(self._writer, request, page.page_number, buffer.raw, page.version)
        self._end_request(request, code)
        return request

    def _build_batch(self, request):
        batch = Batch(self._handle.volume_id, request.written_pages)
        for page, buffer in zip(batch.pages, batch.buffers, strict=True):
            buffer.raw = make_page(page.page_number, request.request_id)
        for page, version in zip(batch.pages, request.expected_versions, strict=False):
            page.version = version
        return batch

    def _end_write(self, request, batch, code):
        if code == Code.OK:
            request.written_versions = batch.get_versions()
        self._end_request(request, code)

    def _write_pages(self, page_numbers, expected_versions=(), sends_versions=True):
        request = self._begin_request(
            "write", written_pages=page_numbers, expected_versions=expected_versions
        )
        batch = self._build_batch(request)
        name = "write_pages_if_unchanged" if expected_versions and sends_versions else "write_pages"
        self._end_write(request, batch, self._handle.try_call(name, *batch.arguments))

    def _update_pages(self, page_numbers, sends_versions=True):
        reads = self._read_pages(page_numbers).reads
        if len(reads) == len(page_numbers):
            self._write_pages(page_numbers, [version for _, _, version in reads], sends_versions)

    def _submit_writes(self):
        sequence_id = self._writer.allocate_id()
        pending_writes = {}
        for page_number in self._private_pages:
            request = self._begin_request(
                "write", written_pages=[page_number], sequence_id=sequence_id
            )
            batch = self._build_batch(request)
            arguments = Operation.WRITE, *batch.arguments, request.request_id
            if code := self._handle.try_call("submit_request", *arguments):
                self._end_request(request, code)
                break
            pending_writes[request.request_id] = request, batch
        completions = (Completion * len(self._private_pages))()
        while pending_writes:
            count = self._handle.try_call("poll_completions", completions, len(completions), -1)
            for completion in completions[: max(count, 0)]:
                self._end_write(*pending_writes.pop(completion.tag), completion.error_code)

    def _pin_page(self, page_number):
        self._unpin_pages(max_count=_MAX_PIN_COUNT - 1)
        request = self._begin_request("pin", reads=[])
        address, version = ctypes.c_void_p(), ctypes.c_uint64()
        arguments = self._handle.volume_id, page_number, *map(ctypes.byref, (address, version))
        code = self._handle.try_call("pin_page_with_version", *arguments)
        if code == Code.OK:
            self._pins.append((address, ctypes.string_at(address, PAGE_SIZE_BYTES)))
            add_read(self._writer, request, page_number, self._pins[-1][1], version.value)
        self._end_request(request, code)

    def _unpin_pages(self, max_count):
        while len(self._pins) > max_count:
            address, _ = self._pins.pop(self._random.randrange(len(self._pins)))
            self._handle.call_function("unpin_page", address)

    def _check_pins(self):
        for address, page in self._pins:
            if ctypes.string_at(address, PAGE_SIZE_BYTES) != page:
                self._writer.report_violation(f"P3: the pinned page {page[:16].hex()} has changed")

    def _get_size(self):
        request = self._begin_request("get_size")
        info = Info()
        code = self._handle.try_call("get_info", ctypes.byref(info))
        if code == Code.OK:
            size = {"generation": info.generation, "pool_bytes": info.pool_bytes}
            request.details = size | {"port": self._port}
        self._end_request(request, code)


class LockingClient(LibraryClient):
    """Its lock takes the place of a write's condition, also against the clients of other nodes."""

    _owner = None

    def _send_requests(self):
        request = self._writer.begin_request("lock")
        try:
            self._owner = self._owner or LockOwner(self._handle)
        except AssertionError:  # The server has stopped. The fence records that.
            self._needs_fence = True
            return
        if self._end_request(request, self._owner.try_acquire(self._handle, 1, timeout_ms=1000)):
            self._update_pages([LOCKED_PAGE], sends_versions=False)
            if not self._needs_fence:
                self._owner.release(self._handle, 1)
        if self._needs_fence:
            self._owner.close()
            self._owner = None
