"""A ctypes binding of libpagepool, and the page contents that the library tests use."""

import ctypes
import enum
import functools
import re
import struct
from ctypes import byref, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p

from harness.binaries import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from harness.pages import PAGE_SIZE_BYTES

HEADER_TEXT = (REPOSITORY_DIRECTORY / "include/pagepool/pagepool.h").read_text()


def parse_enum(name):
    body = re.search(rf"enum {name} {{(.*?)}}", HEADER_TEXT, re.DOTALL)[1]
    members = re.findall(r"PAGEPOOL_(\w+) = (-?\d+)", body)
    return enum.IntEnum(name, {member: int(value) for member, value in members})


Code = parse_enum("pagepool_error")
Operation = parse_enum("pagepool_operation")


@functools.cache
def load_library():
    library = ctypes.CDLL(BUILD_DIRECTORY / "libpagepool.so")
    library.pagepool_strerror.restype = library.pagepool_get_last_error.restype = c_char_p
    return library


def get_last_error():
    return load_library().pagepool_get_last_error().decode()


def make_page(page_number, sequence):
    return struct.pack("<II", sequence, page_number) * (PAGE_SIZE_BYTES // 8)


class Info(ctypes.Structure):
    _fields_ = [
        ("page_size_bytes", c_uint32),
        ("generation", c_uint64),
        ("pool_bytes", c_uint64),
        ("start_epoch", c_uint64),
    ]


class Page(ctypes.Structure):
    _fields_ = [
        ("volume_id", c_uint32),
        ("page_number", c_uint64),
        ("buffer", c_void_p),
        ("version", c_uint64),
    ]


class Completion(ctypes.Structure):
    _fields_ = [("tag", c_uint64), ("error_code", c_int)]


class Batch:
    """An array of pagepool_page whose buffers start as make_page(page_number, sequence)."""

    def __init__(self, volume_id, page_numbers, sequence=0):
        self.buffers = [
            ctypes.create_string_buffer(make_page(number, sequence), PAGE_SIZE_BYTES)
            for number in page_numbers
        ]
        self.pages = (Page * len(page_numbers))()
        for index, number in enumerate(page_numbers):
            self.pages[index] = Page(volume_id, number, ctypes.addressof(self.buffers[index]))
        self.arguments = (self.pages, c_size_t(len(page_numbers)))

    def get_versions(self):
        return [page.version for page in self.pages]

    def has_sequence(self, sequence):
        pairs = zip(self.pages, self.buffers, strict=True)
        return all(buffer.raw == make_page(page.page_number, sequence) for page, buffer in pairs)


class Handle:
    """A handle whose page methods use the volume `main`, unless `volume_id` is changed."""

    def __init__(self, socket_path):
        self.pointer = c_void_p()
        result = load_library().pagepool_attach(bytes(socket_path), byref(self.pointer))
        assert result == Code.OK, get_last_error()
        self.volume_id = self.open_volume("main")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        load_library().pagepool_detach(self.pointer)

    def try_call(self, name, *arguments):
        """Returns the result of pagepool_NAME. Integers are passed with 64 bits."""
        arguments = [c_int64(value) if isinstance(value, int) else value for value in arguments]
        return getattr(load_library(), f"pagepool_{name}")(self.pointer, *arguments)

    def call_function(self, name, *arguments):
        result = self.try_call(name, *arguments)
        assert result >= 0, f"{name}: {Code(result).name}: {get_last_error()}"
        return result

    def query_value(self, name, value_type, *arguments):
        value = value_type()
        self.call_function(name, *arguments, byref(value))
        return value

    def open_volume(self, name):
        return self.query_value("open_volume", c_uint32, name.encode()).value

    def read_page(self, page_number):
        page_type = ctypes.c_char * PAGE_SIZE_BYTES
        return self.query_value("read_page", page_type, self.volume_id, page_number).raw

    def pin_page(self, page_number):
        return self.query_value("pin_page", c_void_p, self.volume_id, page_number)

    def read_pages(self, page_numbers):
        batch = Batch(self.volume_id, page_numbers)
        self.call_function("read_pages", *batch.arguments)
        return batch

    def write_pages(self, page_numbers, sequence):
        """Returns the last batch."""
        for index in range(0, len(page_numbers), 1024):
            batch = Batch(self.volume_id, page_numbers[index : index + 1024], sequence)
            self.call_function("write_pages", *batch.arguments)
        return batch

    def try_write(self, page_number, sequence):
        batch = Batch(self.volume_id, [page_number], sequence)
        return self.try_call("write_pages", *batch.arguments)

    def submit_request(self, operation, page_numbers, sequence=0, tag=0):
        """The caller keeps the returned batch until the request has completed."""
        batch = Batch(self.volume_id, page_numbers, sequence)
        self.call_function("submit_request", operation, *batch.arguments, tag)
        return batch

    def poll_completions(self, timeout_us):
        """Returns the error code of each completion, by tag."""
        completions = (Completion * 16)()
        count = self.call_function("poll_completions", completions, len(completions), timeout_us)
        return {completion.tag: completion.error_code for completion in completions[:count]}
