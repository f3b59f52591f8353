"""A process cannot extend the lease of a primary with its own clock."""

import ctypes
from pathlib import Path

from library.binding import Code, Handle
from library.forked_call import call_in_child

CLONE_NEWTIME = 0x80


def test_member_refuses_a_process_with_an_earlier_boot_time(start_group):
    primary = start_group(copies=2).wait_for_primary()

    def write_in_time_namespace(offset_s):
        assert ctypes.CDLL(None).unshare(CLONE_NEWTIME) == 0
        Path("/proc/self/timens_offsets").write_text(f"boottime {offset_s} 0")
        return call_in_child(lambda: handle.try_write(0, 1))

    with Handle(primary.socket_path) as handle:
        assert call_in_child(lambda: write_in_time_namespace(0)) == Code.OK
        assert call_in_child(lambda: write_in_time_namespace(-20)) == Code.PERMISSION_DENIED
