"""A ctypes binding of pagepool_lock_owner."""

import ctypes
from ctypes import byref, c_uint32, c_uint64, c_void_p

from library.binding import Code, get_last_error, load_library, parse_enum

Mode = parse_enum("pagepool_lock_mode")


class LockOwner:
    """An owner for the volume of `handle`. A method's `handle` can be None, for NULL."""

    def __init__(self, handle):
        self.pointer = handle.query_value("open_lock_owner", c_void_p, handle.volume_id)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        load_library().pagepool_close_lock_owner(self.pointer)
        self.pointer = c_void_p()

    def try_acquire(self, handle, mask, mode=Mode.LOCK_EXCLUSIVE, timeout_ms=0):
        arguments = handle and handle.pointer, self.pointer, c_uint32(mask), mode, timeout_ms
        return load_library().pagepool_acquire_locks(*arguments)

    def acquire(self, *arguments, **options):
        assert self.try_acquire(*arguments, **options) == Code.OK, get_last_error()

    def release(self, handle, mask):
        arguments = handle and handle.pointer, self.pointer, c_uint32(mask)
        assert load_library().pagepool_release_locks(*arguments) == Code.OK, get_last_error()

    def test_locks(self, mask, mode=Mode.LOCK_EXCLUSIVE):
        return load_library().pagepool_test_locks(self.pointer, c_uint32(mask), mode)

    def try_map_memory(self, size_bytes):
        """Returns the error code, and the first word of the memory."""
        address = c_void_p()
        map_memory = load_library().pagepool_map_owner_memory
        result = map_memory(self.pointer, c_uint64(size_bytes), byref(address))
        return result, address.value and ctypes.c_uint64.from_address(address.value)

    def unmap_memory(self):
        load_library().pagepool_unmap_owner_memory(self.pointer)
