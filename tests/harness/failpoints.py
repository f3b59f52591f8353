"""Arms the failpoints of a server through the control file of src/base/failpoint.cc."""

import ctypes
import enum
import mmap
import re
import tempfile

from harness.binaries import REPOSITORY_DIRECTORY
from harness.wait import wait_until


class Action(enum.IntEnum):
    DISARMED = 0
    KILL = 1
    STOP = 2
    SLEEP = 3
    SEGFAULT = 4
    KILL_INSTANCE = 5
    READ_FILE = 6


class FailpointRule(ctypes.Structure):
    """A view of one rule in the control file; the counters change as the server runs."""

    _fields_ = [
        ("name", ctypes.c_char * 64),
        ("process_name", ctypes.c_char * 16),
        ("file_path", ctypes.c_char * 256),
        ("action", ctypes.c_uint32),
        ("sleep_duration_ms", ctypes.c_uint32),
        ("skip_count", ctypes.c_uint32),
        ("max_fire_count", ctypes.c_uint32),
        ("hit_count", ctypes.c_uint32),
        ("fire_count", ctypes.c_uint32),
        ("last_fired_pid", ctypes.c_int32),
    ]

    def wait_until_fired(self, timeout_s=30.0):
        """Waits for all max_fire_count firings and returns the pid of the last one."""
        wait_until(lambda: self.fire_count == self.max_fire_count, self.name.decode(), timeout_s)
        return self.last_fired_pid


class _FailpointTable(ctypes.Structure):
    _fields_ = [("rule_count", ctypes.c_uint32), ("rules", FailpointRule * 256)]


class Failpoints:
    """Rules stay armed across restarts. Pass `environment` to each program that they apply to."""

    def __init__(self):
        # On tmpfs, a store to the mapping never waits for the disk.
        self._file = tempfile.NamedTemporaryFile(dir="/dev/shm")  # noqa: SIM115
        self._file.truncate(ctypes.sizeof(_FailpointTable))
        self._table = _FailpointTable.from_buffer(mmap.mmap(self._file.fileno(), 0))
        self.environment = {"PAGEPOOL_FAILPOINT_FILE": self._file.name}

    def arm(
        self, name, action, count=1, skip_count=0, sleep_duration_ms=0, role=None, file_path=""
    ):
        """Runs `action` at `count` hits after the first `skip_count`, in processes of `role`."""
        process_name = f"pp:{role}" if role else ""
        texts = name.encode(), process_name.encode(), str(file_path).encode()
        index = self._table.rule_count
        self._table.rules[index] = FailpointRule(
            *texts, action, sleep_duration_ms, skip_count, count
        )
        self._table.rule_count = index + 1
        return self._table.rules[index]

    def disarm_all(self):
        self._table.rule_count = 0

    def close(self):
        self._file.close()


def discover_failpoint_names():
    """Returns the name of every failpoint in the source code."""
    sources = (REPOSITORY_DIRECTORY / "src").rglob("*.[ch]*")
    pattern = re.compile(r'PAGEPOOL_FAILPOINT\(\s*"([^"]+)"')
    return sorted({name for path in sources for name in pattern.findall(path.read_text())})
